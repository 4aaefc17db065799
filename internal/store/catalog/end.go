package catalog

import (
	"context"
	"time"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/seal"
)

// While a host reaches no recorder, or two clusters are cut off from each other, no exchange relates their clocks.
// The cuts of that time are closed by the exchanges that follow it, perhaps hours later. Any later exchange proves
// that a cut is closed, so the seal only probes for one. A pull also needs the logs up to it, and reads them all.

const (
	// probeLength is how much time's summaries one probe reads at most. The first are shorter, as most silences are.
	probeLength = 30 * time.Second
	// denseProbes is for how long after the judged time the probes leave nothing out. Each then goes twice as far.
	denseProbes = 2 * time.Minute
	// endTimeout is for how long after its end a sealed span waits for the logs that follow it, however short the
	// request's own wait is. They are usually a second or two away.
	endTimeout = 6 * time.Second
)

// probe gives a verdict samples of the summaries after an instant, for as long as it awaits a host that has stored any.
func (c *Catalog) probe(ctx context.Context, v *view, verdict *seal.Verdict, after int64, awaited func() []hostid.ID) error {
	probed := seal.Stretches{{From: 0, To: after}}
	for {
		// A host that is lost may have made its only exchanges just before that. So each awaited host's last summaries are
		// read, even if it was not yet awaited when a probe passed over them.
		last, found := v.firstLastStored(awaited(), probed)
		if !found {
			return nil
		}
		read := probed[len(probed)-1].To
		length := min(max(read-after, slack.Microseconds()), probeLength.Microseconds())
		from := last + slack.Microseconds() - length
		if last > read {
			from = max(read, min(read+max(0, read-after-denseProbes.Microseconds()), from))
		}
		probed = probed.With(seal.Stretch{From: from + 1, To: from + length})
		if err := c.listAside(ctx, v, from+1, from+length, func(later []*format.Summary) { verdict.CloseWith(later) }); err != nil {
			return err
		}
	}
}

// firstLastStored returns the earliest time outside some stretches at which the stored summaries of one of some hosts end.
func (v *view) firstLastStored(hosts []hostid.ID, outside seal.Stretches) (last int64, found bool) {
	for _, m := range v.manifests {
		for _, host := range hosts {
			stored := m.Stored[host.Name]
			if host.Cluster == m.Cluster && len(outside.Within(stored, stored)) == 0 && (!found || stored < last) {
				last, found = stored, true
			}
		}
	}
	return last, found
}

// listAside calls use with every host's summaries of some time. It then puts back the last listing, for the next to repeat.
func (c *Catalog) listAside(ctx context.Context, v *view, from, to int64, use func([]*format.Summary)) error {
	parsed, listed, elsewhere, ahead := c.parsed, c.listed, c.elsewhere, c.lookAhead
	defer func() { c.parsed, c.listed, c.elsewhere, c.lookAhead = parsed, listed, elsewhere, ahead }()
	c.lookAhead = nil
	summaries, err := c.summaries(ctx, v, from, to)
	if err == nil {
		use(summaries)
	}
	return err
}

// closeEnd finds the cut at a survey's end, adds the summaries of the logs that close it, and plans the window.
// last is the verdict on its last page.
func (c *Catalog) closeEnd(ctx context.Context, v *view, s *survey, last *seal.Verdict) error {
	held, read := s.withEarlier(), s.To+slack.Microseconds()
	err := c.probe(ctx, v, last, read, func() []hostid.ID {
		s.end = last.End(s.To, held)
		return s.end.Awaited
	})
	// A summary may hold events from a little before its promise began, and the exchange that ends a silence follows it.
	for err == nil && s.end.Through != clockbounds.Never && s.end.Through+slack.Microseconds()/2 > read {
		from := read + 1
		read = min(read+pullPage.Microseconds(), s.end.Through+slack.Microseconds())
		err = c.listAside(ctx, v, from, read, func(later []*format.Summary) { s.add(last.CloseWith(later), c.elsewhere) })
		s.end = last.End(s.To, held)
	}
	if err != nil {
		return err
	}
	s.planned = s.plan(s.closure)
	end := s.planned.End()
	s.endOpen = len(s.planned.Clocks.Unclosed) > 0 || end.Assumed && last.Span(s.To+1, end.Through).State == seal.Open
	return nil
}
