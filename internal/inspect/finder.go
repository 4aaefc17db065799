package inspect

import (
	"bytes"
	"context"
	"strings"
	"sync"

	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// listen replays some segments, and returns what holds q's text, in no order. It can also keep
// the first reply to each request that does.
func (in *Inspector) listen(ctx context.Context, q Search, segments map[*window.Segment]bool, replies bool) ([]*utterance, error) {
	if len(segments) == 0 {
		return nil, nil
	}
	f := &finder{
		in: in, text: []byte(q.Text), decoded: q.Decoded || strings.Trim(q.Text, "0123456789") == "", replies: replies, most: q.Most,
		only: func(r *abi.Record) bool {
			return q.From <= r.Time && r.Time <= until(q.To) && (q.Only == nil || q.Only(r))
		},
	}
	_, err := replay.Run(ctx, in.Window, replay.Options{
		Only:     func(s *window.Segment) bool { return segments[s] },
		Observe:  f.observe,
		Parts:    f.part,
		Progress: q.Progress,
		Remember: q.Remember,
	})
	for _, u := range f.found {
		u.linking = u.linking && !bytes.Contains(u.said, f.text)
	}
	return f.found, err
}

// A finder watches a replay for text.
type finder struct {
	in      *Inspector
	only    func(*abi.Record) bool
	text    []byte
	decoded bool
	replies bool
	most    int

	recent sync.Map // for each segment under way, its *recent
	mu     sync.Mutex
	found  []*utterance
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

func (f *finder) recentOf(s *window.Segment) *recent {
	r, ok := f.recent.Load(s)
	if !ok {
		r, _ = f.recent.LoadOrStore(s, &recent{found: map[uint64]*utterance{}, asked: map[call]bool{}})
	}
	return r.(*recent)
}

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
	if speaks(r) {
		recent := f.recentOf(s)
		err = f.hear(recent, recent.add(s, r), said)
	}
	if r.Seq == s.Last {
		f.recent.Delete(s)
	}
	return err
}

func (f *finder) part(s *window.Segment, event uint64, part []byte) error {
	recent := f.recentOf(s)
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
	if !f.only(&u.record) {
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
	case r.Flags&abi.Reply != 0 && recent.asked[callOf(r)]:
		delete(recent.asked, callOf(r))
		u.found, u.linking = true, !u.found
	}
	if u.found {
		recent.found[u.record.Seq] = u
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.found = append(f.found, u); f.most > 0 && len(f.found) > f.most {
			return ErrCrowded
		}
	}
	return nil
}
