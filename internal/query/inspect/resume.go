package inspect

import (
	"bytes"
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// Segments are replayed in any order, so each begins with sessions that know nothing of the requests under way.
// It therefore holds the first bytes of each connection that it inherits. Once the segment before it has been replayed
// too, the session that ended there decodes those bytes again.

// A wireStart is the first passages of a connection in a segment.
type wireStart struct {
	passages []heldPassage
	bytes    int
	growing  bool // they are all that it has had
	doubted  bool // the session has lacked something, or requests overlap, so that it may pair them wrongly
	asked    *protocols.Operation
	// outlines has the rest of the segment's passages with Redis, if the connection was inherited.
	outlines  []heldOutline
	inherited bool
}

type heldOutline struct {
	protocols.Outline
	seq, stream uint64
	isRead      bool
}

type heldPassage struct {
	record     abi.Record
	assumed    bool // see Wires.assumeRead
	overlaps   bool // see protocols.Session
	plain      []byte
	operations []*protocols.Operation // as first decoded
}

// These bound what is held. Beyond them, whatever the segment's own session cannot decode is reported as such.
const (
	heldOfAnyWire     = 4 << 10
	heldOfDoubtedWire = 1 << 20
	heldOfSegment     = 16 << 20 // but for heldOfAnyWire
	heldOverhead      = 256      // for each passage
)

func (w *Wires) hold(c *Wire, r *abi.Record, p *Passage) {
	s := &c.start
	if s.growing {
		w.holdBytes(c, r, p)
	}
	if s.growing || !s.inherited || p.Protocol != protocols.Redis {
		return
	}
	held := heldOutline{p.OutlineOfRead(), r.Seq, r.Stream, r.Kind == abi.Read}
	if !held.isRead {
		held.Outline = p.OutlineOfWrite()
	}
	s.outlines = append(s.outlines, held)
}

func (w *Wires) holdBytes(c *Wire, r *abi.Record, p *Passage) {
	s := &c.start
	s.doubted = s.doubted || !p.early && !p.Whole || p.NeedsEarlier
	if n := len(p.Operations); n > 0 && r.Kind == abi.Write {
		s.doubted = s.doubted || s.asked != nil && !s.asked.Answered
		s.asked = p.Operations[n-1]
	}
	wanted := p.early || p.Protocol != "" && s.doubted && s.bytes < heldOfDoubtedWire
	if s.growing = s.bytes < heldOfAnyWire || wanted && w.heldBytes < heldOfSegment; !s.growing {
		return
	}
	s.bytes, w.heldBytes = s.bytes+len(p.Plain)+heldOverhead, w.heldBytes+len(p.Plain)+heldOverhead
	if n := len(s.passages); n == 0 || s.passages[n-1].record.Seq != r.Seq || s.passages[n-1].record.Kind != r.Kind {
		s.passages = append(s.passages, heldPassage{record: *r, assumed: r.Kind == abi.Read && c.readAssumed, overlaps: p.overlaps})
		if s.passages[n].record.Data = nil; r.Kind != abi.Read {
			s.passages[n].record.Data = bytes.Clone(r.Data)
		}
	}
	last := &s.passages[len(s.passages)-1]
	last.plain, last.operations = append(last.plain, p.Plain...), append(last.operations, p.Operations...)
}

// wireSeams carries sessions from each segment into the next. Its zero value is ready to use.
type wireSeams struct {
	ends    map[causal.ID]*Wires // by the segment's last event
	waiting []wiredSegment       // for the segments before them
}

type wiredSegment struct {
	*window.Segment
	wires *Wires
}

// newWires is Inspector.NewWires, for a segment that is to be replayed before the next join.
func (s *wireSeams) newWires(in *Inspector, segment *window.Segment) *Wires {
	w := in.NewWires(segment)
	w.inherited = map[int32]*Wire{}
	s.waiting = append(s.waiting, wiredSegment{segment, w})
	return w
}

// skip notes a segment that has no traffic with a store.
func (s *wireSeams) skip(segment *window.Segment) {
	s.waiting = append(s.waiting, wiredSegment{Segment: segment})
}

// join passes on each event that can now be decoded better than its own segment's replay did.
func (s *wireSeams) join(each func(*window.Segment, *heldPassage, protocols.Decoded)) {
	if s.ends == nil {
		s.ends = map[causal.ID]*Wires{}
	}
	slices.SortStableFunc(s.waiting, func(a, b wiredSegment) int { return cmp.Compare(a.First, b.First) })
	s.waiting = slices.DeleteFunc(s.waiting, func(w wiredSegment) bool {
		seam := causal.ID{Process: uint64(w.Process.ID), Seq: w.First - 1}
		before := s.ends[seam]
		s.ends[causal.ID{Process: seam.Process, Seq: w.Last}] = cmp.Or(w.wires, before)
		delete(s.ends, seam) // its sessions move on
		if w.wires == nil {
			return true
		}
		revise := func(h *heldPassage, d protocols.Decoded) { each(w.Segment, h, d) }
		for fd, c := range w.wires.inherited {
			if before != nil && before.open[fd] != nil && before.open[fd].session.Follows() {
				c.resume(before.open[fd].session, revise)
			} else {
				c.reassignAnswers(revise)
			}
			if before != nil {
				c.start = wireStart{}
			}
		}
		return before != nil
	})
}

// resume decodes the connection's start again, in the session that led up to it.
func (c *Wire) resume(earlier *protocols.Session, each func(*heldPassage, protocols.Decoded)) {
	earlier.RecallFrom(c.session)
	wasInFlight := earlier.InFlight()
	for i := range c.start.passages {
		h := &c.start.passages[i]
		if h.record.Kind == abi.Write { // the mark of the first may have come before the checkpoint
			earlier.Overlaps = earlier.Overlaps || h.overlaps
		}
		each(h, feed(earlier, &h.record, h.plain))
	}
	earlier.Overlaps = earlier.Overlaps || c.session.Overlaps
	if c.start.growing {
		c.session = earlier
	}
	if c.start.growing || !wasInFlight {
		return
	}
	var answered []*protocols.Operation
	for i, o := range c.start.outlines {
		answered = append(answered, earlier.Skim(o.seq, o.Outline)...)
		isLastOfRead := i+1 == len(c.start.outlines) || c.start.outlines[i+1].seq != o.seq // TLS may show one read in several passages
		if o.isRead && isLastOfRead && len(answered) > 0 {
			each(&heldPassage{record: abi.Record{Kind: abi.Read, Seq: o.seq, Stream: o.stream}}, protocols.Decoded{Operations: answered})
			answered = nil
		}
	}
	c.session.AwaitAlso(earlier)
}

// reassignAnswers gives reads the operations that they proved to answer. Those differ
// where a session with Redis has since found that commands were under way when it began.
func (c *Wire) reassignAnswers(each func(*heldPassage, protocols.Decoded)) {
	if c.session.Protocol() != protocols.Redis {
		return
	}
	answered, seen := map[uint64][]*protocols.Operation{}, map[*protocols.Operation]bool{}
	for _, h := range c.start.passages {
		for _, o := range h.operations {
			if !seen[o] {
				for _, read := range o.Reads {
					answered[read] = append(answered[read], o)
				}
			}
			seen[o] = true
		}
	}
	for i := range c.start.passages {
		if h := &c.start.passages[i]; h.record.Kind == abi.Read && !slices.Equal(h.operations, answered[h.record.Seq]) {
			each(h, protocols.Decoded{Operations: answered[h.record.Seq]})
		}
	}
}
