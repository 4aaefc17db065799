package catalog

import "testing"

func TestOrderingTellsHowFarItsTasksHaveGot(t *testing.T) {
	var p orderProgress
	var percent, tasks int
	tell := func(nowPercent, nowTasks int) { percent, tasks = nowPercent, nowTasks }
	first, second := p.add(tell), p.add(tell)
	if first(1, 2); percent != 25 || tasks != 2 {
		t.Errorf("with half of one task done, it tells of %d%% of %d", percent, tasks)
	}
	if second(7, 7); percent != 75 {
		t.Errorf("with the other done too, it tells of %d%%", percent)
	}
}
