package window

import (
	"cmp"
	"context"
	"slices"

	"reprise.dev/reprise/internal/format"
)

// A history has its segments replayed while its window is still being ordered, so their excerpts come from a plan that is not cut.
// The task cuts them by the stamps as recorded. Ordering only raises stamps, so each has all the events that the window will have of it.

// WriteUncutExcerpt is WriteExcerpt for an excerpt of a plan that has not been cut.
func WriteUncutExcerpt(ctx context.Context, dir string, m *Manifest, source Source, frames FrameSource) (_ *Window, uncachedSegments []SegmentID, _ error) {
	return writeExcerpt(ctx, dir, m, source, frames, func(w *Writer) error {
		if err := w.trim(ctx, m, source); err != nil {
			return err
		}
		return m.cut(w.fetched)
	})
}

// UncutIdentity is Identity for a segment of a plan that has not been cut. It also covers where the segment will be.
func (m *Manifest) UncutIdentity(s *Segment) format.Hash {
	var e encoder
	e.hash(s.Identity())
	e.ints(s.limit, min(s.To, m.To))
	return format.Sum(e)
}

// CutOf returns the time after which the task of an uncut excerpt has none of a segment's events.
func (m *Manifest) CutOf(s *Segment) int64 { return min(cmp.Or(s.limit, m.To), m.To) }

// Clone returns a copy of a plan that can be written as a window, which changes it.
func (m *Manifest) Clone() *Manifest {
	c := *m
	c.Missing, c.Holes, c.Processes = slices.Clone(m.Missing), slices.Clone(m.Holes), make([]*Process, len(m.Processes))
	for i, p := range m.Processes {
		q := *p
		q.Executable, q.ahead, q.Segments = slices.Clone(p.Executable), slices.Clone(p.ahead), make([]*Segment, len(p.Segments))
		for j, s := range p.Segments {
			t := *s
			t.Image, t.Logs = slices.Clone(s.Image), slices.Clone(s.Logs)
			q.Segments[j] = &t
		}
		c.Processes[i] = &q
	}
	c.link()
	return &c
}

// SharedPlan is WholePlan for a caller that will not change it. A large fleet's takes a second to read, and is read once.
func (w *Window) SharedPlan() (*Manifest, error) {
	w.planning.Lock()
	defer w.planning.Unlock()
	var err error
	if w.plan == nil {
		w.plan, err = w.readPlan()
	}
	return w.plan, err
}

// WholePlan returns the manifest that a lazy window was chosen from, ready for Choose and Write.
func (w *Window) WholePlan() (*Manifest, error) {
	w.planning.Lock()
	shared := w.plan
	w.planning.Unlock()
	if shared != nil {
		return shared.Clone(), nil
	}
	return w.readPlan()
}
