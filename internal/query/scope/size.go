package scope

import (
	"fmt"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/sandbox"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/window"
)

// A run with all the traffic is one simulation, on one machine, and a large fleet's does not fit on most. That would show only
// after minutes of fetching, or as a kill by the kernel. So its size is worked out from the plan, before anything is fetched.

// These are about what such a verdict takes for each process and for each of its events, in bytes; see journal/reruns-at-full-size.md.
const wholeMemoryPerProcess, wholeMemoryPerEvent = 12 << 20, 600

// TooLarge is the error for a run with all the traffic that this machine has no room for.
type TooLarge struct {
	Processes  int
	Need, Free uint64
}

func (e *TooLarge) Error() string {
	return fmt.Sprintf("all the traffic of %d processes needs about %d GB of memory on one machine, and %d GB are free", e.Processes, e.Need>>30+1, e.Free>>30)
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
	return fit(plan, all, sandbox.FreeMemory())
}
