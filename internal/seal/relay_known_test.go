//go:build knownissues

package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
)

// See journal/bugs/N-sender-behind-snat-is-outside.md.
func TestKnownIssueAPartialWindowMissesASilentClientBehindARelay(t *testing.T) {
	f := newFleet("a")
	f.join("silent", 1, "10.0.0.3", 0)
	f.name(t, "balancer", "10.96.0.2", 100)
	relay := format.Peer{Address: "10.96.0.2", Connections: []format.Connection{{ClientPort: 500, Read: true, Opening: 7}}}
	f.talk("a", []string{"10.0.0.1"}, relay)
	if !f.judge(0).PeerTable(0, 60*second).MayBeRecorded("a", relay.Endpoint(), 500) {
		t.Error("the connection is called outside, though the silent host may have made it")
	}
}
