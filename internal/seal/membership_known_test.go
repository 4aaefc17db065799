//go:build knownissues

package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/seal"
)

// O61 in journal/bugs.
func TestKnownIssueALostMachineIsAwaitedUntilItIsRemoved(t *testing.T) {
	f := newFleet("a", "b")
	f.say("a", 1, 100)
	f.say("b", 1, 900)
	f.Roster = f.Roster.Fence("a", 100)
	f.want(t, 800, 900, seal.Sealed)
}
