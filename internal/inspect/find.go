package inspect

import (
	"bytes"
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
	Decoded  bool
	Progress func(done, total uint64)
}

// A Message is an event with what it said, and where that went.
type Message struct {
	Event
	Body *string `json:"body,omitempty"`
	Links
}

// Find returns the messages and outputs that hold some text, in the stored order. The window
// stores neither, so it is replayed.
func (in *Inspector) Find(ctx context.Context, q Search) ([]Message, error) {
	processes, err := in.Choose(q.Processes)
	if err != nil {
		return nil, err
	}
	f := &finder{in: in, text: []byte(q.Text), decoded: q.Decoded || strings.Trim(q.Text, "0123456789") == ""}
	_, err = replay.Run(ctx, in.Window, replay.Options{
		Only:     func(s *window.Segment) bool { return slices.Contains(processes, s.Process) },
		Observe:  f.observe,
		Progress: q.Progress,
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(f.found, func(a, b Message) int { return causal.Compare(a.Stamp(), b.Stamp()) })
	events := make([]Event, len(f.found))
	for i := range f.found {
		events[i] = f.found[i].Event
	}
	links, err := in.Link(events)
	for i := range links {
		f.found[i].Links = links[i]
	}
	return f.found, err
}

// A finder watches a replay for text.
type finder struct {
	in      *Inspector
	text    []byte
	decoded bool

	mu    sync.Mutex
	found []Message
}

func (f *finder) observe(s *window.Segment, r *abi.Record, said []byte) error {
	holds := bytes.Contains(said, f.text)
	if !speaks(r) || !holds && !f.decoded {
		return nil
	}
	m, err := f.in.message(s, r, said)
	if err == nil && (holds || strings.Contains(*m.Body, string(f.text))) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.found = append(f.found, m)
	}
	return err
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
