package roster

import (
	"bytes"
	"slices"
	"testing"
)

const second = 1_000_000

func TestANoticeUndoesOnlyAnEndThatItOutlasts(t *testing.T) {
	joined := Roster{}.Admit(Applicant{Host: "a", Incarnation: 1, Asked: 1}, 1)
	removed := joined.Remove("a", 100*second, false)
	replaced := joined.Admit(Applicant{Host: "a", Incarnation: 2, Asked: 100 * second, Succeeds: 1}, 100*second)
	left := joined.Remove("a", 100*second, true)
	ended := func(r Roster) bool { return !r.Awaits("a") || r.Incarnations[0].Until != 0 }

	for name, r := range map[string]Roster{"removed": removed, "replaced": replaced} {
		if !ended(r.StillRuns("a", 1, 0, 104*second, 200*second)) || !ended(r.StillRuns("a", 3, 0, 150*second, 200*second)) {
			t.Errorf("%s: a notice from before a restart, or of another incarnation, undid that", name)
		}
		back := r.StillRuns("a", 1, 0, 150*second, 200*second)
		if ended(back) || ended(back.Merge(r)) || ended(r.Merge(back)) || back.Height() <= r.Height() || back.LastRunning("a") != 150*second {
			t.Errorf("%s: after a later notice the roster is %s", name, back.Encode())
		}
		again := back.EndFenced("a", 300*second).Remove("a", 300*second, false)
		if repeated := again.StillRuns("a", 1, 0, 150*second, 400*second); !bytes.Equal(repeated.Encode(), again.Encode()) {
			t.Errorf("%s: a copy of that notice changed the roster to %s", name, repeated.Encode())
		}
	}
	idle := removed.Admit(Applicant{Host: "a", Incarnation: 1, Asked: 120 * second, Idle: true}, 120*second)
	if idle.StillRuns("a", 1, 0, 150*second, 200*second).Removals[0].Void {
		t.Error("a removal was made void though the host had returned, and had run nothing meanwhile")
	}
	other := removed.Admit(Applicant{Host: "a", Incarnation: 2, Asked: 120 * second}, 120*second)
	if !other.StillRuns("a", 1, 0, 150*second, 200*second).Removals[0].Void {
		t.Error("a removal stands because another machine has joined since")
	}
	if !ended(left.StillRuns("a", 1, 0, 150*second, 200*second)) {
		t.Error("the time since a farewell was taken back, though a start notice says when that ended")
	}
}

func TestAServiceWhoseStartNoticeWasLostIsAwaited(t *testing.T) {
	left := Roster{}.Admit(Applicant{Host: "a", Incarnation: 1, Asked: 1}, 1).Remove("a", 100*second, true)
	if r := left.StillRuns("a", 1, 200*second, 230*second, 230*second); !r.Awaits("a") {
		t.Errorf("the roster is %s", r.Encode())
	}
	// Another service's start notice says nothing of the time before it, whichever service is heard first.
	r := left.Started("a", 100*second, 220*second).StillRuns("a", 1, 220*second, 250*second, 250*second)
	if r = r.StillRuns("a", 1, 200*second, 250*second, 250*second); !r.Removals[0].Void {
		t.Errorf("after a second service has started, the roster is %s", r.Encode())
	}
}

func TestAServiceTakesBackNoTimeFromBeforeItsStartNotice(t *testing.T) {
	left := Roster{}.Admit(Applicant{Host: "a", Incarnation: 1, Asked: 1, Address: "10.0.0.1"}, 1).Remove("a", 100*second, true)
	replaced := left.Admit(Applicant{Host: "a", Incarnation: 2, Asked: 200 * second, Address: "10.0.0.2"}, 200*second)
	for name, started := range map[string]Roster{
		"left":          left.Started("a", 100*second, day),
		"ran, and gone": left.Started("a", 100*second, 200*second).Remove("a", 300*second, false).Started("a", 100*second, day),
		"replaced":      replaced.StartedAt("a", "10.0.0.1", 100*second, day),
	} {
		r := started.StillRuns("a", 1, day, day+30*second, day+30*second)
		if r.LastRunning("a") != day+30*second || slices.ContainsFunc(r.Removals, func(removal Removal) bool { return removal.Void }) ||
			slices.ContainsFunc(r.Incarnations, func(in Incarnation) bool { return in.Missed != 0 }) {
			t.Errorf("%s: the roster is %s", name, r.Encode())
		}
	}
	// With no start notice, or one from after the service began, nothing says that the machine was idle.
	for _, r := range []Roster{replaced, replaced.StartedAt("a", "10.0.0.1", 100*second, day+10*second)} {
		if r = r.StillRuns("a", 1, day, day+30*second, day+30*second); r.Incarnations[0].Missed == 0 {
			t.Errorf("a replacement stands: %s", r.Encode())
		}
	}
}
