//go:build knownissues

package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

// See journal/bugs/S4-host-that-never-joined.md. The peer was built for recording, on a machine with no agent.
// The same evidence comes of any outside client.
func TestKnownIssueAHostThatNeverJoinedIsLeftOut(t *testing.T) {
	f := newFleet()
	f.join("a", 1, "10.0.0.1", 0)
	f.say("a", 1, 900).Peers = []format.Peer{{Address: "10.0.0.2", From: 500, To: 600, Answered: true, Outside: true}}
	f.want(t, 500, 600, seal.Partial)
}
