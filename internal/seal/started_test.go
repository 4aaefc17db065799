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

func TestAServiceOnAMachineThatWasReplacedIsAwaited(t *testing.T) {
	for _, successorLeft := range []bool{false, true} {
		f := newFleet()
		f.join("a", 1, "10.0.0.1", 0)
		f.sayAs("a", 1, 1, 100).Farewell = true
		f.Roster = f.Roster.Remove("a", 100, true)
		f.join("a", 2, "10.0.0.2", 199)
		if f.sayAs("a", 2, 200, 300); successorLeft {
			f.Roster = f.Roster.Remove("a", 300, true)
		} else {
			f.sayAs("a", 2, 300, 900)
		}
		for _, address := range []string{"10.0.0.2", "10.0.0.3", "127.0.0.1"} {
			if r := f.Roster.StartedAt("a", address, 100, 399); r.Height() != f.Roster.Height() {
				t.Errorf("a notice from %s changed the roster to %+v", address, r)
			}
		}
		f.want(t, 2, 900, seal.Sealed)

		f.Roster = f.Roster.StartedAt("a", "10.0.0.1", 100, 399)
		if again := f.Roster.StartedAt("a", "10.0.0.1", 100, 450); again.Height() != f.Roster.Height() {
			t.Errorf("a second notice changed the roster to %+v", again)
		}
		f.want(t, 2, 400, seal.Sealed)
		f.want(t, 401, 401, seal.Partial)
		f.want(t, 900, 900, seal.Partial)

		if f.Roster = f.Roster.EndFenced("a", 600); successorLeft {
			f.Roster = f.Roster.Dismiss("a", 600)
		}
		f.want(t, 600, 600, seal.Partial)
		f.want(t, 601, 900, seal.Sealed)
	}
}
