package roster

import (
	"slices"
	"testing"
)

func TestIncarnationsReplaceEachOtherUnlessBothRun(t *testing.T) {
	var r Roster
	for i, step := range []struct {
		id    uint64
		asked int64
		want  []string
	}{
		{1, 10, []string{"a 1"}},
		{2, 20, []string{"a 2"}},
		{1, 15, []string{"a 2"}}, // a request that was delayed
		{1, 40, []string{"a 1", "a 2"}},
		{3, 50, []string{"a 3"}},
	} {
		before := r
		r = r.Admit(Applicant{Host: "a", Incarnation: step.id, Asked: step.asked}, int64(i+1)*10)
		if got := r.Merge(before).Present(); !slices.Equal(got, step.want) {
			t.Errorf("step %d: got %q, want %q", i, got, step.want)
		}
		if !slices.Equal(r.Present(), before.Present()) && r.Height() <= before.Height() {
			t.Errorf("step %d did not raise the height", i)
		}
	}
}

func TestAnEmptiedRosterLearnsItsHostsFromTheFirstToReturn(t *testing.T) {
	r := Roster{}.Close(100).Admit(Applicant{Host: "a", Incarnation: 1, Asked: 100, Peers: []string{"a", "b"}}, 100)
	r = r.Admit(Applicant{Host: "a", Incarnation: 1, Asked: 200, Peers: []string{"c"}}, 200)
	if want := []Member{{Host: "a", Since: 101}, {Host: "b", Since: 101, NamedBy: "a"}}; !slices.Equal(r.Members, want) {
		t.Errorf("got %v, want %v", r.Members, want)
	}
}

func TestADelayedJoinDoesNotUndoAFarewell(t *testing.T) {
	r := Roster{}.Admit(Applicant{Host: "a", Incarnation: 1, Asked: 10}, 10).Remove("a", 50, true)
	if r = r.Admit(Applicant{Host: "a", Incarnation: 1, Asked: 40}, 90); len(r.Present()) != 0 || r.Removals[0].Void {
		t.Errorf("got %+v", r)
	}
}
