package trace

import (
	"slices"

	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/query/work"
)

// Work can pass between goroutines through memory, which no note shows, and equal bytes in a queue can have any producer.
// So rules of thumb place most spans, and each rule has counterexamples. This file keeps two invariants, whatever the rules say:
//
//   - A span is certain only if its parent's own handler made it, or a link, a traceparent or a record's id joins the two.
//   - If a process makes a call after a request has arrived, and that is proved to be no request's, then the request's
//     trace has the call or a caveat that covers it.

// A Basis is what the place of an uncertain span rests on.
type Basis string

// The bases.
const (
	Goroutine  Basis = "goroutine"
	Channel    Basis = "channel"
	Timer      Basis = "timer"
	Message    Basis = "message"
	EqualBytes Basis = "equal-bytes"
	Parent     Basis = "parent"
)

var bases = map[Basis]struct{ brief, why string }{
	Goroutine:  {"by a goroutine that it started", "a goroutine that the request started made these calls, and may also work for others"},
	Channel:    {"by a channel", "a goroutine made these calls after it took the request's value from a channel, and may also work for others"},
	Timer:      {"by a timer", "a function that the request set to run later made these calls, and may also work for others"},
	Message:    {"by its reader", "a goroutine made these calls after it read a message or a record, and may also work for others"},
	EqualBytes: {"by equal bytes", "these took a record with the same bytes as the request's, which an unrecorded producer could have given too"},
	Parent:     {"as its parent is", "these come of a span that is uncertain"},
}

// Brief puts a basis in a few words.
func (b Basis) Brief() string { return bases[b].brief }

var basisOfRoute = [...]Basis{
	work.ByGoroutine: Goroutine, work.ByChannel: Channel, work.ByTimer: Timer, work.AfterMessage: Message, work.ByHandler: "",
}

// basisOf returns what it rests on that an event is a request's. That is empty if it is proved.
func (n *node) basisOf(event uint64) Basis {
	return basisOfRoute[n.life.work.Route(event, work.Request(n.identity))]
}

// basisUnder returns what it rests on that a span is another's child. That is empty if it is proved.
func (n *node) basisUnder(parent *node) Basis {
	switch {
	case n.takes() && !slices.Contains(n.parents, parent) && n.record().Kind != protocols.Streamed:
		return EqualBytes
	case !slices.Contains(n.parents, parent), n.hasTraceparent:
		return ""
	}
	return parent.basisOf(n.identity)
}

// listUncertainSpans repeats the uncertain spans among the caveats, so that those alone tell all that is in doubt.
func (b *builder) listUncertainSpans() {
	at := map[Basis]int{}
	for _, s := range b.trace.Spans {
		if s.Uncertain == "" {
			continue
		}
		i, listed := at[s.Uncertain]
		if !listed {
			i, at[s.Uncertain] = len(b.trace.Uncertain), len(b.trace.Uncertain)
			b.trace.Uncertain = append(b.trace.Uncertain, Caveat{Span: *s.Parent, Why: bases[s.Uncertain].why, Drawn: true})
		}
		b.trace.Uncertain[i].Events = append(b.trace.Uncertain[i].Events, s.Events...)
	}
}

// listUnproved finds the calls that are proved to be no request's. Asking a queue for work is not counted.
func (l *life) listUnproved() {
	for _, n := range l.nodes {
		switch {
		case n.handles(), n.operation != nil && (n.operation.WaitsForRecords() || n.operation.PullsRecords()):
		case len(n.parents) == 0:
			l.unowned = append(l.unowned, n)
		case n.basisUnder(n.parents[0]) != "":
			l.unproved = append(l.unproved, n)
		}
	}
}

// laterUnproved returns the first few unproved calls that a request's process began after its arrival, but for the
// request's own and those that are named already. Those that are likely to be no request's come first.
func (n *node) laterUnproved(named map[*node]bool) (calls []*node) {
	for _, all := range [][]*node{n.life.unowned, n.life.unproved} {
		most := len(calls) + mostRivals/2
		for _, call := range all[firstAfter(all, n.first().Seq):] {
			if len(calls) == most {
				break
			}
			if !named[call] && !slices.Contains(call.parents, n) {
				calls = append(calls, call)
			}
		}
	}
	return calls
}
