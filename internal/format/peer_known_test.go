//go:build knownissues

package format_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
)

// See journal/bugs/N-recorded-peers-listed-as-outside.md. These are the two ends of datagrams whose
// tags a firewall drops, and all that status reads.
func TestKnownIssueStatusListsARecordedPeerAsOutside(t *testing.T) {
	summaries := []*format.Summary{
		{Host: "client", Peers: []format.Peer{{Address: "10.0.0.2", Port: 80, From: 1, To: 2, Answered: true, Outside: true}}},
		{Host: "server", Peers: []format.Peer{{Address: "10.0.0.1", From: 1, To: 2, Answered: true, Outside: true}}},
	}
	if got := format.UnpairedPeers(summaries, 1, 2); len(got) > 0 {
		t.Errorf("the outside peers are %q", got)
	}
}
