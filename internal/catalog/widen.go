package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"reprise.dev/reprise/internal/window"
)

// A Widening is wider and wider windows around one time, each pulled in the place of the last.
// Trouble is often next to a hole, so one that cannot have a whole epoch has the part that is sealed.
type Widening struct {
	Request // but for its Span
	Around  int64

	now        int64 // at the first pull, or a search for what is not there would chase the present
	start, end *edge
	back       int // 1 if nothing ran in the first epoch, so that the one before goes with it
}

// An edge is where the sealed time around a Widening was found to stop.
type edge struct {
	at     int64
	epochs int   // how many were wanted on that side
	why    error // there are no more
}

// Widen pulls the epoch that Around is in, with so many earlier and later ones. It returns which
// of the window's segments are of those epochs.
func (c *Catalog) Widen(ctx context.Context, w *Widening, earlier, later int) (holds func(*window.Segment) bool, err error) {
	return c.widen(w, earlier, later, func(r Request) (*window.Manifest, error) {
		r.needsProcess = true
		m, _, err := c.Pull(ctx, r)
		return m, err
	})
}

func (c *Catalog) widen(w *Widening, earlier, later int, pull func(Request) (*window.Manifest, error)) (func(*window.Segment) bool, error) {
	switch earlier += w.back; {
	case w.start != nil && earlier > w.start.epochs:
		return nil, w.start.why
	case w.end != nil && later > w.end.epochs:
		return nil, w.end.why
	}
	var last int64
	w.Span = func(now int64) (from, to int64) {
		w.now = cmp.Or(w.now, now)
		if from, to, last = c.epochs(min(w.Around, w.now), earlier, later); w.start != nil {
			from = w.start.at
		}
		if w.end != nil {
			to = w.end.at
		}
		return from, min(to, w.now)
	}
	m, err := pull(w.Request)
	for err != nil && w.retreat(err, earlier, later) {
		m, err = pull(w.Request)
	}
	if errors.Is(err, errIdle) && earlier == 0 && w.start == nil {
		w.back = 1
		return c.widen(w, 0, later, pull)
	} else if err != nil {
		return nil, err
	}
	// The window has the start of the next epoch, and all of the one before if any process was late.
	// At an edge, no later step would come to those.
	first := int64(0)
	for _, e := range m.Epochs() {
		if e.Number <= last-int64(earlier+later) { // or less, where a lost image has joined two
			first = e.Number
		}
	}
	start, end := w.start, w.end
	return func(s *window.Segment) bool {
		return (start != nil || first <= s.Epoch) && (end != nil || s.Epoch <= last)
	}, nil
}

// retreat draws in one end of a span that was refused, and reports whether it could. The start goes
// first, since a hole is refused at once, and the end may only need waiting for.
func (w *Widening) retreat(err error, earlier, later int) bool {
	r, refused := errors.AsType[*Refusal](err)
	if !refused {
		return false
	}
	around := min(w.Around, w.now)
	for _, s := range slices.Backward(r.Nearest) {
		switch {
		case s.From > around:
			continue
		case s.From > r.From:
			w.start = &edge{s.From, earlier, err}
		case around <= s.To && s.To < r.To:
			w.end = &edge{s.To, later, err}
		default:
			return false
		}
		return true
	}
	return false
}

// epochs returns the span to pull for the epoch that a time is in, with so many earlier and later
// ones, and the number of the last. It runs from just after one round of checkpoints to just after
// another, so it needs next to no run-up, and holds the checkpoints against which its own are verified.
func (c *Catalog) epochs(t int64, earlier, later int) (from, to, last int64) {
	length := c.settings.CheckpointEvery.Microseconds()
	const late = 250 * time.Millisecond
	taken := (c.settings.Stagger()*3/2 + late).Microseconds()
	nearest := (t - taken) / length
	last = nearest + int64(later)
	return (nearest-int64(earlier))*length + taken, (last+1)*length + taken, last
}
