package catalog

import (
	"context"
	"errors"

	"reprise.dev/reprise/internal/window"
)

// openWindow accepts or refuses a span as Pull does, and writes a window that holds none of its segments.
// It returns the plan that the window stands for, and the window's size.
func (c *Catalog) openWindow(ctx context.Context, r Request) (*window.Manifest, int64, error) {
	m, _, err := c.plan(ctx, r)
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

// PullOpened is Pull, of what a window was opened for. The request gives only the folder, what to fetch, and whom to tell.
func (c *Catalog) PullOpened(ctx context.Context, opened *window.Manifest, r Request) error {
	r.Span, r.Only, r.Part = between(opened.From, opened.To), opened.Only, opened.Held
	r.Partial, r.AcceptAbsent, r.Reads = opened.Opened.Partial, opened.Opened.AcceptAbsent, opened.Opened.Reads && !r.Choice.PlanOnly
	r.opened = opened
	_, _, err := c.Pull(ctx, r)
	return err
}

var errUnfulfilled = errors.New("the recorders do not now have all that it was opened with; `reprise status` shows which cannot be read, and opening it again takes what there is")
