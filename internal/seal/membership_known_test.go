//go:build knownissues

package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

// O6 in journal/bugs. Host a's service calls host b's before a has enrolled.
func TestKnownIssueAServiceAtANamedAddressIsLeftOutUntilItsHostEnrols(t *testing.T) {
	f := newFleet("b")
	f.name(t, "network", "10.0.0.0/8", 10)
	f.talk("b", nil).Peers = []format.Peer{{Address: "10.0.0.1", From: 500, To: 600, Outside: true}}
	f.join("a", 1, "10.0.0.1", 799)
	f.want(t, 500, 600, seal.Partial)
}

// O7 in journal/bugs.
func TestKnownIssueASilentServiceOnAHostThatHasLeftIsLeftOut(t *testing.T) {
	f := newFleet("a", "b")
	f.say("a", 1, 100).Farewell = true
	f.say("b", 1, 900)
	f.Roster = f.Roster.Remove("a", 100, true)
	before := f.judge(0)
	f.join("a", 1, "", 799)
	f.say("a", 100, 900, born(8, "a", 500, 600))
	if before.Span(500, 600).State == seal.Sealed && !before.Closure(500, 600).Holds(8, 1) && f.judge(0).Closure(500, 600).Holds(8, 1) {
		t.Error("the time was sealed without a process that ran in it")
	}
}

// O61 in journal/bugs.
func TestKnownIssueALostMachineIsAwaitedUntilItIsRemoved(t *testing.T) {
	f := newFleet("a", "b")
	f.say("a", 1, 100)
	f.say("b", 1, 900)
	f.Roster = f.Roster.Fence("a", 100)
	f.want(t, 800, 900, seal.Sealed)
}
