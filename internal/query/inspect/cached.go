package inspect

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/decode"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/window"
)

// A CachedSearch is Find for consecutive frames of one process, with no window and no replay.
type CachedSearch struct {
	finder  *finder
	segment *window.Segment
	// untyped has the frames that may hold a short number in protobuf, which can be read only with the types in the process's binary.
	untyped []caches.Range
}

// NewCachedSearch begins at an event of a process. HitsOnly is as in a caches.Query.
func NewCachedSearch(text string, id format.ProcessID, first uint64, hitsOnly bool) *CachedSearch {
	s := &window.Segment{Process: &window.Process{Process: format.Process{ID: id}}, First: first, Last: math.MaxUint64}
	q := Search{Text: text}
	if !hitsOnly {
		q.tally = new(tally)
	}
	var noWindow *Inspector
	f := noWindow.newFinder(q, map[*window.Segment]bool{s: true}, nil)
	f.searches[s].edges.sources, f.replies = map[channel][]source{}, !hitsOnly
	f.number = decode.NewNumber(text)
	return &CachedSearch{finder: f, segment: s}
}

// Add searches the next frame. A hit may come a little after its frame, once its message is complete.
func (c *CachedSearch) Add(frame *format.Frame) ([]caches.Hit, error) {
	err := c.add(frame)
	return c.hits(), err
}

func (c *CachedSearch) add(frame *format.Frame) error {
	f, needsTypes := c.finder, false
	err := frame.Each(func(r *abi.Record) error {
		if r.Kind == abi.Part {
			of, part := format.ShownPart(r, r.Seq)
			return f.part(c.segment, &of, part)
		}
		needsTypes = needsTypes || f.decoded && f.number == nil && r.HasBody() && isGRPC(r)
		return f.observe(c.segment, r, format.StoredBytes(r))
	})
	if needsTypes {
		c.untyped = append(c.untyped, caches.Range{First: frame.First, Last: frame.Last})
	}
	return err
}

// Finish returns the last hits, and what the search leaves open.
func (c *CachedSearch) Finish() (hits []caches.Hit, left caches.LeftOpen, err error) {
	search, tally := c.finder.searches[c.segment], c.finder.q.tally
	err = search.finish()
	unsure := search.unsure
	left.Unsure = c.untyped
	for _, o := range search.openings {
		unsure = append(unsure, o.record.Seq)
	}
	for _, u := range search.firsts {
		if c.finder.scanner.MayEnd(u.said) {
			unsure = append(unsure, u.record.Seq)
		}
	}
	for _, stream := range search.streams {
		stream.finish(tally, c.segment.Process)
		if reason, events := stream.verdict(); reason == partlyReadWebSocket {
			left.Unsure = append(left.Unsure, caches.Range{First: events.first, Last: events.last})
		}
		if stream.early != nil && stream.early.session.Protocol() != "" {
			unsure = slices.AppendSeq(unsure, maps.Keys(stream.revocable))
		}
	}
	for _, seq := range unsure {
		left.Unsure = append(left.Unsure, caches.Range{First: seq, Last: seq})
	}
	for _, u := range tally.coverage() {
		left.Opaque = append(left.Opaque, caches.Opaque{Process: c.segment.Process.ID, Reason: reasons[u.Reason], First: u.First[0].Seq, Count: u.Count})
	}
	return c.hits(), left, err
}

// hits must span every event by which a text passed. Frames have no record of waits, so a body that stalled for minutes
// may be one eventContent here, where a replay takes it apart. The text is then anywhere from its head to its last part.
func (c *CachedSearch) hits() (hits []caches.Hit) {
	for _, found := range c.finder.found {
		if r := &found.record; found.linking {
			hits = append(hits, caches.Hit{Process: c.segment.Process.ID, Seq: r.Seq, Time: r.Time, Peer: format.ProcessID(r.Peer), Reply: true})
			continue
		}
		for _, u := range append(found.carriers, found) {
			r := &u.record
			hits = append(hits, caches.Hit{Process: c.segment.Process.ID, Seq: r.Seq, Time: r.Time, Began: u.textBegan, Peer: format.ProcessID(r.Peer)})
		}
		if r := &found.record; found.lastTime-r.Time > assemblyTimeout {
			hits = append(hits, caches.Hit{
				Process: c.segment.Process.ID, Seq: found.lastSeq, Time: found.lastTime, Began: cmp.Or(found.textBegan, r.Time), Peer: format.ProcessID(r.Peer),
			})
		}
	}
	c.finder.found = nil
	return hits
}
