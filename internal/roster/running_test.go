package roster

import (
	"bytes"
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
		if !ended(r.StillRuns("a", 1, 104*second, 200*second)) || !ended(r.StillRuns("a", 3, 150*second, 200*second)) {
			t.Errorf("%s: a notice from before a restart, or of another incarnation, undid that", name)
		}
		back := r.StillRuns("a", 1, 150*second, 200*second)
		if ended(back) || ended(back.Merge(r)) || ended(r.Merge(back)) || back.Height() <= r.Height() || back.LastRunning("a") != 150*second {
			t.Errorf("%s: after a later notice the roster is %s", name, back.Encode())
		}
		again := back.EndFenced("a", 300*second).Remove("a", 300*second, false)
		if repeated := again.StillRuns("a", 1, 150*second, 400*second); !bytes.Equal(repeated.Encode(), again.Encode()) {
			t.Errorf("%s: a copy of that notice changed the roster to %s", name, repeated.Encode())
		}
	}
	idle := removed.Admit(Applicant{Host: "a", Incarnation: 1, Asked: 120 * second, Idle: true}, 120*second)
	if idle.StillRuns("a", 1, 150*second, 200*second).Removals[0].Void {
		t.Error("a removal was made void though the host had returned, and had run nothing meanwhile")
	}
	other := removed.Admit(Applicant{Host: "a", Incarnation: 2, Asked: 120 * second}, 120*second)
	if !other.StillRuns("a", 1, 150*second, 200*second).Removals[0].Void {
		t.Error("a removal stands because another machine has joined since")
	}
	if !ended(left.StillRuns("a", 1, 150*second, 200*second)) {
		t.Error("the time since a farewell was taken back, though a start notice says when that ended")
	}
}
