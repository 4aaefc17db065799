package verdict

import (
	"fmt"
	"slices"
	"time"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/simkernel"
)

// A proxy that has passed a request on can only hang up, answer its client, and try again. Its server may show the symptom whatever it does.
// Invariant: a proxy's unknown timeout is excused only if the server raises the symptom for that very request, and exchanges nothing else
// until then. Its state so changes only at its timers, and controls have the proxy give up between every two of those.

// An overdue guess is one about such a timeout.
type overdue struct {
	simkernel.Guess
	times []int64 // at which the controls give up
}

// findOverdue returns the guess that controls can settle, given the rerun's first symptom. It may return nil.
func (e *experiment) findOverdue(first symptom) *overdue {
	const mostTimes = 8
	server, raised := first.Segment.Process.ID, first.Record.Time
	i := slices.IndexFunc(e.report.Guesses, func(g simkernel.Guess) bool { return g.Overdue.From != 0 && g.Overdue.Server == server })
	if i < 0 || len(e.change.Builds) > 0 || e.report.Guesses[i].Overdue.From > raised {
		return nil
	}
	from := e.report.Guesses[i].Overdue.From
	underWay := slices.DeleteFunc(slices.Clone(e.is.calls), func(c *call) bool {
		return c.request.process.ID != server || c.began > raised || c.ended < from
	})
	if len(underWay) != 1 || !underWay[0].serves || underWay[0].began > from || underWay[0].ended < raised {
		return nil
	}
	o, margin := &overdue{e.report.Guesses[i], []int64{from}}, rerun.ModelError.Microseconds()
	for _, s := range e.is.steps[server] {
		switch {
		case s.time < from || s.time > raised:
		case s.kind != timer && s.kind != inspect.Output && s.call != underWay[0]:
			return nil
		case (s.kind == timer || s.kind == inspect.Deliver) && s.time+2*margin < raised:
			o.times = append(o.times, s.time+margin)
		}
	}
	if len(o.times) > mostTimes {
		return nil
	}
	return o
}

func (e *experiment) overdueControls() (all []control) {
	o := e.overdue
	if o == nil {
		return nil
	}
	for _, at := range o.times {
		for _, retries := range []bool{false, true} {
			c := control{change: e.change, shows: true, remedy: o.Remedy, guess: &o.Doubt}
			c.change.Imposed.Overdue, c.change.Imposed.Retries = o.Overdue, retries
			c.change.Imposed.Overdue.From = at
			c.change.Label = fmt.Sprintf("the same change, if %s times out %v later than it first may, and %s",
				o.Peer, microseconds(at-o.Overdue.From).Round(time.Millisecond), map[bool]string{false: "answers 504", true: "tries again"}[retries])
			all = append(all, c)
		}
	}
	return all
}
