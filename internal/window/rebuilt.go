package window

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// A segment that lacks frames can have them REBUILT from what its senders wrote in replays of their own. Only a sender that cannot run
// alone must then be in the same window, so a rebuilt frame may leave out the reads from such a sender.
//
// Invariant: each unkept read of a segment that a Supply covers is in a frame, or its sender is among the segments that came with the Supply.

// A Read is the payload of one event.
type Read struct {
	Seq     uint64
	Payload []byte
}

// A Cover says which of a segment's reads a Supply provides for.
type Cover int

// The covers.
const (
	CoversNothing     Cover = iota
	CoversNeverCached       // those for which its host cached no frame
	CoversAll
	// CoversAlone is CoversAll with no sender left to run. So the segment's host need not be asked, which takes seconds if it is lost.
	CoversAlone
)

// A Supply is what some segments have in place of their hosts' frames.
type Supply struct {
	Covers map[SegmentID]Cover
	Reads  map[SegmentID][]Read // each in order
}

// A Rebuild returns the Supply of some segments of a plan, each with the cover that it needs, and all the segments that must run with them.
type Rebuild func(ctx context.Context, lacking map[SegmentID]Cover) (Supply, []SegmentID, error)

// Take adds to the Supply that an excerpt is to be written with.
func (m *Manifest) Take(u Supply) { m.supply.Add(u) }

// CoverOf returns what that provides of a segment.
func (m *Manifest) CoverOf(id SegmentID) Cover { return m.supply.Covers[id] }

// Add takes in another Supply.
func (u *Supply) Add(more Supply) {
	if u.Covers == nil {
		u.Covers, u.Reads = map[SegmentID]Cover{}, map[SegmentID][]Read{}
	}
	maps.Copy(u.Covers, more.Covers)
	maps.Copy(u.Reads, more.Reads)
}

// lacks returns the cover that a planned segment needs, with the frames that its parts have so far.
func (s *Segment) lacks() (c Cover) {
	for i := range s.Logs {
		if p := &s.Logs[i]; p.wasNeverCached() {
			c = CoversNeverCached
		} else if p.Frame.IsZero() && p.needsSenders() {
			return CoversAll
		}
	}
	return c
}

// uncovered returns those of some segments that need more than the Supply has.
func (u *Supply) uncovered(segments []*Segment) map[SegmentID]Cover {
	lacking := map[SegmentID]Cover{}
	for _, s := range segments {
		if c := s.lacks(); c > u.Covers[s.ID()] {
			lacking[s.ID()] = c
		}
	}
	return lacking
}

// addRebuilt gives a frame to each part of some segments that has none, and has reads in a Supply.
func (w *Writer) addRebuilt(segments []*Segment, u Supply) error {
	for _, s := range segments {
		reads := u.Reads[s.ID()]
		for i := 0; i < len(s.Logs) && len(reads) > 0; i++ {
			part := &s.Logs[i]
			n, _ := slices.BinarySearchFunc(reads, part.Last+1, func(r Read, seq uint64) int { return cmp.Compare(r.Seq, seq) })
			own := reads[:n]
			if reads = reads[n:]; n == 0 || !part.Frame.IsZero() {
				continue
			}
			frame := format.Frame{Process: s.Process.ID, First: s.Begins(s, i), Last: part.Last}
			for _, r := range own {
				frame.AddRead(abi.Record{Kind: abi.Read, Seq: r.Seq, Result: int64(len(r.Payload))}, r.Payload)
			}
			chunk := frame.Encode()
			part.Frame = format.Sum(chunk)
			if err := w.packs.PutFetched([]format.Hash{part.Frame}, [][]byte{chunk}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c Cover) has(p *Part) bool {
	return c == CoversAll && p.needsSenders() && p.Frame.IsZero() || c == CoversNeverCached && p.wasNeverCached()
}

// An EventRange is the events of one process from First through Last.
type EventRange struct{ First, Last uint64 }

// Covered returns the events of a planned segment whose unkept reads a cover provides for, in order.
func (s *Segment) Covered(c Cover) (ranges []EventRange) {
	for i := range s.Logs {
		if c.has(&s.Logs[i]) {
			ranges = append(ranges, EventRange{s.Begins(s, i), s.Logs[i].Last})
		}
	}
	return ranges
}

// OuterFrames returns the first and the last frame that a planned segment needs from its host, as a FrameSource takes them.
// A cache loses its oldest frames first, so one that has both nearly always has the rest.
func (s *Segment) OuterFrames() (runs []format.Run) {
	for i := range s.Logs {
		if p := &s.Logs[i]; p.needsSenders() && !p.wasNeverCached() {
			runs = append(runs[:min(len(runs), 1)], format.Run{First: p.inputs.first, Frame: p.inputs.frame})
		}
	}
	return runs
}

// Senders returns a function that lists the segments of a plan which wrote the payloads that a cover of one provides for.
func (m *Manifest) Senders() func(*Segment, Cover) []*Segment {
	bySender := map[format.ProcessID][]*Segment{}
	for _, p := range m.Processes {
		bySender[p.ID] = p.Segments
	}
	return func(reader *Segment, c Cover) []*Segment {
		senders := map[*Segment]bool{}
		for i := range reader.Logs {
			if !c.has(&reader.Logs[i]) {
				continue
			}
			for _, need := range reader.Logs[i].inputs.writes {
				for _, s := range bySender[need.sender] {
					if s.First <= need.last && need.first <= s.Last {
						senders[s] = true
					}
				}
			}
		}
		return slices.SortedFunc(maps.Keys(senders), compareSegments)
	}
}
