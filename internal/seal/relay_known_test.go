//go:build knownissues

package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// See journal/bugs/N-sender-behind-snat-is-outside.md.
func TestKnownIssueAPartialWindowMissesADividedWriteBehindARelay(t *testing.T) {
	f := newFleet("a", "b")
	f.name(t, "balancer", "10.96.0.2", 100)
	opening := func(port uint16, text string) []format.Connection {
		return []format.Connection{{ClientPort: port, Read: true, Opening: abi.Checksum([]byte(text))}}
	}
	relay := format.Peer{Address: "10.96.0.2", Connections: opening(500, "head")}
	f.talk("a", []string{"10.0.0.1"}, relay)
	f.talk("b", []string{"10.0.0.3"}, format.Peer{Address: "10.96.0.2", Port: 80, Connections: opening(40000, "head and body")})
	if !f.judge(0).PeerTable(0, 60*second).MayBeRecorded("a", relay.Endpoint(), 500) {
		t.Error("the connection is called outside, though a recorded process made it")
	}
}
