package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/roster"
	"reprise.dev/reprise/internal/seal"
)

func TestAHostIsAwaitedAgainOnceAServiceStartsThere(t *testing.T) {
	for _, left := range []bool{true, false} {
		f := newFleet("a")
		f.say("a", 1, 100).Farewell = true
		leaving := f.Roster.Remove("a", 100, true)
		if left {
			f.Roster = leaving
		}
		f.Roster = f.Roster.Started("a", 100, 399).Started("a", 100, 450).Amend(leaving)
		if f.want(t, 401, 401, seal.Partial); left {
			f.want(t, 2, 400, seal.Sealed)
		}
		f.want(t, 900, 900, seal.Partial)

		f.Roster = f.Roster.Admit(roster.Applicant{Host: "a", Incarnation: 1, Asked: 600}, 600)
		f.say("a", 100, 900, born(8, "a", 410, 500))
		f.want(t, 2, 900, seal.Sealed)
		if again := f.Roster.Started("a", 100, 950); again.Height() != f.Roster.Height() {
			t.Errorf("an old notice changed the roster to %+v", again)
		}
	}
}
