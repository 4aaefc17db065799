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
	uncertain         trace.Basis
	protocol, verb    string // of an operation of a store or a queue

	first, reply *event // filled in by the encoder
}

// A forest is the traces of the events that are exported.
type forest struct {
	branches []*branch
	messages map[format.EventID][]*branch
	marks    map[format.EventID]*branch
}

// tracingFirst keeps the events from an encoder until the replay has ended, and their requests can be traced.
type tracingFirst struct {
	encoder
	trace  func([]format.EventID) error
	events []*event
}

func (t *tracingFirst) add(e *event) error {
	if e.wanted || e.kind == inspect.Output {
		t.events = append(t.events, e)
	}
	return nil
}

func (t *tracingFirst) finish(report *Report) error {
	inOrder := slices.DeleteFunc(slices.Clone(t.events), func(e *event) bool { return e.kind == inspect.More })
	slices.SortFunc(inOrder, func(a, b *event) int {
		return cmp.Or(a.time.Compare(b.time), cmp.Compare(a.segment.Process.ID, b.segment.Process.ID), cmp.Compare(a.id.Seq, b.id.Seq))
	})
	ids := make([]format.EventID, len(inOrder))
	for i, e := range inOrder {
		ids[i] = e.id
	}
	if err := t.trace(ids); err != nil {
		return err
	}
	for _, e := range t.events {
		if err := t.encoder.add(e); err != nil {
			return err
		}
	}
	return t.encoder.finish(report)
}

// traceHolding traces the messages and outputs that hold an export's text.
func (f *forest) traceHolding(ctx context.Context, tracer *trace.Tracer, o Options, holds func(*inspect.Event) bool) error {
	in := tracer.Inspector()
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
		return err
	}
	return f.trace(ctx, tracer, chosen)
}

// trace makes f the traces of some events.
func (f *forest) trace(ctx context.Context, tracer *trace.Tracer, events []format.EventID) error {
	traces, err := tracer.Traces(ctx, events)
	*f = *forestOf(traces)
	return err
}

func forestOf(traces []*trace.Trace) *forest {
	f := &forest{messages: map[format.EventID][]*branch{}, marks: map[format.EventID]*branch{}}
	for _, t := range traces {
		byID := map[string]*branch{}
		for _, s := range t.Spans {
			b := &branch{
				id: s.ID, root: t.Spans[0].ID, traceID: t.TraceID, kind: s.Kind, from: s.From, to: s.To,
				failed: s.Failed, unanswered: s.Unanswered, uncertain: s.Uncertain, protocol: string(s.Protocol), verb: s.Verb,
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
func (f *forest) holds(id format.EventID) bool { return f.messages[id] != nil }
