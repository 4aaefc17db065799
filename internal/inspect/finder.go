package inspect

import (
	"bytes"
	"context"
	"math"
	"strings"
	"sync"
	"sync/atomic"

	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// newFinder returns a finder for some segments.
func (in *Inspector) newFinder(q Search, segments map[*window.Segment]bool) *finder {
	f := &finder{
		in: in, q: q, text: []byte(q.Text), decoded: q.Decoded || strings.Trim(q.Text, "0123456789") == "",
		recent: map[*window.Segment]*recent{},
	}
	for s := range segments {
		f.recent[s] = &recent{found: map[uint64]*utterance{}, asked: map[call]bool{}}
		f.recent[s].heard.Store(s.From - 1)
	}
	return f
}

// listen replays the segments, and returns what holds the text, in no order.
func (f *finder) listen(ctx context.Context) ([]*utterance, error) {
	if len(f.recent) == 0 {
		return nil, nil
	}
	_, err := replay.Run(ctx, f.in.Window, replay.Options{
		Only:     func(s *window.Segment) bool { return f.recent[s] != nil },
		Observe:  f.observe,
		Parts:    f.part,
		Progress: f.q.Progress,
		Remember: f.q.Remember,
	})
	for _, u := range f.found {
		u.linking = u.linking && !bytes.Contains(u.said, f.text)
	}
	return f.found, err
}

// reached returns a time through which every segment has been heard, and that of the latest event
// that is known to hold the text, or 0.
func (f *finder) reached() (through, latest int64) {
	through = math.MaxInt64
	for _, r := range f.recent {
		through = min(through, r.heard.Load())
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return through, f.latest
}

// A finder watches a replay for text.
type finder struct {
	in      *Inspector
	q       Search
	text    []byte
	decoded bool
	replies bool // keep the first reply to each request that is found
	recent  map[*window.Segment]*recent

	mu     sync.Mutex
	found  []*utterance
	latest int64
}

// An utterance is an event that speaks, and as much as has been heard of what it said.
type utterance struct {
	segment *window.Segment
	record  abi.Record
	said    []byte
	trace   string
	found   bool
	linking bool // it was kept as a reply, and not for its text
}

// recent is a segment's latest utterances. The body of an RPC message may come in parts, long
// after its start and with no mark at its end, and the text may lie across two of them.
type recent struct {
	heard atomic.Int64 // a time through which all of it has been
	ring  [64]*utterance
	next  int
	found map[uint64]*utterance // these stay, to be heard out
	asked map[call]bool         // requests that were found, and await a reply
}

// A call names an RPC within one process.
type call struct {
	fd     int32
	stream uint64
}

func callOf(r *abi.Record) call { return call{r.FD, r.Stream >> 32} }

// traceIDLength is that of a trace id in hexadecimal. Shorter text would match one by chance.
const traceIDLength = 32

// maxBody bounds what is kept of a body. All of it is searched.
const maxBody = 4 << 20

func (r *recent) add(s *window.Segment, record *abi.Record) *utterance {
	r.next = (r.next + 1) % len(r.ring)
	if u := r.ring[r.next]; u == nil || u.found {
		r.ring[r.next] = new(utterance)
	}
	u := r.ring[r.next]
	*u = utterance{segment: s, record: *record, said: u.said[:0]}
	return u
}

func (f *finder) observe(s *window.Segment, r *abi.Record, said []byte) (err error) {
	const often = 32 // a process that says nothing must be seen to get on
	if !speaks(r) && r.Seq%often != 0 && r.Seq != s.Last {
		return nil
	}
	recent := f.recent[s]
	if speaks(r) {
		err = f.hear(recent, recent.add(s, r), said)
	}
	if recent.heard.Store(r.Time - 1); r.Seq == s.Last {
		recent.heard.Store(math.MaxInt64)
		clear(recent.ring[:])
	}
	return err
}

func (f *finder) part(s *window.Segment, event uint64, part []byte) error {
	recent := f.recent[s]
	if event&abi.TraceOf != 0 { // it comes straight after its message
		if u := recent.ring[recent.next]; u != nil && u.record.Seq == event&^abi.TraceOf {
			u.trace = string(part)
			return f.hear(recent, u, nil)
		}
		return nil
	}
	if u := recent.found[event]; u != nil {
		return f.hear(recent, u, part)
	}
	for i := range recent.ring {
		if u := recent.ring[(recent.next+len(recent.ring)-i)%len(recent.ring)]; u != nil && u.record.Seq == event {
			return f.hear(recent, u, part)
		}
	}
	// Its start is forgotten, or in an earlier segment, or before the window.
	if s.Process.Segment(event) == nil {
		return nil
	}
	e, err := f.in.Event(s.Process.Event(event))
	if err != nil {
		return err
	}
	return f.hear(recent, recent.add(e.Segment, &e.Record), append([]byte("..."), part...))
}

// hear adds to an utterance, and notes it if it now holds the text.
func (f *finder) hear(recent *recent, u *utterance, more []byte) error {
	if len(u.said) > maxBody {
		if u.found {
			return nil
		}
		u.said = append([]byte("..."), u.said[max(len(u.said)-len(f.text), 0):]...)
	}
	from := max(len(u.said)-len(f.text), 0)
	if u.said = append(u.said, more...); u.found {
		return nil
	}
	if r := &u.record; r.Time < f.q.From || r.Time > until(f.q.To) || f.q.Only != nil && !f.q.Only(r) {
		return nil
	}
	u.found = bytes.Contains(u.said[from:], f.text) || len(f.text) == traceIDLength && strings.Contains(u.trace, string(f.text))
	if !u.found && f.decoded && isGRPC(&u.record) {
		body, err := f.in.body(u.segment, &u.record, u.said)
		if err != nil {
			return err
		}
		u.found = strings.Contains(body, string(f.text))
	}
	switch r := &u.record; {
	case !f.replies || r.Kind != abi.Send && r.Kind != abi.Deliver:
	case r.Flags&abi.Reply == 0 && u.found:
		recent.asked[callOf(r)] = true
	case r.Flags&abi.Reply == 0 && uint32(r.Stream) == 0: // a new call, on a descriptor that may have been used before
		delete(recent.asked, callOf(r))
	case r.Flags&abi.Reply != 0 && recent.asked[callOf(r)]:
		delete(recent.asked, callOf(r))
		u.found, u.linking = true, !u.found
	}
	if u.found {
		recent.found[u.record.Seq] = u
		f.mu.Lock()
		defer f.mu.Unlock()
		if !u.linking {
			f.latest = max(f.latest, u.record.Time)
		}
		if f.found = append(f.found, u); f.q.Most > 0 && len(f.found) > f.q.Most {
			return ErrCrowded
		}
	}
	return nil
}
