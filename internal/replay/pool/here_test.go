package pool

import "testing"

func TestPoolsThatBeginOnOneCoreDoNotStayThere(t *testing.T) {
	first := Here()
	taken := map[int]bool{first.Workers[0].core: true}
	for range first.allowed.Count() - 1 {
		p := Here()
		defer p.Close()
		taken[p.Workers[0].core] = true
	}
	if len(taken) != first.allowed.Count() {
		t.Errorf("%d pools have the cores %v", first.allowed.Count(), taken)
	}
	first.Close()
	next := Here()
	defer next.Close()
	if got, want := next.Workers[0].core, first.Workers[0].core; got != want {
		t.Errorf("the next has core %d, and only %d is free", got, want)
	}
}
