package export

import (
	"cmp"
	"context"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
)

// A branch is all that an encoder may know of a span of a request's trace. Of what a service wrote, it has only a valid trace id.
type branch struct {
	id, root, traceID string
	parent            *branch
	kind              trace.Kind
	from, to          time.Time
	failed            bool
	unanswered        bool
	protocol, verb    string // of an operation of a store or a queue

	first, reply *event // filled in by the encoder
}

// A forest is the traces of the events that are exported.
type forest struct {
	branches []*branch
	messages map[format.EventID][]*branch
	marks    map[format.EventID]*branch
}

// newForest traces the messages and outputs that an export chooses.
func newForest(ctx context.Context, in *inspect.Inspector, o Options, holds func(*inspect.Event) bool) (*forest, error) {
	var chosen []format.EventID
	q := inspect.Query{
		Kinds:     []inspect.Kind{inspect.Send, inspect.Deliver, inspect.Output},
		Processes: o.Processes, From: cmp.Or(o.From, in.From), To: cmp.Or(o.To, in.To), NoText: true,
	}
	err := in.Events(ctx, q, func(e inspect.Event) error {
		if holds(&e) {
			chosen = append(chosen, e.ID)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	traces, err := trace.New(in).Traces(ctx, chosen)
	return forestOf(traces), err
}

func forestOf(traces []*trace.Trace) *forest {
	f := &forest{messages: map[format.EventID][]*branch{}, marks: map[format.EventID]*branch{}}
	for _, t := range traces {
		byID := map[string]*branch{}
		for _, s := range t.Spans {
			b := &branch{
				id: s.ID, root: t.Spans[0].ID, traceID: t.TraceID, kind: s.Kind, from: s.From, to: s.To,
				failed: s.Failed, unanswered: s.Unanswered, protocol: string(s.Protocol), verb: s.Verb,
			}
			if byID[s.ID] = b; s.Parent != nil {
				b.parent = byID[*s.Parent]
				b.traceID = cmp.Or(s.TraceID, b.parent.traceID)
			}
			f.branches = append(f.branches, b)
			for _, m := range s.Marks {
				f.marks[m.ID] = b
			}
			for _, id := range s.Events {
				if f.marks[id] == nil && !slices.Contains(f.messages[id], b) {
					f.messages[id] = append(f.messages[id], b)
				}
			}
		}
	}
	return f
}

// holds reports whether an event is a message of any of the traces.
func (f *forest) holds(id format.EventID) bool { return f != nil && f.messages[id] != nil }
