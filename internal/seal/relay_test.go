package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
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
			f.talk("b", []string{"10.0.0.3"}, format.Peer{Address: "10.96.0.2", Port: 80, Connections: []format.Connection{{ClientPort: 40000, Read: true, Opening: 8}}})
		case "removed":
			f.Roster = f.Roster.Remove("b", 100, false)
		}
		if f.judge(0).PeerTable(0, 60*second).MayBeRecorded("a", relay.Endpoint(), 500) != doubted {
			t.Errorf("%s: it is %v that the connection is called outside", fate, doubted)
		}
	}
}
