package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

const (
	service  = "10.96.0.5" // an address that is translated to host b's
	stranger = "10.0.0.9"
)

// A network is two hosts, of which a makes calls and b accepts them, with a summary for each second of ten minutes.
type network struct {
	*fleet
	a, b []*format.Summary
}

func newNetwork() *network {
	n := &network{fleet: newFleet("a", "b")}
	n.Roster.Through = 600 * second
	for i := range int64(600) {
		a, b := n.say("a", max(1, i*second), (i+1)*second), n.say("b", max(1, i*second), (i+1)*second)
		a.ListsAddresses, a.Addresses = true, []string{"10.0.0.1"}
		b.ListsAddresses, b.Addresses = true, []string{"10.0.0.2"}
		n.a, n.b = append(n.a, a), append(n.b, b)
	}
	return n
}

func addPeer(s *format.Summary, address string, port uint64, c format.Connection) {
	s.Peers = append(s.Peers, format.Peer{Address: address, Port: port, From: s.Since + 1, To: s.Time, Outside: true, Connections: []format.Connection{c}})
}

func (n *network) dial(at int64, address string, c format.Connection) {
	addPeer(n.a[at], address, 80, c)
}

func (n *network) accept(at int64, c format.Connection) { addPeer(n.b[at], "10.0.0.1", 0, c) }

// wantAt checks the state of one second.
func (n *network) wantAt(t *testing.T, at int64, state seal.State) {
	t.Helper()
	n.want(t, at*second+1, (at+1)*second, state)
}

// stream is a connection from port 40000 that was opened in one second, and has read what it waited for since another.
func stream(opened, waited int64) format.Connection {
	return format.Connection{ClientPort: 40000, Read: true, Protocol: format.ProtocolStream, Opened: opened * second, OpenBy: opened * second, Waited: waited * second}
}

var datagram = format.Connection{ClientPort: 40000, Protocol: format.ProtocolDatagram}

