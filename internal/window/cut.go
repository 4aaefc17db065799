package window

import (
	"context"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
)

// unsettled reports whether a part must be read to know what the window has of it. Summaries tell
// only when a run began and ended, and the cut may fall in between.
func (m *Manifest) unsettled(s *Segment, i int) bool {
	if i == 0 && s.From > m.To || i > 0 && s.Logs[i-1].To > m.To {
		return false
	}
	return s.Logs[i].rough || s.Logs[i].To > m.To
}

// cut ends each process at its last event at or before To.
func (m *Manifest) cut(chunk func(format.Hash) ([]byte, error)) error {
	logs := &cache{chunk: chunk}
	err := parallel.Each(context.Background(), m.Processes, func(p *Process) error {
		for _, s := range p.Segments {
			if err := m.cutSegment(s, logs); err != nil {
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

// cutSegment shortens s to its events at or before To, which may be none.
func (m *Manifest) cutSegment(s *Segment, logs *cache) error {
	if s.To <= m.To && !slices.ContainsFunc(s.Logs, func(p Part) bool { return p.rough }) {
		return nil
	}
	var kept []Part
	for i, part := range s.Logs {
		if m.unsettled(s, i) {
			c := Cursor{logs: logs, segment: s, parts: s.Logs[i : i+1], next: s.Begins(s, i)}
			for part = (Part{Chunk: part.Chunk, raises: part.raises, links: part.links}); c.Next() && c.Record.Time <= m.To; {
				part.Add(&c.Record)
			}
			if c.err != nil {
				return c.err
			}
		}
		if part.To != 0 && part.To <= m.To {
			kept = append(kept, part)
		}
	}
	if s.Logs = kept; len(kept) > 0 && s.To > m.To {
		s.Last, s.To = kept[len(kept)-1].Last, kept[len(kept)-1].To
	}
	return nil
}
