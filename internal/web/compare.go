package web

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/diff"
	"reprise.dev/reprise/internal/rerun"
)

// A comparison is a rerun's differences from what it is a rerun of.
type comparison struct {
	*diff.Report
	// Late is those of the messages that are gone which the delay may only have put off past the rerun's end. TooSoon says so.
	Late    []format.EventID `json:"late,omitempty"`
	TooSoon string           `json:"too_soon,omitempty"`
}

func newComparison(r *diff.Report, delay time.Duration) comparison {
	c := comparison{Report: r}
	for _, m := range slices.Concat(r.Output.Gone, r.Replies.Gone) {
		if m.Time.Add(delay + rerun.ModelError).After(r.To) {
			c.Late = append(c.Late, m.ID)
			c.TooSoon = fmt.Sprintf("The window ends too soon: if the delay only makes these %v late, they come after the rerun stops", delay)
		}
	}
	return c
}

func (s *Server) diff(ctx context.Context, m *meter, r ref) (none comparison, err error) {
	if len(r.Delays) == 0 {
		return none, errors.New("this window is not a rerun; choose a message, and delay it")
	}
	last := len(r.Delays) - 1
	_, delay, err := rerun.ParseDelay(r.Delays[last])
	if err != nil {
		return none, err
	}
	was, err := s.resolve(ctx, m, ref{r.Window, r.Delays[:last]})
	if err != nil {
		return none, err
	}
	is, err := s.resolve(ctx, m, r)
	if err != nil {
		return none, err
	}
	return once(ctx, &s.jobs, m, is.key("diff"), func(ctx context.Context, m *meter) (comparison, error) {
		report, err := diff.Compare(ctx, was.Inspector, is.Inspector, false, m.of("Replaying both runs, to compare what they said"))
		if err == nil {
			err = report.Control(ctx, was.Inspector, is.Inspector)
		}
		if err != nil {
			return comparison{}, err
		}
		return newComparison(report, delay), nil
	})
}
