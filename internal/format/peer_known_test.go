//go:build knownissues

package format_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
)

// See journal/bugs/N-recorded-peers-listed-as-outside.md. These are the two ends of datagrams whose
// tags a firewall drops, from which a window makes its list.
func TestKnownIssueAWindowListsARecordedPeerAsOutside(t *testing.T) {
	connections := []format.Connection{{ClientPort: 40000, Read: true}}
	summaries := []*format.Summary{
		{Addresses: []string{"10.0.0.1"}, Peers: []format.Peer{{Address: "10.0.0.2", Port: 80, From: 1, To: 2, Outside: true, Connections: connections}}},
		{Addresses: []string{"10.0.0.2"}, Peers: []format.Peer{{Address: "10.0.0.1", From: 1, To: 2, Outside: true, Connections: connections}}},
	}
	if got := format.OutsidePeers(summaries, 1, 2); len(got) > 0 {
		t.Errorf("the outside peers are %q", got)
	}
}
