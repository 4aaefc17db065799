package fleet

import (
	"slices"
	"testing"
	"time"
)

// hostsByGroup counts the hosts that each group of recorders has.
func (f *fleet) hostsByGroup() map[string]int {
	counts := map[string]int{}
	type cluster struct{ Hosts []struct{ Group string } }
	for _, c := range one[struct{ Clusters []cluster }](f, f.ok("status")).Clusters {
		for _, h := range c.Hosts {
			counts[h.Group]++
		}
	}
	return counts
}

func TestAGroupOfRecordersIsAddedUnderLoad(t *testing.T) {
	const group = "us-b" // which host us-1 prefers to the main group
	f, finish := busy(t, "outgrow_after: 0s", "search_when_busy: true")
	from := time.Now()
	f.changeCluster(func(cluster map[string]any) {
		cluster["groups"] = []any{map[string]any{"name": group, "recorders": []any{map[string]any{"name": "new", "address": loopback() + ".1:17400"}}}}
	})
	f.startRecorder("new")
	f.settle()
	if hosts := f.hostsByGroup(); hosts[group] == 0 {
		t.Fatalf("the groups have these hosts: %v", hosts)
	}
	f.pull(next(epoch))
	all := since(from)
	if r := finish(true); r.Errors > 0 {
		t.Errorf("%d requests went unanswered", r.Errors)
	}
	w := f.pull(all)

	f.eventually("every host has scanned a story's time", func() bool { return len(f.newStory().isTold("lazy").Unscanned) == 0 })
	f.ok("pin", "add", "move", "--from", all.From.Format(time.RFC3339Nano), "--to", all.To.Format(time.RFC3339Nano))
	if pin := one[struct{ Clusters []string }](f, f.ok("pin", "list")); !slices.Contains(pin.Clusters, group) {
		t.Errorf("the pin is held by %v", pin.Clusters)
	}
	f.inject("{kind: crash, process: booking-us-1}")
	f.eventually("the fault reaches a host of the new group", func() bool { return f.node("booking-us-1").Starts > 1 })

	f.down()
	f.replaysExactly(w, f.services())
}
