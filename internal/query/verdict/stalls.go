package verdict

import (
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/window"
)

// A rerun keeps each recorded stall at its time, as if the host had caused it. But one that came in the middle of a request's work may
// have been that work: a long copy, a search, or a call that blocked. It would then move with the request, or go with it.
// Invariant: a long stall in the story's own work is a guess, unless the rerun begins that work at the same time.

// stallGuesses returns one for each such stall.
func (e *experiment) stallGuesses() (all []simkernel.Guess) {
	margin := rerun.ModelError.Microseconds()
	for _, s := range e.report.Standstills {
		beginsWork := func(r *run) bool {
			return slices.ContainsFunc(r.timeline.steps[s.Life], func(at *step) bool {
				return s.From-margin <= at.time && at.time <= s.From+margin && at.kind != inspect.Fault && e.isStorysWork(r, at)
			})
		}
		if !beginsWork(e.recorded) || beginsWork(e.changed) {
			continue
		}
		d := window.Doubt{
			Process: s.Process, Peer: "its host", First: s.Event, Count: 1, Time: s.Time, Decisive: true, Remedy: "apply the change live, or rerun another occurrence",
			Why: fmt.Sprintf("it stood still for %v in work of the story's that has now moved, and that time was taken to be its host's doing", length(s.To-s.From)),
		}
		all = append(all, simkernel.Guess{Doubt: d, Life: s.Life})
	}
	return all
}

// isStorysWork reports whether a step holds the story's text, or comes of a request that does. With no About, any does.
func (e *experiment) isStorysWork(r *run, s *step) bool {
	return e.About == "" || r.story[s.id()] != 0 || r.story[s.owner().id()] != 0
}
