package scope

import (
	"context"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/rerun"
)

// To confirm a story's verdict, every process runs with all its traffic, from new checkpoints just before the story.
// Invariant: it lasts as long as a rerun of the whole window would. That nothing holds the story's text for a while does not
// show the story to be over, since a timer or a sweep may raise the symptom later.

// everything returns a selection of all the processes, from before the story until a time.
func (s *Scope) everything(until int64) rerun.Selection {
	all, _ := s.selection()
	all.To = min(s.roundUp(until)+margin, s.Plan.To)
	all.KeepsRunUp = s.Like.Scratch.NeedsRunUp()
	if all.KeepsRunUp {
		all.RunUp = min(all.RunUp, s.Plan.From)
	}
	clients := s.replicas(s.Plan.Processes)
	all.Processes, all.Clients = map[format.ProcessID]bool{}, map[format.ProcessID]bool{}
	for _, p := range s.Plan.Processes {
		if p.Vanished == 0 || p.Vanished >= all.RunUp { // the others were lost with their hosts, and the gaps say for how long they may have run on
			all.Processes[p.ID], all.Clients[p.ID] = true, all.KeepsRunUp || slices.Contains(clients, p)
		}
	}
	return all
}

func (s *Scope) confirmedUntil(change rerun.Change, follow time.Duration) int64 {
	if follow > 0 {
		return min(s.Plan.To, change.At+follow.Microseconds())
	}
	return s.Plan.To
}

// CanConfirm returns a *TooLarge unless this machine has room for Confirm.
func (s *Scope) CanConfirm(change rerun.Change, follow time.Duration) error {
	until := s.confirmedUntil(change, follow)
	if s.whole != nil && s.whole.Window.To >= until {
		return nil
	}
	return fit(s.Plan, s.everything(until), freeMemory())
}

// Confirm gives a change its verdict with all the traffic. If follow is 0, it lasts to the window's end.
func (s *Scope) Confirm(ctx context.Context, change rerun.Change, follow time.Duration) (*verdict.Outcome, error) {
	if until := s.confirmedUntil(change, follow); s.whole == nil || s.whole.Window.To < until {
		s.Release()
		r, err := s.rerunnerOf(ctx, recipe{chosen: s.everything(until), from: s.Extent.From, until: s.roundUp(until)})
		if err != nil {
			return nil, err
		}
		s.whole = r
	}
	change, err := change.In(s.whole.Window.Window)
	if err != nil {
		return nil, err
	}
	s.whole.For = follow
	return s.whole.Run(ctx, change, s.Predicate)
}

// Stands reports whether a story's verdict needs no run with all the traffic, once it has been followed for long enough.
func Stands(o *verdict.Outcome) bool {
	return o.Verdict != verdict.Inconclusive && !o.HeldBack.Matters()
}

// EndsEarly reports whether the scope's reruns end before the window does, though nobody has asked for that.
func (s *Scope) EndsEarly() bool { return s.Like.For == 0 && s.Until < s.Plan.To }
