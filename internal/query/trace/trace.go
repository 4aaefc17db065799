// Package trace shows all that one request did, as a tree of spans.
//
// Each process that the request reached is replayed, or read if it is at the messages level. Its events are grouped
// into spans, package work says which request each call is likely to be for, and the table of links joins the processes.
// Whatever is not proved is marked as uncertain; see evidence.go.
package trace

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/protocols"
)

// A Kind is a span's part in an exchange. The names are OpenTelemetry's.
type Kind string

// The kinds. A call between recorded processes is a Client span with a Server span beneath it, and any other message
// a Producer with a Consumer.
const (
	Server   Kind = "server"
	Client   Kind = "client"
	Producer Kind = "producer"
	Consumer Kind = "consumer"
)

// A Span is one process's side of a call, a statement or a message.
type Span struct {
	ID      string    `json:"id"`
	Parent  *string   `json:"parent"` // nil for the root
	Kind    Kind      `json:"kind"`
	Process string    `json:"process"`
	Peer    string    `json:"peer"`
	Address string    `json:"peer_address,omitempty"` // of an outside peer
	Method  string    `json:"method"`
	From    time.Time `json:"from"`
	To      time.Time `json:"to"`
	// Events are its sends, deliveries and timers, in order.
	Events []format.EventID `json:"events"`

	Protocol  protocols.Protocol `json:"protocol,omitempty"`
	Verb      string             `json:"-"` // see protocols.Operation
	Statement string             `json:"statement,omitempty"`
	Answer    string             `json:"answer,omitempty"`
	Outcome   string             `json:"outcome,omitempty"` // a status, or a summary of the answer
	Failed    bool               `json:"failed,omitempty"`
	// Unanswered says that it has no reply. To is then when its caller gave up, if that is known.
	Unanswered bool `json:"unanswered,omitempty"`
	// Uncertain is empty only if the span is proved to come of the root. Otherwise it says what its place rests on.
	Uncertain Basis `json:"uncertain,omitempty"`
	// Shared says that it served a batch of requests, and is in the trace of each.
	Shared bool   `json:"shared,omitempty"`
	Marks  []Mark `json:"marks,omitempty"`

	TraceID string `json:"-"` // in its own traceparent, if any
}

// A Mark is a timer, an output or a fault within a span.
type Mark struct {
	ID   format.EventID `json:"id"`
	Kind inspect.Kind   `json:"kind"`
	Time time.Time      `json:"time"`
	Text string         `json:"text,omitempty"`
	// Uncertain is empty only if the mark is proved to be its span's.
	Uncertain Basis `json:"uncertain,omitempty"`
}

// A Caveat is something that a trace lacks, or may lack.
type Caveat struct {
	Span   string           `json:"span"`
	Why    string           `json:"why"`
	Events []format.EventID `json:"events,omitempty"`
	Drawn  bool             `json:"drawn,omitempty"` // the events are those of uncertain spans
}

// A Trace is one request.
type Trace struct {
	TraceID string `json:"trace_id,omitempty"` // the services' own, if they gave it one
	// Spans has each parent before its children, and those in order of time.
	Spans []Span `json:"spans"`
	// Missing says what the window cannot show. Uncertain has the calls that may be the request's, and are not proved to be.
	Missing   []Caveat `json:"missing"`
	Uncertain []Caveat `json:"uncertain"`
	// Limit says how far its processes were followed, unless that was to the window's end.
	Limit string `json:"limit,omitempty"`
}

// A NoRequestError says that an event belongs to no request.
type NoRequestError struct {
	Event format.EventID
	Why   string
}

func (e *NoRequestError) Error() string { return fmt.Sprintf("%v has no trace: %s", e.Event, e.Why) }

// Trace returns the request that an event belongs to.
func (t *Tracer) Trace(ctx context.Context, id format.EventID) (*Trace, error) {
	e, err := t.in.Event(id)
	if err != nil {
		return nil, err
	}
	if !slices.Contains([]inspect.Kind{inspect.Send, inspect.Deliver, inspect.Output, inspect.Fault, timer, "read", "write"}, e.Kind) {
		return nil, &NoRequestError{id, fmt.Sprintf("it is of kind %s; name a message, a timer or an output", e.Kind)}
	}
	traces, err := t.Traces(ctx, []format.EventID{id})
	switch {
	case err != nil:
		return nil, err
	case len(traces) > 0:
		return traces[0], nil
	case !t.lifeAt(e.Segment).hasNotes:
		return nil, &NoRequestError{id, withoutNotes}
	}
	return nil, &NoRequestError{id, "it is background work, or was handed over through shared memory"}
}

// Traces returns the requests that some events belong to, once each, earliest first.
func (t *Tracer) Traces(ctx context.Context, events []format.EventID) ([]*Trace, error) {
	for {
		traces := []*Trace{}
		t.NeedsLogs = false // a delivery may have been in what has now been replayed
		roots, lineages := map[*node]bool{}, map[*node]lineage{}
		for _, id := range events {
			s, err := t.in.Locate(id)
			if err != nil {
				return nil, err
			}
			if root := t.rootOf(t.nodeAt(s, id.Seq), lineages); root != nil && !roots[root] {
				roots[root] = true
				traces = append(traces, t.tree(root))
			}
		}
		if len(t.wanted) == 0 {
			slices.SortStableFunc(traces, func(a, b *Trace) int {
				return cmp.Or(a.Spans[0].From.Compare(b.Spans[0].From), cmp.Compare(a.Spans[0].ID, b.Spans[0].ID))
			})
			return traces, nil
		}
		if err := t.load(ctx); err != nil {
			return nil, err
		}
	}
}
