package conformance

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	engine "reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

var dice = built(repriseTool, "dice", "programs/dice")

func TestRerunChangesJustWhatItIsAskedTo(t *testing.T) {
	t.Parallel()
	path := dice.path(t)
	r := record(t, pace{epoch: time.Hour})
	r.start("dice", path)
	r.wait(0)
	w := r.finish()
	p, live := w.Processes[0], strings.Split(strings.TrimSpace(read(t, r.in("dice.out"))), "\n")
	call := slices.DeleteFunc(deliveries(t, w, "dice"), func(r abi.Record) bool { return string(r.Data) != "GET /3" })
	request, reply := call[0], call[1]
	d := rerun(t, w, p.Event(request.Seq), 5*time.Millisecond, fmt.Sprintf("--delay=%v=7ms", p.Event(reply.Seq)))

	t.Run("each request keeps its random numbers", func(t *testing.T) {
		again := strings.Split(strings.TrimSpace(d.processes[0].stdout), "\n")
		if len(again) < 6 || !slices.Equal(again, live[:len(again)]) {
			t.Errorf("live:\n%s\nin the rerun:\n%s", strings.Join(live, "\n"), strings.Join(again, "\n"))
		}
		words := strings.Fields(strings.Join(live, " "))
		if slices.Sort(words); len(slices.Compact(words)) != 7*len(live) {
			t.Errorf("some were rolled twice:\n%s", strings.Join(live, "\n"))
		}
	})
	t.Run("both delays are made", func(t *testing.T) {
		var faults []string
		for r := range events(t, d.window, d.window.Processes[0]) {
			if r.Kind == abi.Fault {
				faults = append(faults, string(r.Data))
			}
		}
		if !slices.Equal(faults, []string{"delay 5ms", "delay 7ms"}) || strings.Contains(d.window.Derived, "NOT DELAYED") {
			t.Errorf("%q has the faults %q", d.window.Derived, faults)
		}
	})
	t.Run("what is assumed is stored", func(t *testing.T) {
		same := func(said doubt, stored window.Doubt) bool {
			return said.Why == stored.Why && said.First == stored.First
		}
		if len(d.Assumed) == 0 || !slices.EqualFunc(d.Assumed, d.window.Assumed, same) {
			t.Errorf("it said %v, and stored %v", d.Assumed, d.window.Assumed)
		}
	})
	t.Run("a delay that is not made is in the label", func(t *testing.T) {
		last := deliveries(t, w, "dice")
		d := rerun(t, w, p.Event(request.Seq), time.Hour, fmt.Sprintf("--delay=%v=7ms", p.Event(last[len(last)-1].Seq)))
		if !strings.Contains(d.window.Derived, "NOT DELAYED") {
			t.Errorf("the label is %q", d.window.Derived)
		}
	})
	t.Run("one that is interrupted leaves nothing", func(t *testing.T) {
		ctx, interrupt := context.WithCancel(t.Context())
		interrupt()
		change := engine.Change{At: w.To}
		change.AddDelay(p, &request, time.Second)
		if _, err := engine.Run(ctx, w, change, r.in("interrupted"), engine.Options{}); err == nil {
			t.Error("it went on")
		}
		if _, err := os.Stat(r.in("interrupted")); err == nil {
			t.Error("its folder is left, and would be called damaged")
		}
	})
}
