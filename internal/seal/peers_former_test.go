package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

// A pod of host a writes in second 100 and ends. A server of host b reads from its address later.
func TestAnEndedPodIsRecordedOnlyForWhatItDialled(t *testing.T) {
	const pod = "10.244.0.5"
	unanswered := stream(100, 0)
	unanswered.Read, unanswered.Opening = false, 7
	accepted := func(at int64, port uint16) format.Connection {
		c := stream(at, 0)
		c.ClientPort, c.Opening = port, 7
		return c
	}
	for name, c := range map[string]struct {
		call, read format.Connection
		at         int64
		also       func(*network)
		want       seal.State
	}{
		"accepted late":     {call: unanswered, read: accepted(114, 40000), at: 114, want: seal.Sealed},
		"read late":         {call: unanswered, read: accepted(100, 40000), at: 114, want: seal.Sealed},
		"from another port": {call: unanswered, read: accepted(114, 40001), at: 114, want: seal.Partial},
		"too long after":    {call: unanswered, read: accepted(500, 40000), at: 500, want: seal.Partial},
		"answered already":  {call: stream(100, 100), read: accepted(114, 40000), at: 114, want: seal.Partial},
		"accepted already": {call: unanswered, read: accepted(114, 40000), at: 114, want: seal.Partial,
			also: func(n *network) { addPeer(n.b[100], pod, 0, accepted(100, 40000)) }},
		"sent to a named peer": {call: unanswered, read: accepted(114, 40000), at: 114, want: seal.Partial,
			also: func(n *network) { n.name(t, "db", service, 1) }},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork()
			n.a[100].Addresses = append(n.a[100].Addresses, pod)
			n.dial(100, service, c.call)
			addPeer(n.b[c.at], pod, 0, c.read)
			if c.also != nil {
				c.also(n)
			}
			if n.wantAt(t, c.at, c.want); c.want != seal.Sealed {
				return
			}
			n.wantAt(t, 100, seal.Sealed)
			from, to := c.at*second+1, (c.at+1)*second
			if narrow := n.judge(from - seal.Margin); narrow.Span(from, to).State != seal.Sealed && !narrow.WantsEarlier(from, to) {
				t.Error("a verdict on that second alone does not ask for the pod's summaries")
			}
		})
	}
}

func TestAnEndedPodsDatagramsAndFirstCallAreRecorded(t *testing.T) {
	const pod = "10.244.0.5"
	for name, traffic := range map[string]func(*network){
		"datagrams": func(n *network) {
			answered := stream(100, 100)
			answered.Protocol = format.ProtocolDatagram
			n.dial(100, service, answered)
			addPeer(n.b[100], pod, 0, datagram)
			addPeer(n.b[114], pod, 0, datagram)
		},
		"a first call, which has no opening": func(n *network) { n.callPausedServer(pod, 114) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork()
			n.a[100].Addresses = append(n.a[100].Addresses, pod)
			traffic(n)
			n.want(t, 2, 600*second, seal.Sealed)
		})
	}
}

// callPausedServer makes an RPC in second 100, which is never answered, and is accepted from an address later.
func (n *network) callPausedServer(from string, accepted int64) {
	call := stream(100, 0)
	call.Read = false
	n.dial(100, service, call)
	addPeer(n.b[accepted], from, 0, stream(accepted, 0))
}
