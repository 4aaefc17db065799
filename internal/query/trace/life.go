package trace

import (
	"cmp"
	"iter"
	"slices"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/query/work"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// This file relates the spans of one process to each other, once group.go has made them. Package work says which request each
// call is likely to be for, and that request's span becomes the call's parent. That is only a likelihood; evidence.go decides
// which of these are proved.

const timer inspect.Kind = "timer"

// A life is the spans of some consecutive segments of one process.
type life struct {
	process  *window.Process
	segments []*window.Segment
	events   map[uint64]*step
	messages []*step            // those that have identifiers, in order
	nodes    []*node            // in order of their first events
	nodesOf  map[uint64][]*node // by event; one write may carry several statements
	work     *work.Attribution
	hasNotes bool
	hangUps  map[uint64]bool // the reads that found the end of a stream of messages
	unowned  []*node         // the calls that are likely to be no request's
	unproved []*node         // those that are likely to be some request's, with no proof
	headless []*node         // the requests that came before it
	held     map[uint64]bool // the identities of the records that a client library has yet to hand to the service
}

// A node is a span within its process.
type node struct {
	life   *life
	kind   Kind
	events []*step // its sends and deliveries
	marks  []*step
	// identity is the number that package work knows it by: that of its first event, or see recordIdentity.
	identity uint64

	requests  int // of an RPC: how many have passed, or 0 if the first was before the life
	answered  bool
	closed    int64 // when its connection closed, if that was before any answer
	failedAt  int64 // when a fault gave it an error in place of a reply
	traceID   string
	operation *protocols.Operation
	wire      *wire // of an exchange with an outside server that is not decoded

	// Within the process, a call's parents are the requests that it is likely to be for. See evidence.go for what is proved.
	parents, children []*node
	doubts            map[work.Doubt][]*node // the calls that may be its children
	mayServe          []*node                // the requests that may be its parents
	awaited           []*node                // others' calls that it waited for
	hasTraceparent    bool                   // of a call: its traceparent is that of its one parent, and of no other request
}

func (n *node) first() *step { return n.events[0] }
func (n *node) last() *step  { return n.events[len(n.events)-1] }

// handles reports whether the span is work that came to its process.
func (n *node) handles() bool { return n.kind == Server || n.kind == Consumer }

func (t *Tracer) newLife(segments []*window.Segment) *life {
	l := &life{
		process: segments[0].Process, segments: segments, events: map[uint64]*step{}, nodesOf: map[uint64][]*node{}, hangUps: map[uint64]bool{}, held: map[uint64]bool{},
	}
	g := newGrouper(t, l)
	for _, s := range segments {
		log := t.logs[s]
		for i := range log.steps {
			g.add(s, &log.steps[i])
		}
		l.hasNotes = l.hasNotes || len(log.notes) > 0
	}
	g.finish()
	l.attribute(func(yield func(abi.Note) bool) { t.eachNote(segments, yield) })
	return l
}

// attribute relates the life's spans to each other.
func (l *life) attribute(notes iter.Seq[abi.Note]) {
	slices.SortStableFunc(l.nodes, byFirstEvent)
	for _, n := range l.nodes {
		for _, e := range slices.Concat(n.events, n.marks) {
			l.nodesOf[e.Seq] = append(l.nodesOf[e.Seq], n)
		}
		if n.kind == Server && n.isHeadless() {
			l.headless = append(l.headless, n)
		}
		if n.identity == 0 {
			n.identity = n.first().Seq
		} else {
			l.nodesOf[n.identity] = []*node{n}
		}
	}
	l.work = work.Follow(l.withRecords(notes), l.role)
	l.splitExchanges()
	l.adoptCalls()
	l.adoptAwaited()
	l.doubtForeignCalls()
	l.adoptMarks()
	l.listUnproved()
}

func byFirstEvent(a, b *node) int { return cmp.Compare(a.first().Seq, b.first().Seq) }

func (t *Tracer) eachNote(segments []*window.Segment, yield func(abi.Note) bool) {
	for i, s := range segments {
		fellBack := i > 0 && segments[i-1].IsExact() && !s.IsExact() // neither segment has the notes of that moment
		if fellBack && !yield(abi.Note{Kind: abi.NoteLost}) {
			return
		}
		for _, batch := range t.logs[s].notes {
			var coder abi.NoteCoder
			for n, rest, ok := coder.Next(batch); ok; n, rest, ok = coder.Next(rest) {
				if !yield(n) {
					return
				}
			}
		}
	}
}

// role tells package work what an event is.
func (l *life) role(seq uint64) work.Event {
	e, n := l.events[seq], cmp.Or(l.nodesOf[seq]...)
	switch {
	case seq == recordIdentity:
		return work.Event{Handles: true, Unlogged: true}
	case seq&recordIdentity != 0:
		return work.Event{Handles: n.handles(), Calls: !n.handles(), Request: work.Request(seq), Unlogged: true}
	case e == nil:
		return work.Event{}
	case n != nil && n.operation != nil && e.Kind == abi.Read:
		return l.roleOfRead(seq)
	case n == nil:
		return work.Event{Timer: e.Kind == abi.Timer, Handles: e.Opens(), Consumes: l.hangUps[seq]}
	case !n.handles():
		tries := n.operation != nil && n.operation.TriesForRecords()
		return work.Event{Calls: e == n.first(), Consumes: tries || n.operation != nil && n.operation.WaitsForRecords(), Tries: tries}
	case e.Kind == abi.Send:
		return work.Event{Answers: e == n.last(), Request: work.Request(n.first().Seq)}
	}
	return work.Event{Handles: !n.answered || n.kind == Server, Request: work.Request(n.first().Seq), Awaited: n.kind == Server}
}

// roleOfRead is role for a read from a store. Its goroutine handles any record that it completed; of several, it is not known which when.
func (l *life) roleOfRead(seq uint64) (e work.Event) {
	for _, n := range l.nodesOf[seq] {
		e.Tries = e.Tries || n.operation != nil && n.operation.TriesForRecords()
		e.Fetches = e.Fetches || n.operation != nil && n.operation.MayTakeUnseen()
		if n.identity&takenIdentity != 0 && n.last().Seq == seq {
			e.Consumes, e.Records = true, append(e.Records, work.Request(n.identity))
			e.Queue = n.record().Queue
		}
	}
	if len(e.Records) == 1 {
		e.Request, e.Records = e.Records[0], nil
	}
	return e
}

func (l *life) request(r work.Request) *node {
	nodes := l.nodesOf[uint64(r)]
	return nodes[slices.IndexFunc(nodes, (*node).handles)]
}

// adoptCalls gives each call to the requests that it was made for. The services' own trace id overrules the notes, if just one
// request has it, and the call lies within that.
func (l *life) adoptCalls() {
	byTraceID := map[string][]*node{}
	for _, n := range l.nodes {
		if n.handles() {
			byTraceID[n.traceID] = append(byTraceID[n.traceID], n)
			continue
		}
		causes, _ := l.work.Causes(n.identity)
		if same := byTraceID[n.traceID]; n.traceID != "" && len(same) == 1 {
			named := []work.Cause{{Request: work.Request(same[0].first().Seq)}}
			if !same[0].answered || same[0].last().Seq > n.last().Seq || slices.Equal(causes, named) {
				causes, n.hasTraceparent = named, true
			}
		}
		for _, c := range causes {
			request := l.request(c.Request)
			if request.takes() && n.operation != nil && n.operation.PullsRecords() { // its consumer has finished with that record
				continue
			}
			request.adopt(n, c.Doubt)
		}
	}
}

func (n *node) adopt(call *node, doubt work.Doubt) {
	if doubt == work.Likely {
		n.children = append(n.children, call)
		call.parents = append(call.parents, n)
		return
	}
	if n.doubts == nil {
		n.doubts = map[work.Doubt][]*node{}
	}
	n.doubts[doubt] = append(n.doubts[doubt], call)
	call.mayServe = append(call.mayServe, n)
}

// adoptMarks gives each timer and output to its request.
func (l *life) adoptMarks() {
	for seq, e := range l.events {
		if e.Kind != abi.Timer && e.Kind != abi.Output {
			continue
		}
		if causes, _ := l.work.Causes(seq); len(causes) == 1 && causes[0].Doubt == work.Likely {
			n := l.request(causes[0].Request)
			n.marks = append(n.marks, e)
		}
	}
	for _, n := range l.nodes {
		slices.SortFunc(n.marks, func(a, b *step) int { return cmp.Compare(a.Seq, b.Seq) })
		// A timer that fires after all else is one that was left running, such as a connection's idle timeout.
		end := n.last().Seq
		for _, child := range n.children {
			if end = max(end, child.last().Seq); child.kind == Client && !child.answered {
				end = max(end, cmp.Or(n.expiryAfter(child), child.last()).Seq)
			}
		}
		for len(n.marks) > 0 && n.marks[len(n.marks)-1].Kind == abi.Timer && n.marks[len(n.marks)-1].Seq > end {
			n.marks = n.marks[:len(n.marks)-1]
		}
		for _, e := range n.marks {
			l.nodesOf[e.Seq] = []*node{n}
		}
	}
}

// expiryAfter returns the request's first deadline that passed after a call began, or nil.
func (n *node) expiryAfter(call *node) *step {
	for _, e := range n.marks {
		if e.Seq > call.first().Seq && n.life.work.Expiries[e.Seq] {
			return e
		}
	}
	return nil
}
