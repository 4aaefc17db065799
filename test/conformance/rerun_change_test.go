package conformance

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	engine "reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

var dice = built(repriseTool, "dice", "programs/dice", "-level=exact")

func TestRerunChangesJustWhatItIsAskedTo(t *testing.T) {
	t.Parallel()
	path := dice.path(t)
	r := record(t, pace{epoch: endless})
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
		if slices.Sort(words); len(slices.Compact(words)) != 10*len(live) {
			t.Errorf("some were rolled twice:\n%s", strings.Join(live, "\n"))
		}
	})
	t.Run("so random numbers are not called assumed", func(t *testing.T) {
		if slices.ContainsFunc(d.Assumed, aboutRandomNumbers) {
			t.Errorf("it assumed %v", d.Assumed)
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

func aboutRandomNumbers(d doubt) bool { return d.Peer == "random numbers" }

func TestRerunListsASharedGenerator(t *testing.T) {
	t.Parallel()
	for _, manner := range []string{"share", "share-v2"} {
		t.Run(manner, func(t *testing.T) {
			t.Parallel()
			path := dice.path(t)
			r := record(t, pace{epoch: endless})
			r.start("dice", path, manner)
			r.wait(0)
			w := r.finish()
			first := deliveries(t, w, "dice")[0]
			if d := rerun(t, w, w.Processes[0].Event(first.Seq), time.Microsecond); !slices.ContainsFunc(d.Assumed, aboutRandomNumbers) {
				t.Errorf("it assumed only %v", d.Assumed)
			}
		})
	}
}

// Nothing is sent to the process, so only its timers show that it was paused.
func TestRerunKeepsThePausesOfAProcessThatOnlyHasTimers(t *testing.T) {
	t.Parallel()
	const long = 400_000 // µs
	path := dice.path(t)
	r := record(t, pace{epoch: endless})
	r.start("dice", path, "forever")
	r.awaitLines("dice", 3)
	running := r.processes["dice"].Process
	must(t, running.Signal(syscall.SIGSTOP))
	for stat := fmt.Sprintf("/proc/%d/stat", running.Pid); !strings.Contains(read(t, stat), ") T "); {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(time.Second) // the pause itself
	must(t, running.Signal(syscall.SIGCONT))
	r.awaitLines("dice", 3)
	must(t, running.Kill())
	r.wait(-int(syscall.SIGKILL))
	w := r.finish()
	first := deliveries(t, w, "dice")[0]
	d := rerun(t, w, w.Processes[0].Event(first.Seq), time.Microsecond)

	pauses, last := 0, first.Time
	for live := range events(t, w, w.Processes[0]) {
		if live.Time-last >= long {
			pauses++
			for again := range events(t, d.window, d.window.Processes[0]) {
				if again.Time > last+long/2 && again.Time < live.Time {
					t.Fatalf("it stood still for %d µs live, and makes event %d after %d µs of that", live.Time-last, again.Seq, again.Time-last)
				}
			}
		}
		last = max(last, live.Time)
	}
	if pauses == 0 {
		t.Error("the recording has no pause")
	}
}

var spare = built(repriseTool, "spare", "programs/spare", "-level=exact")

func TestRerunUsesConnectionsThatWereIdleSinceTheCheckpoint(t *testing.T) {
	t.Parallel()
	path := spare.path(t)
	r := record(t, usual)
	r.start("listener", path, "listen")
	r.start("spare", path)
	r.awaitLines("spare", 90)
	must(t, r.processes["spare"].Process.Signal(syscall.SIGTERM))
	must(t, r.processes["listener"].Process.Signal(syscall.SIGTERM))
	r.wait(-int(syscall.SIGTERM))
	w := r.finish()
	requests := slices.DeleteFunc(deliveries(t, w, "spare"), func(r abi.Record) bool { return r.Flags&abi.Reply != 0 })
	late := requests[len(requests)/2]
	d := rerun(t, w, process(w, "spare").Event(late.Seq), 500*time.Millisecond)
	for _, connection := range []string{"greeted", "unused"} {
		if want := fmt.Sprintln("heard", connection, strings.TrimPrefix(string(late.Data), "GET ")); !strings.Contains(d.processes[0].stdout, want) {
			t.Errorf("it did not print %q; assumed %v, unanswered %v", want, d.Assumed, d.Unanswered)
		}
	}
}
