package scope

import (
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/window"
)

func TestAProcessThatAScopeLacksIsNamedWithWhyItCannotRun(t *testing.T) {
	const second = 1_000_000
	plan := &window.Manifest{To: 60 * second}
	add := func(name, host string, from, to, vanished int64) format.ProcessID {
		p := &window.Process{Process: format.Process{ID: format.ProcessID(len(plan.Processes)+1) << 40, Name: name, Host: host}, Vanished: vanished}
		p.Segments = []*window.Segment{{Process: p, From: from, To: to}}
		plan.Processes = append(plan.Processes, p)
		return p.ID
	}
	lost, idle, fenced := add("ledger", "a", 0, 5*second, 5*second), add("desk", "b", 0, plan.To, 0), add("till", "c", 0, plan.To, 0)
	add("ledger", "d", 15*second, plan.To, 0)
	plan.Missing = []window.Gap{window.NewGap(format.Process{Host: "c"}, 29*second, 40*second, format.LevelMissing, "it was fenced")}
	s := &Scope{Source: Source{Plan: plan}, Extent: Extent{Processes: []string{"ledger"}, From: 30 * second, To: 31 * second}, Until: 35 * second}
	chosen, others := s.selection()

	describe := lacked(plan, chosen)
	for id, want := range map[format.ProcessID][2]string{lost: {"ledger", "lost with a"}, idle: {"desk", ""}, fenced: {"till", "it was fenced"}, 1: {"process", "none of its events"}} {
		if l := describe(id); !strings.HasPrefix(l.Name, want[0]) || !strings.Contains(l.Why, want[1]) || (l.Why == "") != (want[1] == "") {
			t.Errorf("%v is %+v, want %q", id, l, want)
		}
	}

	s.Extent.Processes = append(s.Extent.Processes, "till")
	s.Extent.From, s.Extent.To, s.Until = 24*second, 25*second, 28*second
	if earlier, _ := s.selection(); !earlier.Processes[fenced] || earlier.To != 29*second-1 {
		t.Errorf("a rerun that ends before a gap has the selection %+v", earlier)
	}
	s.Until = 29 * second
	if later, _ := s.selection(); later.Processes[fenced] || lacked(plan, later)(fenced).ExactUntil != 29*second-1 {
		t.Errorf("a rerun that reaches a gap has the selection %+v", later)
	}

	w := &window.Manifest{From: chosen.From, Processes: plan.Processes[3:], Missing: plan.Missing}
	for _, p := range others {
		w.Missing = append(w.Missing, window.NewGap(p.Process, chosen.From, chosen.To, format.LevelMissing, window.NotChosen))
	}
	if got := ended(plan, w); !slices.Equal(got, []format.ProcessID{lost}) {
		t.Errorf("beside a missing host, those that had ended are %v", got)
	}
}
