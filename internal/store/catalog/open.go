package catalog

import (
	"context"
	"errors"
	"slices"
	"time"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/window"
)

// openWindow accepts or refuses a span as Pull does, and writes a window that holds none of its segments.
// It returns the plan that the window stands for, and the window's size.
func (c *Catalog) openWindow(ctx context.Context, r Request) (*window.Manifest, int64, error) {
	m, err := c.overviewOf(ctx, r)
	if err != nil {
		return nil, 0, err
	}
	opened := m.AsOpened(window.Opened{Partial: r.Partial, AcceptAbsent: r.AcceptAbsent, Reads: r.Reads})
	if err := c.mayReplace(ctx, r.Dir, opened); err != nil {
		return nil, 0, err
	}
	size, err := window.WriteOpened(r.Dir, opened)
	return m, size, err
}

// overviewOf is plan, for a caller that needs no segments. It reads the summaries only of time that has no stored plan.
func (c *Catalog) overviewOf(ctx context.Context, r Request) (*window.Manifest, error) {
	deadline := time.Now().Add(r.Wait)
	if len(r.Only) > 0 || !c.storesPlans() {
		m, _, err := c.plan(ctx, r)
		return m, err
	}
	if v, err := c.look(ctx); err == nil {
		from, to := r.Span(v.now)
		r.Span = between(from, to)
		if m := c.joinStored(ctx, v, r, seal.Stretch{From: v.start(from, to), To: to}); m != nil {
			m.Held = r.Part
			return m, nil
		}
		if time.Since(v.taken) < usualLag/2 {
			r.view = v
		}
	}
	r.Wait = max(time.Until(deadline), 0)
	m, _, err := c.plan(ctx, r)
	return m, err
}

// joinStored returns nil unless some of a span has stored plans, and the request accepts all of it. Whoever then judges
// the whole span can say why not.
func (c *Catalog) joinStored(ctx context.Context, v *view, r Request, span seal.Stretch) *window.Manifest {
	if !v.isPlain(span) {
		return nil
	}
	var all []overview
	var stored seal.Stretches
	for _, h := range c.standingHeads(ctx, v, span) {
		if !r.acceptsBlocks(h.Blocks, span) {
			return nil
		}
		all, stored = append(all, h.overview), stored.With(h.Stretch)
	}
	if len(all) == 0 {
		return nil
	}
	// The latest goes first, so that the request's Wait is spent on the time that may need it.
	for _, rest := range slices.Backward(stored.Around(span.From, span.To)) {
		r.Span, r.followsCheckpoints = between(rest.From, rest.To), rest.From > span.From
		_, s, err := c.await(ctx, r)
		if err != nil || s.planned.Whole() != nil || s.planned.Ended() != nil {
			return nil
		}
		all, r.Wait = append(all, s.overview()), 0
	}
	return joinOverviews(all, span)
}

// PullOpened is Pull, of what a window was opened for. The request gives only the folder, what to fetch, and whom to tell.
func (c *Catalog) PullOpened(ctx context.Context, opened *window.Manifest, r Request) error {
	r.Span, r.Only, r.Part = between(opened.From, opened.To), opened.Only, opened.Held
	r.Partial, r.AcceptAbsent, r.Reads = opened.Opened.Partial, opened.Opened.AcceptAbsent, opened.Opened.Reads && !r.Choice.PlanOnly
	r.opened = opened
	_, _, err := c.Pull(ctx, r)
	return err
}

var errUnfulfilled = errors.New("the recorders do not now have all that it was opened with; `reprise status` shows which cannot be read, and opening it again takes what there is")