func TestAnotherConnectionFromTheSamePortDoesNotHideAnUnknownPeer(t *testing.T) {
	for name, other := range map[string]func(*network){
		"long before":            func(n *network) { n.dial(50, service, stream(50, 50)); n.accept(50, stream(50, 0)) },
		"opened later":           func(n *network) { n.accept(120, stream(120, 0)) },
		"opened with it, closed": func(n *network) { n.accept(101, stream(101, 0)) },
		"of another protocol":    func(n *network) { n.accept(120, datagram) },
		"of a busy client that is not recorded": func(n *network) {
			n.dial(110, stranger, stream(100, 100))
			n.accept(110, stream(103, 0))
			another := stream(120, 0)
			another.ClientPort++
			n.accept(120, another)
		},
		"of another pod, at once": func(n *network) {
			n.dial(120, service, stream(101, 120))
			n.accept(120, stream(101, 0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork()
			n.dial(120, stranger, stream(100, 120))
			other(n)
			n.wantAt(t, 120, seal.Partial)
			if absent := n.judge(0).Span(2, 600*second).Absent; len(absent) != 1 || absent[0] != stranger+":80" {
				t.Errorf("%q are absent", absent)
			}
		})
	}
}

func TestPausesAndSharedPortsLeaveATranslatedAddressRecorded(t *testing.T) {
	for name, traffic := range map[string]func(*network){
		"the client reads late": func(n *network) { n.accept(100, stream(100, 0)); n.dial(112, service, stream(100, 100)) },
		"the server accepts late": func(n *network) {
			request, reply := stream(100, 0), stream(100, 100)
			request.Read, reply.OpenBy = false, 112*second
			n.dial(100, service, request)
			n.accept(112, stream(112, 0))
			n.dial(112, service, reply)
		},
		"two old connections share a port": func(n *network) {
			n.dial(100, service, stream(0, 100))
			n.dial(100, "10.96.0.6", stream(0, 100))
			n.accept(100, stream(10, 0))
			n.accept(100, stream(20, 0))
		},
		"the translator replaces a port that is in use": func(n *network) {
			replaced := stream(112, 0)
			replaced.ClientPort = 50000
			n.dial(100, service, stream(100, 100))
			n.accept(100, stream(100, 0))
			n.dial(112, service, stream(112, 112))
			n.accept(112, replaced)
			replaced.Opened, replaced.OpenBy = 110*second, 110*second // the new port has had another use
			n.dial(110, service, replaced)
			n.accept(110, replaced)
		},
		"the server pushes datagrams": func(n *network) {
			push := stream(100, 112)
			push.Protocol = format.ProtocolDatagram
			n.accept(100, datagram)
			n.dial(112, service, push)
		},
		"a named database shares it": func(n *network) {
			n.name(t, "db", stranger, 1)
			n.dial(100, stranger, stream(99, 100))
			n.dial(100, service, stream(100, 100))
			n.accept(100, stream(100, 0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork()
			traffic(n)
			n.want(t, 2, 600*second, seal.Sealed)
		})
	}
}

func TestAnEarlierCallFromTheSamePortDoesNotHideAnUnknownBackend(t *testing.T) {
	n := newNetwork()
	n.dial(100, service, stream(100, 100))
	n.accept(100, stream(100, 0))
	n.dial(112, service, stream(112, 112))
	n.wantAt(t, 112, seal.Partial)
}

func TestAnotherAddresssConnectionDoesNotHideAnUnknownBackend(t *testing.T) {
	n, unexplained := newNetwork(), stream(110, 0)
	unexplained.ClientPort++
	n.dial(100, service, stream(100, 100))
	n.accept(100, stream(100, 0))
	n.accept(110, unexplained)
	n.dial(111, "10.96.0.6", stream(111, 111))
	n.accept(111, stream(111, 0))
	n.dial(112, service, stream(112, 112))
	n.wantAt(t, 112, seal.Partial)
}

// A client writes to a server that is down from second 100 on.
func TestTheVerdictOnAnUnreadWriteDoesNotDependOnTheSpan(t *testing.T) {
	n := newNetwork()
	for at := range int64(300) {
		if n.dial(at, service, datagram); at < 100 {
			n.accept(at, datagram)
		}
	}
	for _, at := range []int64{112, 150} {
		from, to := at*second+1, (at+1)*second
		narrow := n.judge(from - seal.Margin)
		for back := seal.Margin; narrow.WantsEarlier(from, to); back *= 2 {
			narrow = n.judge(from - back)
		}
		if alone, within := narrow.Span(from, to), n.judge(0).Span(from, to); alone.State != within.State {
			t.Errorf("second %d is %v alone, and %v within a long span", at, alone.State, within.State)
		}
	}
	n.wantAt(t, 112, seal.Sealed)
}

func TestAnUnknownPeerDoesNotWithdrawAStoredSeal(t *testing.T) {
	n := newNetwork()
	n.dial(120, stranger, stream(100, 120))
	n.dial(121, stranger, stream(100, 121))
	n.sealed = seal.Stretches{{From: 2, To: 121 * second}}
	n.wantAt(t, 120, seal.Sealed)
	n.wantAt(t, 121, seal.Partial)
}

// keep gives a connection that was opened in second 110 traffic for 20 s, at either end or both. A port of 0 leaves that end out.
func (n *network) keep(dialledFrom, acceptedFrom uint16, acceptedLater int64) {
	for at := int64(110); at < 130; at++ {
		dialled, accepted := stream(110, at), stream(110+acceptedLater, 0)
		dialled.ClientPort, accepted.ClientPort = dialledFrom, acceptedFrom
		if dialledFrom != 0 {
			n.dial(at, service, dialled)
		}
		if acceptedFrom != 0 && at >= 110+acceptedLater {
			n.accept(at, accepted)
		}
	}
}

func TestAKeptConnectionAccountsOnlyForOneThatWasOpenedAndKeptWithIt(t *testing.T) {
	for name, c := range map[string]struct {
		traffic func(*network)
		at      int64
		want    seal.State
	}{
		"its port was replaced":       {func(n *network) { n.keep(41000, 50000, 0) }, 125, seal.Sealed},
		"a short call soon after":     {func(n *network) { n.keep(0, 50000, 0); n.dial(112, service, stream(112, 112)) }, 112, seal.Partial},
		"a kept call just before":     {func(n *network) { n.keep(41000, 50000, 2) }, 125, seal.Partial},
		"two kept calls, and one end": {func(n *network) { n.keep(41000, 50000, 0); n.keep(41002, 0, 0) }, 125, seal.Partial},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork()
			for at := int64(100); at < 135; at++ {
				short := stream(at, at)
				short.ClientPort = uint16(45000 + at)
				n.dial(at, service, short)
				n.accept(at, short)
			}
			c.traffic(n)
			n.wantAt(t, c.at, c.want)
		})
	}
}
