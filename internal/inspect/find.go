package inspect

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A Search is what Find looks for.
type Search struct {
	Text      string
	Processes []string // as in a Query
	From, To  int64    // likewise
	// Decoded also looks in protobuf messages as they are shown, where fields have names and
	// numbers are digits. That is several times slower. Text that is all digits implies it.
	Decoded bool
	// Only, if set, chooses the events to look in.
	Only func(*abi.Record) bool
	// Most, if not 0, ends a search with ErrCrowded once one replay has found more than so many.
	Most int
	// Remember keeps beside the window what makes a Stepper quick in the epochs that were searched.
	Remember bool
	Progress func(done, total uint64)
}

// A Message is an event with what it said, and where that went.
type Message struct {
	Event
	Body *string `json:"body,omitempty"`
	// Traceparent is the W3C trace context that the services themselves gave an RPC, if any.
	Traceparent string `json:"traceparent,omitempty"`
	// Linking marks, in a History, a message that does not hold the text.
	Linking bool `json:"linking,omitempty"`
	Links
}

// Find passes on the messages and outputs that hold some text, in the stored order. The window stores
// neither, so it is replayed, and they come as soon as each round of the replay is verified.
func (in *Inspector) Find(ctx context.Context, q Search, each func([]Message) error) error {
	choose, err := in.chooser(q.Processes, q.From, q.To)
	if err != nil {
		return err
	}
	var waiting []*utterance
	listed := map[causal.ID]bool{} // a long body may be found again in a later round
	for _, r := range in.rounds(choose, q.Progress) {
		q.Progress = r.progress
		found, err := in.newFinder(q, r.segments).listen(ctx)
		if err != nil {
			return err
		}
		var ready, later []*utterance
		for _, u := range append(waiting, found...) {
			if u.record.Time >= r.next {
				later = append(later, u)
			} else if !listed[u.stamp().ID] {
				ready = append(ready, u)
			}
		}
		for _, u := range ready {
			listed[u.stamp().ID] = true
		}
		messages, err := in.messages(ready)
		if waiting = later; err == nil {
			err = each(messages)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (u *utterance) stamp() causal.Stamp { return stamp(u.segment, &u.record) }

// messages puts what was found in order, with its links. One that was found twice, as when it ran
// on through several epochs, is listed once.
func (in *Inspector) messages(found []*utterance) ([]Message, error) {
	messages, err := in.unlinked(found)
	if err != nil {
		return nil, err
	}
	return messages, in.addLinks(messages)
}

func (in *Inspector) unlinked(found []*utterance) (messages []Message, err error) {
	order := func(a, b *utterance) int { return causal.Compare(a.stamp(), b.stamp()) }
	slices.SortFunc(found, func(a, b *utterance) int { return cmp.Or(order(a, b), bytes.Compare(b.said, a.said)) })
	for _, u := range slices.CompactFunc(found, func(a, b *utterance) bool { return order(a, b) == 0 }) {
		m, err := in.message(u.segment, &u.record, u.said)
		if err != nil {
			return nil, err
		}
		m.Traceparent, m.Linking = u.trace, u.linking
		messages = append(messages, m)
	}
	return messages, nil
}

func (in *Inspector) addLinks(messages []Message) error {
	events := make([]Event, len(messages))
	for i := range messages {
		events[i] = messages[i].Event
	}
	links, err := in.Link(events)
	for i := range links {
		messages[i].Links = links[i]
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
	if err := in.markOrder(&m.Event); err != nil || !speaks(r) {
		return m, err
	}
	body, err := in.body(s, r, said)
	if m.Body = &body; m.Kind == Output {
		m.Text = new(string(said))
	}
	return m, err
}
