package catalog

import (
	"context"
	"slices"
	"time"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
)

const (
	// page is the most time that is judged at once, which bounds the evidence in memory.
	page = 10 * time.Minute
	// usualLag is how far a host or a cluster must lag before it is said to hold the seal back.
	usualLag = 6 * time.Second
)

// Spans divides the last stretch of the recording by its state.
func (c *Catalog) Spans(ctx context.Context, last time.Duration) ([]seal.Span, error) {
	v, err := c.lookFor(ctx, theLast(last))
	if err != nil {
		return nil, err
	}
	defer c.warnOfUnread(v)
	return c.spans(ctx, v, v.now-last.Microseconds(), v.now)
}

func (c *Catalog) warnOfUnread(v *view) {
	for _, err := range v.unread() {
		if c.Warn != nil {
			c.Warn(err)
		}
	}
}

// SpansOf is Spans for some processes alone. Found is false if none of them ran in the time that had to be judged.
func (c *Catalog) SpansOf(ctx context.Context, last time.Duration, only seal.Selection) (spans []seal.Span, found bool, err error) {
	v, err := c.lookFor(ctx, theLast(last))
	if err != nil {
		return nil, false, err
	}
	defer c.warnOfUnread(v)
	if _, err := c.spans(ctx, v, v.now-last.Microseconds(), v.now); err != nil { // which stores what is sealed as a whole
		return nil, false, err
	}
	v.only, v.thorough = only, true
	spans, err = withAllNames(v, func() ([]seal.Span, error) { return c.spans(ctx, v, v.now-last.Microseconds(), v.now) })
	return spans, len(v.selected.Matches) > 0, err
}

// spans divides a time by its state, and stores the seals that it finds. Time that has expired is left out.
func (c *Catalog) spans(ctx context.Context, v *view, from, to int64) ([]seal.Span, error) {
	spans, err := c.evaluateSpans(ctx, v, from, to)
	if err != nil || len(v.only) > 0 { // only the whole fleet's seals are stored
		return spans, err
	}
	return c.storeSeals(ctx, v, spans), nil
}

// evaluateSpans judges whatever part of a time has not been found sealed before, or may have been lost since.
func (c *Catalog) evaluateSpans(ctx context.Context, v *view, from, to int64) ([]seal.Span, error) {
	defer func(tries bool) { v.triesDestroyed = tries }(v.triesDestroyed)
	from, v.triesDestroyed = max(from, v.began), false
	if err := c.recallHosts(ctx, v, from); err != nil {
		return nil, err
	}
	spans, doubted := v.hiddenSpans(from, to), v.allDoubted()
	if len(doubted.Within(from, to)) > 0 {
		c.catchUp(ctx, v)
	}
	known := v.sealed.With(c.sealedByOverviews(ctx, v, from, to)...).Without(doubted)
	for _, s := range known.Within(from, to).Without(v.expired) {
		spans = append(spans, seal.Span{From: s.From, To: s.To})
	}
	judged, rest := c.spansFromElsewhere(ctx, v, known.With(v.expired...).Around(from, to))
	for spans = append(spans, judged...); len(rest) > 0; {
		// One reading of the evidence serves all the stretches that fall within a page.
		from := rest[0].From
		end := c.pageEnd(ctx, v, from, to)
		var near seal.Stretches
		for len(rest) > 0 && rest[0].From <= end {
			near = append(near, seal.Stretch{From: rest[0].From, To: min(rest[0].To, end)})
			if rest[0].From = end + 1; rest[0].To <= end {
				rest = rest[1:]
			}
		}
		verdict, err := c.evaluateStates(ctx, v, from, near[len(near)-1].To)
		if err != nil {
			return nil, err
		}
		fresh := near.Without(doubted)
		for _, s := range fresh {
			spans = append(spans, v.spansOf(verdict, s.From, s.To)...)
		}
		for _, s := range near.Without(fresh) {
			for _, again := range verdict.Spans(s.From, s.To) {
				spans = append(spans, v.reconsider(verdict, again))
			}
		}
	}
	return seal.Join(spans), nil
}

// spansFromElsewhere divides some time by stored plans and on workers, if there is too much of it to judge here. It also returns what is left.
func (c *Catalog) spansFromElsewhere(ctx context.Context, v *view, times seal.Stretches) (spans []seal.Span, rest seal.Stretches) {
	if !c.isCostly(v, times) {
		return nil, times
	}
	if len(v.only) == 0 && len(c.destroyed) == 0 {
		heads, _ := c.standingHeads(ctx, v, seal.Stretch{From: times[0].From, To: times[len(times)-1].To}) // without them, the summaries are read
		for _, h := range heads {
			for _, s := range times.Within(h.From, h.To) {
				spans = append(spans, h.Blocks.Spans(s.From, s.To)...)
			}
			times = times.Without(seal.Stretches{h.Stretch})
		}
	}
	if d := c.workersFor(ctx, v, times); d != nil && len(c.destroyed) == 0 {
		if found, ok := c.deal(ctx, d, spansKind, pageRequest{Only: v.only, Known: v.selected.Matches}, c.pages(v, times)); ok {
			v.selected.add(found.Selected)
			return append(spans, found.Spans...), nil
		}
	}
	return spans, times
}

func (c *Catalog) spansOfPage(ctx context.Context, page pageRequest, _ func()) (found findings, _ error) {
	from, to := page.Times[0].From, page.Times[len(page.Times)-1].To
	v, err := c.lookFor(ctx, between(from, to))
	if err != nil {
		return found, err
	}
	v.only, v.thorough, v.selected.Matches = page.Only, len(page.Only) > 0, page.Known
	spans, err := c.evaluateSpans(ctx, v, from, to)
	for _, s := range spans { // the command may know of other seals, or of other heads
		if err := c.unreached(v, s); err != nil {
			return found, err
		}
		for _, asked := range page.Times.Within(s.From, s.To) {
			s.From, s.To = asked.From, asked.To
			found.Spans = append(found.Spans, s)
		}
	}
	found.Selected = v.selected
	return found, err
}

// pageEnd returns the end of the page that begins at an instant. Time in which no host wrote a summary
// takes no memory, so such a page is doubled until it would hold one.
func (c *Catalog) pageEnd(ctx context.Context, v *view, from, to int64) int64 {
	end := from + c.pageLength(v, page)
	for end < to && c.isEmpty(ctx, v, from+1, 2*end-from) {
		end = 2*end - from
	}
	return end
}

// isEmpty reports whether no cluster that can be read has a summary from one time through another.
func (c *Catalog) isEmpty(ctx context.Context, v *view, from, to int64) bool {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	occupied := make([]bool, len(c.groups))
	c.eachGroup(func(i int, cluster *client.Cluster) {
		occupied[i] = v.copies[i].Needed || v.failures[i] == nil && len(v.manifests[c.clusterOf(i)].Stored) > 0 && lastSummary(ctx, cluster, to) >= from ||
			c.archiveHas(ctx, v, i, from)
	})
	return !slices.Contains(occupied, true)
}
