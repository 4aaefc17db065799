package seal_test

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/roster"
	"reprise.dev/reprise/internal/seal"
)

func TestLateLogsOfAnEarlierBootVoidARemoval(t *testing.T) {
	for ran, want := range map[int64]seal.State{300: seal.Sealed, 400: seal.Partial} {
		f := newFleet("a")
		f.say("a", 1, 100)
		f.Roster = f.Roster.Remove("a", 300, false)
		f.Roster = f.Roster.Admit(roster.Applicant{Host: "a", Incarnation: 2, Asked: 800, Ran: ran}, 800)
		f.say("a", 100, ran)
		f.sayAs("a", 2, 801, 900).Lost = "the host restarted"
		f.want(t, 401, 800, want)
		if got := f.Disproved(); (len(got) == 0) != (want == seal.Sealed) {
			t.Errorf("it ran until %d, and the stored seals of %v are doubted", ran, got)
		}
	}
}

func TestAMachineThatWasWronglyTakenAsReplacedVoidsStoredSeals(t *testing.T) {
	f := newFleet("a")
	replaced := f.Roster.Admit(roster.Applicant{Host: "a", Incarnation: 2, Asked: 100}, 100)
	f.Roster = replaced.Admit(roster.Applicant{Host: "a", Incarnation: 1, Asked: 700}, 700).Merge(replaced)
	if got := f.Disproved(); !slices.Equal(got, seal.Stretches{{From: 102, To: 701}}) {
		t.Errorf("the stored seals of %v are doubted", got)
	}
}
