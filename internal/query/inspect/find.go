package inspect

import (
	"cmp"
	"context"
	"slices"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A Search is what Find looks for.
type Search struct {
	Text      string
	Processes []string // as in a Query
	From, To  int64    // likewise
	// Decoded also looks in protobuf messages as they are shown, where fields have names and
	// numbers are digits. That is several times slower. Text that is a number implies it.
	Decoded bool
	// Only, if set, chooses the events to look in.
	Only func(*abi.Record) bool
	// WholeBodies adds each later part of a body to the first that is found in its segment, and does not list it.
	WholeBodies bool
	// Streams, with WholeBodies and no Text, is for a reader that searches the messages itself. It gives them their Later and Unframed.
	Streams bool
	// AsSent leaves compressed bodies as they are, and gives messages their Sent.
	AsSent bool
	// Most, if not 0, ends a search with ErrCrowded once one replay has found more than so many.
	Most int
	// Covered, if set, is given what FindIn could not see into.
	Covered *Coverage
	// Remember keeps beside the window what makes a Stepper quick in the epochs that were searched.
	Remember bool
	// ImagesAt is as in replay.Options.
	ImagesAt func(*window.Segment) []int64
	Progress func(done, total uint64)
	Replay   Replayer
	// Apart, if set, searches some segments elsewhere, as FindApart does, and Find and History then replay nothing.
	Apart func(context.Context, Search, []*window.Segment) ([]*Finds, error)

	tally *tally // nil if nobody asks what was covered
}

// A Replayer runs a replay for its observers, and may let another reader hear it too. A nil one just runs it.
type Replayer func(context.Context, *Inspector, replay.Options) error

func (r Replayer) run(ctx context.Context, in *Inspector, o replay.Options) error {
	if r != nil {
		return r(ctx, in, o)
	}
	return replay.Observe(ctx, in.Window, o)
}

// A Message is an event with what it said, and where that went.
type Message struct {
	Event
	Body *string `json:"body,omitempty"`
	// Metadata is gRPC's, or an HTTP trailer, in lines of "name: value".
	Metadata string `json:"metadata,omitempty"`
	// Decoded is the bytes around the text that was sought, if that was beneath the Encodings, outermost first.
	Decoded   string   `json:"decoded,omitempty"`
	Encodings []string `json:"encodings,omitempty"`
	// Part marks a later part of a message's body. Its event is the write or the read by which it passed.
	Part bool `json:"part,omitempty"`
	// Traceparent is the W3C trace context that the services themselves gave an RPC, if any.
	Traceparent string `json:"traceparent,omitempty"`
	// Linking marks, in a History, a message that does not hold the text.
	Linking bool `json:"linking,omitempty"`
	Links

	// Later says by which events the rest of a whole Body passed, and Unframed has the payloads of a read or a write of WebSocket's frames.
	Later    []LaterPart `json:"-"`
	Unframed string      `json:"-"`
	// Sent has the exact bytes of Body, if the search was AsSent.
	Sent []byte `json:"-"`

	askedAt uint64 // of a read that only answers a store's operations: the earliest write of their requests
}

// A LaterPart is where a part begins in its message's Body, and the write or the read by which it passed.
type LaterPart struct {
	Event
	Offset int
}

// Find passes on the messages and outputs that hold some text, in the stored order. The window stores
// neither, so it is replayed, and they come as soon as each round of the replay is verified.
func (in *Inspector) Find(ctx context.Context, q Search, each func([]Message) error) (Coverage, error) {
	q.tally = new(tally)
	err := in.find(ctx, q, each)
	return q.tally.coverage(), err
}

func (in *Inspector) find(ctx context.Context, q Search, each func([]Message) error) error {
	choose, err := in.chooser(q.Processes, q.From, q.To)
	if err != nil {
		return err
	}
	if q.Apart != nil {
		return in.findApart(ctx, q, choose, each)
	}
	var waiting []*eventContent
	var seams seams
	listed := map[contentID]bool{}
	for _, r := range in.rounds(choose, q.Progress) {
		q.Progress = r.progress
		found, err := in.newFinder(q, r.segments, &seams).listen(ctx)
		if err != nil {
			return err
		}
		var ready, later []*eventContent
		for _, u := range inTextOrder(append(waiting, found...), r.next, until(q.To)) {
			if u.record.Time >= r.next {
				later = append(later, u)
			} else if !listed[u.id()] {
				ready = append(ready, u)
			}
		}
		for _, u := range ready {
			listed[u.id()] = true
		}
		messages, err := in.messages(ready)
		if waiting = later; err == nil {
			err = each(messages)
		}
		if err != nil {
			return err
		}
	}
	seams.nameUnjoined(q)
	return nil
}

// messages puts what was found in order, with its links. An event that was found twice, as
// in two pieces of a very long body, is listed once.
func (in *Inspector) messages(found []*eventContent) ([]Message, error) {
	messages, err := in.unlinked(found)
	if err != nil {
		return nil, err
	}
	return messages, in.addLinks(messages)
}

func (in *Inspector) unlinked(found []*eventContent) ([]Message, error) {
	order := func(a, b *eventContent) int {
		return cmp.Or(causal.Compare(a.stamp(), b.stamp()), cmp.Compare(a.head, b.head), cmp.Compare(a.record.Stream, b.record.Stream))
	}
	// Of two with one event, that which holds the text comes first.
	rank := func(u *eventContent) int {
		if u.linking {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(found, func(a, b *eventContent) int { return cmp.Or(order(a, b), rank(a)-rank(b)) })
	found = slices.CompactFunc(found, func(a, b *eventContent) bool { return order(a, b) == 0 })
	if len(found) == 0 {
		return nil, nil
	}
	times := map[int64]bool{}
	for _, u := range found {
		times[u.record.Time/uncertainSlice] = true
	}
	in.willMark(int64(len(times)))
	messages, errs := make([]Message, len(found)), make([]error, len(found))
	parallel.For(len(found), func(i int) {
		messages[i], errs[i] = in.describeContent(found[i])
		messages[i].Later, messages[i].Unframed = in.laterParts(found[i]), readable(found[i].unframed)
		messages[i].Decoded, messages[i].Encodings = readable(found[i].decoded.Excerpt), found[i].decoded.Encodings
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	return messages, nil
}

func (in *Inspector) addLinks(messages []Message) error {
	events := make([]Event, len(messages))
	for i := range messages {
		if !messages[i].Part { // the two ends of a stream cut it in different places
			events[i] = messages[i].Event
		}
	}
	links, err := in.Link(events)
	for i := range links {
		links[i].BegunAt, links[i].EndedAt = messages[i].BegunAt, messages[i].EndedAt
		messages[i].Links = links[i]
	}
	return err
}

// speaks reports whether an event has a body: it is a message or an output.
func speaks(r *abi.Record) bool {
	kind := KindOf(r)
	return kind == Send || kind == Deliver || kind == Output
}

// describeContent describes an eventContent, without the links that take a search of the logs.
func (in *Inspector) describeContent(u *eventContent) (Message, error) {
	said := u.said
	if len(u.before) > 0 {
		said = slices.Concat([]byte("..."), u.before, said)
	}
	if len(u.operations.Text) > 0 {
		said = u.operations.Text
	}
	if u.part {
		m := Message{Event: in.Describe(u.segment, &u.record), Body: new(readable(said)), Metadata: readable(u.metadata), Part: true}
		u.names().addTo(&m)
		if p := u.segment.Process; u.head != 0 && p.Segment(u.head) != nil {
			m.BegunAt = new(p.Event(u.head))
			in.namePeerOfPart(&m)
		}
		return m, in.MarkOrder(&m.Event)
	}
	m, err := in.message(u.segment, &u.record, said)
	err = cmp.Or(err, in.MarkOrder(&m.Event))
	u.names().addTo(&m)
	if u.isAsSent {
		m.Sent = u.said
	}
	if u.through != 0 {
		m.EndedAt = new(u.segment.Process.Event(u.through))
	}
	if m.Metadata, m.Traceparent, m.Linking = readable(u.metadata), u.trace, u.linking; m.Text != nil {
		*m.Text = string(u.said)
	}
	return m, err
}

// message describes an event, with its bytes if it is one that speaks, and without its links or its marks of order.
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
