package inspect

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/window"
)

// A CachedSearch is Find for consecutive frames of one process, with no window and no replay.
type CachedSearch struct {
	finder  *finder
	segment *window.Segment
}

// errNeedsSchema ends a search for digits, since protobuf's numbers can be read only with the types in the process's binary.
var errNeedsSchema = errors.New("only a replay can search protobuf messages for a number")

// NewCachedSearch begins at an event of a process.
func NewCachedSearch(text string, id format.ProcessID, first uint64) *CachedSearch {
	s := &window.Segment{Process: &window.Process{Process: format.Process{ID: id}}, First: first, Last: math.MaxUint64}
	var noWindow *Inspector
	f := noWindow.newFinder(Search{Text: text, tally: new(tally)}, map[*window.Segment]bool{s: true}, nil)
	f.searches[s].edges.sources = map[channel][]source{}
	return &CachedSearch{f, s}
}

// Add searches the next frame. A hit may come a little after its frame, once its message is complete.
func (c *CachedSearch) Add(frame *format.Frame) ([]caches.Hit, error) {
	f := c.finder
	err := frame.Each(func(r *abi.Record) error {
		switch {
		case r.Kind == abi.Part:
			of, part := format.ShownPart(r, r.Seq)
			return f.part(c.segment, &of, part)
		case f.decoded && r.HasBody() && isGRPC(r):
			return errNeedsSchema
		}
		return f.observe(c.segment, r, format.StoredBytes(r))
	})
	return c.hits(), err
}

// Finish returns the last hits, and what the search leaves open.
func (c *CachedSearch) Finish() (hits []caches.Hit, left caches.LeftOpen, err error) {
	search, tally := c.finder.searches[c.segment], c.finder.q.tally
	err = search.finish()
	unsure := search.unsure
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
