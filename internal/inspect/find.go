package inspect

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A Search is what Find looks for.
type Search struct {
	Text      string
	Processes []string // as in a Query
	// Decoded also looks in protobuf messages as they are shown, where fields have names and
	// numbers are digits. That is several times slower. Text that is all digits implies it.
	Decoded bool
	// Only, if set, chooses the events to look in.
	Only     func(*abi.Record) bool
	Progress func(done, total uint64)
}

// A Message is an event with what it said, and where that went.
type Message struct {
	Event
	Body *string `json:"body,omitempty"`
	// Traceparent is the W3C trace context that the services themselves gave an RPC, if any.
	Traceparent string `json:"traceparent,omitempty"`
	Links
}

// Find returns the messages and outputs that hold some text, in the stored order. The window
// stores neither, so it is replayed.
func (in *Inspector) Find(ctx context.Context, q Search) ([]Message, error) {
	processes, err := in.Choose(q.Processes)
	if err != nil {
		return nil, err
	}
	f := &finder{in: in, only: q.Only, text: []byte(q.Text), decoded: q.Decoded || strings.Trim(q.Text, "0123456789") == ""}
	_, err = replay.Run(ctx, in.Window, replay.Options{
		Only:     func(s *window.Segment) bool { return slices.Contains(processes, s.Process) },
		Observe:  f.observe,
		Parts:    f.part,
		Progress: q.Progress,
	})
	if err != nil {
		return nil, err
	}
	found, err := f.messages()
	if err != nil {
		return nil, err
	}
	events := make([]Event, len(found))
	for i := range found {
		events[i] = found[i].Event
	}
	links, err := in.Link(events)
	for i := range links {
		found[i].Links = links[i]
	}
	return found, err
}

// A finder watches a replay for text.
type finder struct {
	in      *Inspector
	only    func(*abi.Record) bool
	text    []byte
	decoded bool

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
}

// recent is a segment's latest utterances. The body of an RPC message may come in parts, long
// after its start and with no mark at its end, and the text may lie across two of them.
type recent struct {
	ring  [64]*utterance
	next  int
	found map[uint64]*utterance // these stay, to be heard out
}

// traceIDLength is that of a trace id in hexadecimal. Shorter text would match one by chance.
const traceIDLength = 32

// maxBody bounds what is kept of a body. All of it is searched.
const maxBody = 4 << 20

func (f *finder) recentOf(s *window.Segment) *recent {
	r, ok := f.recent.Load(s)
	if !ok {
		r, _ = f.recent.LoadOrStore(s, &recent{found: map[uint64]*utterance{}})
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
	if f.only != nil && !f.only(&u.record) {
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
	if u.found {
		recent.found[u.record.Seq] = u
		f.mu.Lock()
		defer f.mu.Unlock()
		f.found = append(f.found, u)
	}
	return nil
}

// messages returns what was found, in order. One that ran on through several epochs may have been
// found in each, and is listed once.
func (f *finder) messages() (found []Message, err error) {
	order := func(a, b *utterance) int {
		return causal.Compare(stamp(a.segment, &a.record), stamp(b.segment, &b.record))
	}
	slices.SortFunc(f.found, func(a, b *utterance) int { return cmp.Or(order(a, b), bytes.Compare(b.said, a.said)) })
	for _, u := range slices.CompactFunc(f.found, func(a, b *utterance) bool { return order(a, b) == 0 }) {
		m, err := f.in.message(u.segment, &u.record, u.said)
		if err != nil {
			return nil, err
		}
		m.Traceparent = u.trace
		found = append(found, m)
	}
	return found, nil
}

// speaks reports whether an event has a body: it is a message or an output.
func speaks(r *abi.Record) bool {
	kind := KindOf(r)
	return kind == Send || kind == Deliver || kind == Output
}

// message describes an event, with its bytes if it is one that speaks, and without its links.
func (in *Inspector) message(s *window.Segment, r *abi.Record, said []byte) (Message, error) {
	m := Message{Event: in.Describe(s, r)}
	if !speaks(r) {
		return m, nil
	}
	body, err := in.body(s, r, said)
	if m.Body = &body; m.Kind == Output {
		m.Text = new(string(said))
	}
	return m, err
}
