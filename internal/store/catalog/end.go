package catalog

import (
	"cmp"
	"context"
	"time"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/threshold"
)

// endTimeout is for how long after its end a sealed span waits for the logs that follow it, however short the
// request's own wait is. They are usually a second or two away.
const endTimeout = 6 * time.Second

// closeEnd finds the cut at a survey's end, adds the summaries of the logs that close it, and plans the window.
// last is the verdict on its last page. Probes only prove that the cut is closed, so this reads all the summaries up to it.
func (c *Catalog) closeEnd(ctx context.Context, v *view, s *survey, last *seal.Verdict) error {
	held, read := s.withEarlier(), s.To+slack.Microseconds()
	err := c.probe(ctx, v, last, v.probesAfter(read), func() []hostid.ID {
		s.end = last.End(s.To, held)
		return s.end.Awaited
	})
	v.probes = nil
	if c.frugal && s.end.Through != clockbounds.Never && c.summariesIn(v, s.end.Through-read) > cmp.Or(c.mostToClose, threshold.Of.MostToClose) {
		s.onlyOverview = true
	}
	// A summary may hold events from a little before its promise began, and the exchange that ends a silence follows it.
	for err == nil && !s.onlyOverview && s.end.Through != clockbounds.Never && s.end.Through+slack.Microseconds()/2 > read {
		var clocks []*format.Summary
		for end := min(read+pullPage.Microseconds(), s.end.Through+slack.Microseconds()); err == nil && read < end; {
			next := seal.Stretch{From: read + 1, To: min(read+c.sampleLength(v), end)}
			err = c.listAside(ctx, v, nil, next, func(later []*format.Summary) {
				later = last.Vouched(later)
				s.digest.Add(later)
				s.noteChunks(later, c.elsewhere)
				clocks = appendClocks(clocks, later)
			})
			read = next.To
		}
		last.CloseWith(clocks)
		s.end = last.End(s.To, held)
	}
	if err != nil {
		return err
	}
	later := last.Blocks(s.To+1, clockbounds.Never) // so that the verdict's graph is freed before planning makes its own
	s.planned = s.plan(s.closure)
	end := s.planned.End()
	s.endOpen = len(s.planned.Clocks.Unclosed) > 0 || end.Assumed && later.Span(s.To+1, end.Through).State == seal.Open
	return nil
}
