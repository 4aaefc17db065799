package seal_test

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/roster"
	"reprise.dev/reprise/internal/seal"
)

func TestTimeInWhichAHostRanBeforeItJoinedIsPartial(t *testing.T) {
	f := newFleet("a")
	f.say("a", 1, 900)
	f.want(t, 2, 900, seal.Sealed)
	applicant := roster.Applicant{Host: "b", Incarnation: 1, Asked: 500}
	silent := f.Roster.Admit(applicant, 500)
	applicant.Early = 300
	told := silent.Admit(applicant, 600)
	if told.Height() <= silent.Height() {
		t.Error("the roster's height did not rise")
	}
	f.say("b", 501, 900)
	for _, f.Roster = range []roster.Roster{silent.Merge(told), told.Merge(silent), silent.Fence("b", 950).Merge(told)} {
		f.want(t, 2, 299, seal.Sealed)
		f.want(t, 300, 300, seal.Partial)
		f.want(t, 501, 501, seal.Partial)
		f.want(t, 502, 900, seal.Sealed)
		if got := f.Disproved(); !slices.Equal(got, seal.Stretches{{From: 300, To: 501}}) {
			t.Errorf("the stored seals of %v are doubted", got)
		}
	}
}
