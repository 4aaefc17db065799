package seal_test

import (
	"fmt"
	"net/netip"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestAClientBehindARelayIsOutsideOnlyIfEveryHostHasReported(t *testing.T) {
	for fate, doubted := range map[string]bool{"silent": true, "reported": false, "removed": false, "joined later": false} {
		f := newFleet("a")
		f.join("b", 1, "10.0.0.3", map[string]int64{"joined later": 700}[fate])
		f.name(t, "balancer", "10.96.0.2", 100)
		relay := format.Peer{Address: "10.96.0.2", Connections: []format.Connection{{ClientPort: 500, Read: true, Opening: 7}}}
		f.talk("a", []string{"10.0.0.1"}, relay)
		switch fate {
		case "reported":
			f.talk("b", []string{"10.0.0.3"}, format.Peer{Address: "10.96.0.2", Port: 80, Connections: []format.Connection{{ClientPort: 40000, Read: true}}}) // its calls have headers
		case "removed":
			f.Roster = f.Roster.Remove("b", 100, false)
		}
		if f.judge(0).PeerTable(0, 60*second).MayBeRecorded("a", relay.Endpoint(), 500) != doubted {
			t.Errorf("%s: it is %v that the connection is called outside", fate, doubted)
		}
	}
}

func TestAClientWhoseFirstWriteWasDividedBehindARelayIsNotOutside(t *testing.T) {
	for dialled, doubted := range map[string]bool{"10.96.0.2": true, "10.0.0.9": false} {
		f := newFleet("a", "b")
		f.name(t, "balancer", "10.96.0.2", 100)
		f.name(t, "database", "10.0.0.9:80", 100)
		opening := func(port uint16, text string) []format.Connection {
			return []format.Connection{{ClientPort: port, Read: true, Opening: abi.Checksum([]byte(text)), HTTP: true}}
		}
		relay := format.Peer{Address: "10.96.0.2", Connections: opening(500, "head")}
		f.talk("a", []string{"10.0.0.1"}, relay)
		f.talk("b", []string{"10.0.0.3"}, format.Peer{Address: dialled, Port: 80, Connections: opening(40000, "head and body")})
		if f.judge(0).PeerTable(0, 60*second).MayBeRecorded("a", relay.Endpoint(), 500) != doubted {
			t.Errorf("a recorded process dialled %s, and it is %v that the relay's connection is called outside", dialled, doubted)
		}
	}
}

func TestARequestWhoseTagWasWithheldIsNotOutsideAtEitherEnd(t *testing.T) {
	for _, withheld := range []bool{true, false} {
		f := newFleet("a")
		proxy := format.Peer{Address: "127.0.0.1", Port: 8080, Connections: []format.Connection{{ClientPort: 40000, Read: true, Withheld: withheld}}}
		client := format.Peer{Address: "127.0.0.1", Connections: []format.Connection{{ClientPort: 50000, Read: true, Opening: 7}}}
		f.talk("a", []string{"10.0.0.1"}, client, proxy)
		table := f.judge(0).PeerTable(0, 60*second)
		if table.MayBeRecorded("a", proxy.Endpoint(), 40000) != withheld || table.MayBeRecorded("a", client.Endpoint(), 50000) != withheld {
			t.Errorf("it is %v that the tag was withheld, and the window is told %v", withheld, table.Recorded)
		}
	}
}

// A node's pods call a database through a Service. That must not make every other caller of the fleet unknown.
func TestAClientThatCannotBeAMasqueradedOneIsOutside(t *testing.T) {
	f := newFleet("b")
	f.Roster = f.Roster.Declare("a", []netip.Prefix{netip.MustParsePrefix("10.244.0.0/24")}, 0)
	f.join("a", 1, "10.0.0.1", 0)
	f.route("services", "10.96.0.0/12", 100)
	f.talk("a", []string{"10.0.0.1"}, format.Peer{Address: "10.96.0.1", Port: 5432, Connections: []format.Connection{{ClientPort: 40000, Read: true, Opening: 1}}})
	calls := []format.Connection{{ClientPort: 50000, Read: true, Opening: 2}, {ClientPort: 50001, Read: true, Opening: 3, HTTP: true}}
	f.talk("b", []string{"10.0.0.2"}, format.Peer{Address: "10.0.0.1", Connections: calls}, format.Peer{Address: "10.244.0.9", Connections: calls[1:]})
	if got := fmt.Sprint(f.judge(0).PeerTable(0, 60*second).Recorded); got != "map[b:map[10.0.0.1:[50000]]]" {
		t.Errorf("the connections that may be recorded are %s", got)
	}
	f.wantPeers(t, "10.0.0.1 inside", "10.96.0.1:5432 inside services", "10.244.0.9 outside")
}
