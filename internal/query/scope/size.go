package scope

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/sandbox"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/window"
)

// A rerun is one simulation, on one machine, and that of a large fleet or a wide story does not fit on most. That would show only
// after minutes of fetching, or as a kill by the kernel. So its size is worked out from the plan, before anything is fetched.
// The plan does not have the sizes of messages or of heaps, so a rerun that takes the last of the memory all the same is ended.

// These are about what such a verdict takes for each process and for each of its events, in bytes; see journal/reruns-at-full-size.md.
const wholeMemoryPerProcess, wholeMemoryPerEvent = 12 << 20, 600

// TooLarge is the error for a run that this machine has no room for.
type TooLarge struct {
	Processes  int
	Need, Free uint64
	OfStory    bool // it is not of all the traffic
}

func (e *TooLarge) Error() string {
	what := "all the traffic"
	if e.OfStory {
		what = "a story"
	}
	return fmt.Sprintf("%s of %d processes needs about %d GB of memory on one machine, and %d GB are free", what, e.Processes, e.Need>>30+1, e.Free>>30)
}

// fitStory is fit for a scope's selection.
func (s *Scope) fitStory(chosen rerun.Selection) error {
	err := fit(s.Plan, chosen, freeMemory())
	if e, ok := errors.AsType[*TooLarge](err); ok {
		e.OfStory = true
	}
	return err
}

// freeMemory is a variable for tests.
var freeMemory = sandbox.FreeMemory

// errNoMemoryLeft says that reruns were ended for that.
var errNoMemoryLeft = errors.New("the reruns were ended, since this machine's memory was running out; a shorter --for needs less")

// WithinMemory calls a function that makes reruns, and ends its context once nearly all the memory that was free at first is taken.
func WithinMemory[T any](ctx context.Context, run func(context.Context) (T, error)) (T, error) {
	const reserveShare, mostReserved, every = 16, 2 << 30, 100 * time.Millisecond
	reserve := min(freeMemory()/reserveShare, mostReserved)
	ctx, cancel := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel(nil)
	watching.Go(func() {
		for ticks := time.Tick(every); ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case <-ticks:
			}
			if freeMemory() >= reserve {
				continue
			}
			if debug.FreeOSMemory(); freeMemory() < reserve {
				cancel(errNoMemoryLeft)
			}
		}
	})
	result, err := run(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errNoMemoryLeft) {
		err = errNoMemoryLeft
	}
	return result, err
}

// fit returns a *TooLarge if a selection of a plan needs more than some memory.
func fit(plan *window.Manifest, all rerun.Selection, free uint64) error {
	e := &TooLarge{Free: free}
	for _, p := range plan.Processes {
		var events float64
		runs, from := false, all.ShortRunUp
		if all.Clients[p.ID] {
			from = all.RunUp
		}
		for _, s := range p.Segments {
			if during := min(s.To, all.To) - max(s.From, from); all.Processes[p.ID] && during >= 0 {
				runs, events = true, events+float64(s.Events())*float64(during+1)/float64(s.To-s.From+1)
			}
		}
		if runs {
			e.Processes, e.Need = e.Processes+1, e.Need+wholeMemoryPerProcess+uint64(events)*wholeMemoryPerEvent
		}
	}
	if e.Need > free {
		return e
	}
	return nil
}

// FitsWhole returns a *TooLarge unless this machine has room for a verdict on every event of a plan.
func FitsWhole(plan *window.Manifest) error {
	all := rerun.Selection{Processes: map[format.ProcessID]bool{}, To: plan.To}
	for _, p := range plan.Processes {
		all.Processes[p.ID] = true
	}
	return fit(plan, all, freeMemory())
}
