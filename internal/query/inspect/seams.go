package inspect

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/query/decode"
	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// Text may lie across several reads or writes of a stream, or parts of a body, and a checkpoint may come
// between them. It is found at the event that completes it.

// A channel is one stream of bytes in a process: a body, or one direction of a descriptor.
type channel struct {
	kind abi.Kind
	fd   int32
	id   uint64 // the body's head, or the connection
}

// channel reports false of a datagram.
func (u *eventContent) channel() (channel, bool) {
	r := &u.record
	if u.head != 0 {
		return channel{id: u.head}, true
	}
	return channel{r.Kind, r.FD, r.Conn}, r.Conn != 0 && !u.part || r.Kind == abi.Output
}

// A tail is the end of what has passed on a channel, as far as that may be the start of the text.
type tail struct {
	bytes []byte
	// whole says that this is all that has passed in the segment, so that the text may have begun before.
	whole bool
}

type tails map[channel]tail

// extend adds an eventContent to its channel, and returns the channel's tail before that.
func (t tails) extend(u *eventContent, text []byte) (before []byte, whole bool) {
	c, ok := u.channel()
	if !ok || len(text) < 2 {
		return nil, false
	}
	old, seen := t[c]
	if !seen {
		old.whole = u.head == 0 || u.head < u.segment.First
	}
	next := old.then(u.said, text)
	if seen || old.whole || len(next.bytes) > 0 {
		t[c] = next
	}
	return old.bytes, old.whole
}

func (t tail) then(said, text []byte) tail {
	if t.whole && len(t.bytes)+len(said) < len(text)-1 {
		return tail{slices.Concat(t.bytes, said), true}
	}
	if len(said) < len(text) {
		said = slices.Concat(t.bytes, said)
	}
	for n := min(len(said), len(text)-1); n > 0; n-- {
		if bytes.HasSuffix(said, text[:n]) {
			return tail{bytes: text[:n]}
		}
	}
	return tail{}
}

// completes reports whether text begins in before and ends in said.
func completes(before, said, text []byte) bool {
	before = before[max(0, len(before)-len(text)+1):]
	return len(before) > 0 && bytes.Contains(slices.Concat(before, said[:min(len(said), len(text)-1)]), text)
}

// mayComplete reports whether text would end in said, given the right bytes ahead of before.
func mayComplete(before, said, text []byte) bool {
	start := slices.Concat(before, said[:min(len(said), len(text)-1)])
	for n := len(before) + 1; n < len(text); n++ {
		if bytes.HasPrefix(start, text[len(text)-n:]) {
			return true
		}
	}
	return false
}

// An opening is an eventContent that may complete text which began in an earlier segment.
type opening struct {
	*eventContent
	earlier []byte // all that passed on its channel in its own segment
}

// seams holds the ends of the segments that have been searched, and the openings that wait for others.
type seams struct {
	tails    map[causal.ID]tails // by the segment's last event
	openings []opening

	// These two are the same for the text in encoded form.
	edges  map[causal.ID]map[channel][]byte
	firsts []*eventContent

	wires    wireSeams
	rawFinds map[contentID]*eventContent // the reads and writes that have been found, which may yet be decoded better
}

// resumeWires searches again what sessions from earlier segments now decode.
func (f *finder) resumeWires() (err error) {
	if f.seams.rawFinds == nil {
		f.seams.rawFinds = map[contentID]*eventContent{}
	}
	for _, u := range f.found {
		if IsRaw(&u.record) {
			f.seams.rawFinds[u.id()] = u
		}
	}
	f.seams.wires.join(func(s *window.Segment, h *heldPassage, d protocols.Decoded) {
		u := &eventContent{segment: s, record: h.record, part: h.assumed, said: h.plain, operations: d}
		found := u.operationsHold(f.text)
		if known := f.seams.rawFinds[u.id()]; known != nil {
			if known.operations.Operations = d.Operations; found && len(d.Text) > 0 {
				known.operations, known.decoded = d, decode.Result{}
			}
			// A value that was found for want of types gives way to what the types say.
			known.withdrawn = known.untyped && d.Whole && !found && !f.value.In(&d, nil, nil)
			return
		}
		if d.Protocol == "" || !f.chooses(&u.record) {
			return
		}
		reason := covered
		if !found {
			found, reason = f.reveal(u, nil, d, nil, false)
		}
		c, _ := u.channel()
		if search := f.searches[s]; search != nil && search.streams[c] != nil && reason == covered {
			delete(search.streams[c].revocable, u.record.Seq)
		}
		if found {
			err = cmp.Or(err, f.keep(u))
		}
	})
	f.found = slices.DeleteFunc(f.found, func(u *eventContent) bool { return u.withdrawn })
	waiting := map[*window.Segment]bool{}
	for _, w := range f.seams.wires.waiting {
		waiting[w.Segment] = true
	}
	maps.DeleteFunc(f.seams.rawFinds, func(_ contentID, u *eventContent) bool { return !waiting[u.segment] })
	return err
}

func (s *seams) add(segment *window.Segment, search *segmentSearch) {
	if s.tails == nil {
		s.tails = map[causal.ID]tails{}
		s.edges = map[causal.ID]map[channel][]byte{}
	}
	end := causal.ID{Process: uint64(segment.Process.ID), Seq: segment.Last}
	s.tails[end] = search.tails
	s.edges[end] = search.edges.last
	s.openings = append(s.openings, search.openings...)
	s.firsts = append(s.firsts, search.firsts...)
}

// joinEncoded returns the eventContents that are now known to complete an encoded form of the text.
func (s *seams) joinEncoded(f *finder) (found []*eventContent) {
	s.firsts = slices.DeleteFunc(s.firsts, func(u *eventContent) bool {
		p := f.in.Process(u.segment.Process.ID)
		c, _ := u.channel()
		var before []byte
		for first := u.segment.First; first > u.head && p != nil && len(before) < f.scanner.Reach(); first = p.Segment(first - 1).First {
			edges, searched := s.edges[causal.ID{Process: uint64(p.ID), Seq: first - 1}]
			if !searched || p.Segment(first-1) == nil {
				return false
			}
			before = slices.Concat(edges[c], before)
			if len(edges[c]) > 0 && f.revealAcross(before, u) {
				found = append(found, u)
				break
			}
		}
		return true
	})
	return found
}

// nameUnjoined counts the eventContents that may end a text whose start is in no segment that was searched.
func (s *seams) nameUnjoined(q Search) {
	scanner := decode.NewScanner(q.Text)
	for _, u := range s.firsts {
		if scanner.MayEnd(u.said) {
			q.tally.add(begunEarlier, u.segment.Process.Event(u.record.Seq), 1)
		}
	}
}

// join returns the openings that are now known to complete the text.
func (s *seams) join(in *Inspector, text []byte) (found []*eventContent) {
	s.openings = slices.DeleteFunc(s.openings, func(o opening) bool {
		p := in.Process(o.segment.Process.ID)
		c, _ := o.channel()
		before := o.earlier
		for first := o.segment.First; first > 0 && p != nil; {
			previous := p.Segment(first - 1)
			ends, searched := s.tails[causal.ID{Process: uint64(p.ID), Seq: first - 1}]
			if previous == nil || !searched {
				return false
			}
			end, seen := ends[c]
			if before = slices.Concat(end.bytes, before); completes(before, o.said, text) {
				o.before, found = before, append(found, o.eventContent)
				break
			}
			if seen && !end.whole || !seen && o.head >= previous.First && o.head != 0 {
				break
			}
			first = previous.First
		}
		return true
	})
	return found
}
