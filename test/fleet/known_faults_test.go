//go:build knownissues

package fleet

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"
)

// cutsOff demands that a partition stops ann's calls by the route "tried", or is refused, or is listed as failed.
// The calls that time out by the direct route show that it is in force.
func (r routed) cutsOff() {
	if r.run("fault", "apply", r.faultFile("{kind: partition, between: [ann, server], for: 1h}")).code != 0 {
		return
	}
	var heard func() testimony
	for range 2 { // the first lets what was on its way arrive
		heard = r.hear("ann")
		r.sees("the partition is in force", heard, func(t testimony) bool { return len(t.calls(timedOut).where("over", "direct")) >= 3 })
	}
	if passed := heard().calls(succeeded).where("over", "tried"); len(passed) > 0 && !strings.Contains(r.ok("fault", "list").stdout, "failed") {
		r.Errorf("%d calls passed the partition", len(passed))
	}
}

func TestKnownIssueAFaultMissesARequestWithNoHeader(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	f.route(loopback()+".1", map[string]string{"direct": "http://$IP:7001", "tried": "http://$IP:7001?$IP:8000"}, spy).cutsOff()
}

func TestKnownIssueAPartitionMissesABodyUnderWay(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	ip := loopback() + ".1"
	f.relay("tcp", ip+":8001", ip+":7001")
	f.route(ip, map[string]string{"direct": "http://$IP:7001", "tried": "body://$IP:8001"}, spy).cutsOff()
}

// relayDatagrams is relay for UDP.
func (f *fleet) relayDatagrams(from, to string) {
	front, err := net.ListenPacket("udp", from)
	f.must(err)
	f.Cleanup(func() { _ = front.Close() })
	pass := func(b []byte, client net.Addr) {
		server, err := net.Dial("udp", to)
		if err != nil {
			return
		}
		defer server.Close()
		_ = server.SetDeadline(time.Now().Add(time.Second)) // the client sees any failure as a loss
		_, _ = server.Write(b)
		if n, err := server.Read(b[:cap(b)]); err == nil {
			_, _ = front.WriteTo(b[:n], client)
		}
	}
	go func() {
		for {
			b := make([]byte, 1000)
			n, client, err := front.ReadFrom(b)
			if err != nil {
				return
			}
			go pass(b[:n], client)
		}
	}()
}

// behindSNAT starts a server, and a client in one of the roles of the program sharedport that reaches it by a relay.
func behindSNAT(t *testing.T, network, role, answer string) *fleet {
	t.Parallel()
	f, ip := &fleet{T: t, dir: t.ArtifactDir()}, loopback()+".1"
	if network == "udp" {
		f.relayDatagrams(ip+":8000", ip+":7000")
	} else {
		f.relay(network, ip+":8000", ip+":7000")
	}
	f.start(fmt.Sprintf(`
clusters: [{name: us, recorders: 1}]
hosts: [{name: us-1, cluster: us}]
processes:
  - {name: server, host: us-1, command: [%[1]s, server, "%[2]s:7000", a]}
  - {name: client, host: us-1, command: [%[1]s, %[3]s, "%[2]s:8000"]}
`, program("sharedport"), ip, role))
	f.eventually("the server answers", func() bool { return slices.Contains(f.words("client"), answer) })
	return f
}

func TestKnownIssueAFaultMissesADatagramWhoseAddressIsTranslated(t *testing.T) {
	f := behindSNAT(t, "udp", "pinger", "a")
	f.pull(since(time.Now())) // the agent has reported the datagrams
	if f.run("fault", "apply", f.faultFile("{kind: drop, from: server, to: client, for: 1h}")).code != 0 {
		return
	}
	if got := f.outcomes("client"); slices.Contains(got, "a") && !strings.Contains(f.ok("fault", "list").stdout, "failed") {
		t.Errorf("the datagrams that the fault names ended in %q", got)
	}
}

// Every connection has the same request, so no two ends can be paired.
func TestKnownIssueARecordedSenderBehindSNATIsShownAsOutside(t *testing.T) {
	f := behindSNAT(t, "tcp", "manual", "200a")
	from := time.Now()
	f.outcomes("client")
	reads := list[linked](f, f.ok("events", f.pull(since(from)).path, "--kind", "read", "--process", "server"))
	if len(reads) == 0 {
		t.Fatal("the server read nothing")
	}
	if outside := slices.DeleteFunc(slices.Clone(reads), func(m linked) bool { return m.Peer != "outside" }); len(outside) > 0 {
		t.Errorf("%d of %d reads from a recorded client are shown as from outside", len(outside), len(reads))
	}
}
