package scope

import (
	"context"
	"fmt"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/window"
)

// A history's window is of whole epochs, and its story lasts a second or two. To confirm a verdict, every process runs with all
// its traffic, but from new checkpoints just before the story, and only until the story has ended as a history judges that:
// its text has been absent for the history's gap, in the recording and in the rerun. Invariant: a rerun that ends sooner than
// its window is believed only if that holds and nothing else is unfinished; otherwise it is made again, to the window's end.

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

// wholeUntil returns a Rerunner of all the traffic, whose window lasts until a time.
func (s *Scope) wholeUntil(ctx context.Context, until int64) (*verdict.Rerunner, error) {
	if s.whole != nil && s.whole.Window.To >= until {
		return s.whole, nil
	}
	s.Release()
	r, err := s.rerunnerOf(ctx, recipe{chosen: s.everything(until), from: s.Extent.From, until: s.roundUp(until)})
	s.whole = r
	return r, err
}

// Confirm gives a change its verdict with all the traffic. If follow is 0, it lasts until the story is over.
func (s *Scope) Confirm(ctx context.Context, change rerun.Change, follow time.Duration) (*verdict.Outcome, error) {
	if follow > 0 {
		return s.confirmUntil(ctx, change, change.At+follow.Microseconds())
	}
	const slack = 1_000_000 // µs, by which the story may end later than its delays alone would make it
	until := max(s.Extent.To, change.At) + s.Extent.gap() + slack
	for _, d := range change.Delays {
		until = max(until, d.Time+s.Extent.gap()+slack) + d.By.Microseconds()
	}
	o, err := s.confirmUntil(ctx, change, until)
	if err != nil || until >= s.Plan.To {
		return o, err
	}
	if o.MayNeedLonger || o.StoryEnd+s.Extent.gap() > until && o.Verdict != verdict.Inconclusive {
		return s.confirmUntil(ctx, change, s.Plan.To)
	}
	if o.Verdict != verdict.Inconclusive {
		o.Reason += fmt.Sprintf(" It was followed until %s, when nothing had held %q for %v.",
			window.Time(until).Format("15:04:05.000"), s.Predicate.About, time.Duration(s.Extent.gap())*time.Microsecond)
	}
	return o, nil
}

func (s *Scope) confirmUntil(ctx context.Context, change rerun.Change, until int64) (*verdict.Outcome, error) {
	until = min(until, s.Plan.To)
	r, err := s.wholeUntil(ctx, until)
	if err != nil {
		return nil, err
	}
	if change, err = change.In(r.Window.Window); err != nil {
		return nil, err
	}
	if r.For = 0; until < s.Plan.To {
		r.For = time.Duration(until-change.At) * time.Microsecond
	}
	return r.Run(ctx, change, s.Predicate)
}
