package window

import (
	"context"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
)

// unsettled reports whether a part must be read to know what the window has of it. Summaries tell
// only when a run began and ended, and the cut may fall in between.
func (s *Segment) unsettled(i int, cut int64) bool {
	if i == 0 && s.From > cut || i > 0 && s.Logs[i-1].To > cut {
		return false
	}
	return s.Logs[i].rough || s.Logs[i].To > cut
}

// eachUnsettled returns a function that calls f for the logs that cutAt reads.
func (m *Manifest) eachUnsettled(end func(*Segment) int64) func(f func(*format.Hash, use)) {
	return func(f func(*format.Hash, use)) {
		for _, s := range m.segments() {
			for i := range s.Logs {
				if end(s) != 0 && s.unsettled(i, end(s)) {
					f(&s.Logs[i].Chunk, forLog)
				}
			}
		}
	}
}

// trim ends each segment at its limit. That goes by the stamps as recorded, as the seal does, and so comes before order.
func (w *Writer) trim(ctx context.Context, m *Manifest, source Source) error {
	err := w.cutAt(ctx, m, source, func(s *Segment) int64 { return s.limit })
	if m.earlier != nil && err == nil {
		return w.trim(ctx, m.earlier, source)
	}
	return err
}

// cutAt is that of a manifest whose logs may not have been fetched.
func (w *Writer) cutAt(ctx context.Context, m *Manifest, source Source, end func(*Segment) int64) error {
	if w.cutter != nil {
		return m.cutApart(ctx, w.cutter, end)
	}
	if err := w.fetchNew(ctx, source, m.eachUnsettled(end)); err != nil {
		return err
	}
	return m.cutAt(w.fetched, end)
}

// cut ends each process at its last event at or before To.
func (m *Manifest) cut(chunk func(format.Hash) ([]byte, error)) error {
	return m.cutAt(chunk, func(*Segment) int64 { return m.To })
}

// cutAt ends each segment at a time of its own, or leaves it as it is if that is 0.
func (m *Manifest) cutAt(chunk func(format.Hash) ([]byte, error), end func(*Segment) int64) error {
	logs := &cache{chunk: chunk}
	return m.cutWith(end, func(s *Segment, i int, to int64) (CutPart, error) { return s.readUpTo(i, to, logs) })
}

// A partReader reads one of a segment's parts up to a time.
type partReader func(s *Segment, i int, to int64) (CutPart, error)

func (s *Segment) readUpTo(i int, to int64, logs *cache) (CutPart, error) {
	var read Part
	c := Cursor{logs: logs, segment: s, parts: s.Logs[i : i+1], next: s.Begins(s, i)}
	for c.Next() && c.Record.Time <= to {
		read.Add(&c.Record)
	}
	return CutPart{read.Last, read.To, read.Tally, read.Heard}, c.err
}

func (m *Manifest) cutWith(end func(*Segment) int64, read partReader) error {
	err := parallel.Each(context.Background(), m.Processes, func(p *Process) error {
		for _, s := range p.Segments {
			if err := s.cut(end(s), read); err != nil {
				return err
			}
		}
		p.Segments = slices.DeleteFunc(p.Segments, func(s *Segment) bool { return len(s.Logs) == 0 || s.Last < s.Checkpoint })
		return nil
	})
	m.Processes = slices.DeleteFunc(m.Processes, func(p *Process) bool { return len(p.Segments) == 0 })
	m.link()
	return err
}

// cut shortens s to its events at or before a time, which may be none.
func (s *Segment) cut(to int64, read partReader) error {
	if to == 0 || s.To <= to && !slices.ContainsFunc(s.Logs, func(p Part) bool { return p.rough }) {
		return nil
	}
	var kept []Part
	for i, part := range s.Logs {
		if s.unsettled(i, to) {
			cut, err := read(s, i, to)
			if err != nil {
				return err
			}
			part.Last, part.To, part.Tally, part.Heard, part.rough = cut.Last, cut.To, cut.Tally, cut.Heard, false
			part.inputs = part.inputs.from(part.Heard)
		}
		if part.To != 0 && part.To <= to {
			kept = append(kept, part)
		}
	}
	if s.Logs = kept; len(kept) > 0 && s.To > to {
		s.Last, s.To = kept[len(kept)-1].Last, kept[len(kept)-1].To
	}
	return nil
}
