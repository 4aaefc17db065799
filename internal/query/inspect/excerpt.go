package inspect

import (
	"context"
	"fmt"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/window"
)

// Holding returns a function that tells whether Find would list an event.
func (in *Inspector) Holding(ctx context.Context, q Search) (func(*Event) bool, Coverage, error) {
	type key struct {
		id     format.EventID
		stream uint64 // one write can carry parts of several bodies
	}
	q.tally = new(tally)
	found, err := in.FindIn(ctx, in.Window, q)
	holding := map[key]bool{}
	for i := range found {
		holding[key{found[i].ID, found[i].Record.Stream}] = true
	}
	return func(e *Event) bool { return holding[key{e.ID, e.Record.Stream}] }, q.tally.coverage(), err
}

// FindIn is Find without the links. It replays only an excerpt: a window that has some of this
// one's events, under the same numbers. That may be this window itself.
func (in *Inspector) FindIn(ctx context.Context, excerpt *window.Window, q Search) ([]Message, error) {
	if q.Covered != nil {
		q.tally = new(tally)
		defer func() { *q.Covered = q.tally.coverage() }()
	}
	other, segments := New(excerpt), map[*window.Segment]bool{}
	choose, err := other.chooser(q.Processes, q.From, q.To)
	if err != nil {
		return nil, err
	}
	for _, p := range excerpt.Processes {
		for _, s := range p.Segments {
			if choose(s) {
				segments[s] = true
			}
		}
	}
	found, err := other.newFinder(q, segments, new(seams)).listen(ctx)
	if err != nil {
		return nil, err
	}
	for _, u := range found {
		id := u.segment.Process.Event(u.record.Seq)
		if u.segment, err = in.Locate(id); err != nil {
			return nil, fmt.Errorf("the excerpt is of another window: %w", err)
		}
	}
	return in.unlinked(found)
}
