package trace

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"

	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

const (
	// A request is sought this far before an event, and its work is followed this far after its last event, in µs.
	reach = links.Reach
	// This much more is replayed after work that has ended, since package work judges a channel by how it is used.
	hindsight = 5e6
	// A message between recorded processes is looked for this long around its call.
	transit = 1e6
	// Messages may go to and fro without end.
	maxDepth, maxSpans = 255, 20_000
)

// nodeAt returns the span that holds an event, or nil if there is none or more must be replayed first.
func (t *Tracer) nodeAt(s *window.Segment, seq uint64) *node {
	l := t.lifeAt(s)
	if l == nil {
		return nil
	}
	if n := cmp.Or(l.nodesOf[seq]...); n != nil {
		return n
	}
	t.want(s.Process, s.From-reach, s.From, false)
	// A search lists a later part of a body at the read or the write that carried it.
	c := t.in.RecordsFrom(s, seq)
	if !c.Next() || c.Record.Flags&abi.Carrier == 0 {
		return nil
	}
	var latest *node
	for _, n := range l.nodes {
		first := n.first()
		if first.Seq < seq && first.FD == c.Record.FD && n.requests == 1 {
			latest = n
		}
	}
	if latest == nil || latest.isMultiplexed() {
		return nil
	}
	return latest
}

// linked returns the span at the other end of a link, or nil.
func (t *Tracer) linked(link links.Link) *node {
	p := t.in.Process(link.Process)
	if p == nil || p.Segment(link.Seq) == nil {
		return nil
	}
	if l := t.lifeAt(p.Segment(link.Seq)); l != nil {
		return cmp.Or(l.nodesOf[link.Seq]...)
	}
	return nil
}

func (n *node) segment() *window.Segment { return n.life.process.Segment(n.first().Seq) }

// parent returns nil for a root. Of a batch's requests, it takes the last.
func (t *Tracer) parent(n *node) *node {
	if len(n.parents) > 0 {
		return n.parents[len(n.parents)-1]
	}
	first := n.first()
	if !n.handles() || n.isHeadless() {
		t.want(n.life.process, first.Time-reach, first.Time, true)
		return nil
	}
	if n.takes() {
		return t.producerOf(n)
	}
	if link, ok := t.links.Sender(n.segment(), &first.Record); ok {
		if sender := t.linked(link); sender != nil && !sender.handles() {
			return sender
		}
	}
	return nil
}

// isHeadless reports whether the span is of an RPC whose request was before its life.
func (n *node) isHeadless() bool {
	return (n.kind == Server || n.kind == Client) && n.first().Flags&abi.Reply != 0
}

// A lineage is a span's place in its tree.
type lineage struct {
	root  *node
	depth int
}

// rootOf returns the root of a span's tree. A chain of more than maxDepth is cut into several trees.
func (t *Tracer) rootOf(n *node, known map[*node]lineage) *node {
	var path []*node
	above := n
	for ; above != nil && known[above].root == nil; above = t.parent(above) {
		known[above] = lineage{root: above}
		path = append(path, above)
	}
	for _, below := range slices.Backward(path) {
		if parent := known[above]; above != nil && parent.depth < maxDepth {
			known[below] = lineage{parent.root, parent.depth + 1}
		}
		above = below
	}
	return known[n].root
}

// deliveries returns the spans that received a call or a message.
func (t *Tracer) deliveries(n *node) (children []*node) {
	if n.handles() || n.isHeadless() || len(n.puts()) > 0 {
		return nil
	}
	for _, link := range t.links.Deliveries(n.segment(), &n.first().Record) {
		if child := t.linked(link); child != nil && child.handles() {
			children = append(children, child)
			children = append(children, t.laterReads(child)...)
		}
	}
	return children
}

// laterReads returns the other spans that read some of the same write as a first.
func (t *Tracer) laterReads(n *node) (later []*node) {
	first, nodes := n.first(), n.life.nodes
	if first.Kind != abi.Read {
		return nil
	}
	write, _ := t.links.Sender(n.segment(), &first.Record)
	for _, next := range nodes[sort.Search(len(nodes), func(i int) bool { return nodes[i].first().Seq > first.Seq }):] {
		if e := next.first(); e.Kind == abi.Read && e.FD == first.FD {
			if same, _ := t.links.Sender(next.segment(), &e.Record); same != write {
				break
			}
			later = append(later, next)
		}
	}
	return later
}

// end is the time of the last thing that a span did within its process.
func (n *node) end() int64 {
	end := n.last().Time
	for _, child := range n.children {
		end = max(end, child.last().Time)
	}
	for _, e := range n.marks {
		end = max(end, e.Time)
	}
	return end
}

// A builder makes one trace.
type builder struct {
	*Tracer
	trace *Trace
	seen  map[*node]bool
	said  map[string]bool // of what is missing
}

func (t *Tracer) tree(root *node) *Trace {
	b := &builder{t, &Trace{Missing: []Caveat{}, Uncertain: []Caveat{}}, map[*node]bool{}, map[string]bool{}}
	b.visit(root, nil, "", 0)
	b.listUncertainSpans()
	if !t.isSmall() {
		b.trace.Limit = "the window is large, so work that a process left in memory, with no timer or goroutine to show it, is looked for only in the epochs of its spans"
	}
	b.trace.TraceID = cmp.Or(root.traceID, onlyTraceID(b.trace.Spans))
	return b.trace
}

func (b *builder) visit(n *node, parent *string, basis Basis, depth int) {
	if b.seen[n] {
		return
	}
	b.seen[n] = true
	if depth > maxDepth || len(b.trace.Spans) == maxSpans {
		b.lacks(*parent, fmt.Sprintf("the trace is cut short at %d spans, or %d levels", maxSpans, maxDepth))
		return
	}
	s := b.span(n)
	s.Parent, s.Uncertain = parent, basis
	b.trace.Spans = append(b.trace.Spans, s)
	deliveries := b.deliveries(n)
	b.addCaveats(n, &s, deliveries)
	b.followUp(n, &s)
	for _, child := range slices.Concat(n.children, deliveries, b.consumersOf(n, &s)) {
		below := child.basisUnder(n)
		if below == "" && basis != "" {
			below = Parent
		}
		b.visit(child, &s.ID, below, depth+1)
	}
}

// onlyTraceID returns the one trace id that some spans have, as when the first service has begun a trace. Otherwise it returns "".
func onlyTraceID(spans []Span) (id string) {
	for _, s := range spans {
		if id = cmp.Or(id, s.TraceID); s.TraceID != "" && s.TraceID != id {
			return ""
		}
	}
	return id
}

func (n *node) isUnanswered() bool { return !n.answered && (n.kind == Server || n.kind == Client) }

// id is the id of the span's first event, with a number after it if other spans begin there too.
func (n *node) id() string {
	id := n.life.process.Event(n.first().Seq).String()
	if i := slices.Index(n.life.nodesOf[n.first().Seq], n); i > 0 {
		return fmt.Sprint(id, "-", i+1)
	}
	return id
}

func (t *Tracer) span(n *node) Span {
	p, first := n.life.process, t.in.Describe(n.segment(), &n.first().Record)
	s := Span{
		ID: n.id(), Kind: n.kind, TraceID: n.traceID, Process: p.Name, Peer: first.Peer, Address: first.PeerAddress, Method: *first.Method,
		From: first.Time, To: window.Time(n.until()), Unanswered: n.isUnanswered(), Shared: len(n.parents) > 1,
	}
	for _, e := range slices.SortedFunc(slices.Values(slices.Concat(n.events, n.marks)), func(a, b *step) int { return cmp.Compare(a.Seq, b.Seq) }) {
		mark := Mark{ID: p.Event(e.Seq), Kind: inspect.KindOf(&e.Record), Time: window.Time(e.Time), Text: inspect.Readable(string(e.bytes))}
		if e.Kind == abi.Timer || e.Kind == abi.Output {
			mark.Uncertain = n.basisOf(e.Seq)
		}
		switch mark.Kind {
		case inspect.Send, inspect.Deliver:
			s.Events = append(s.Events, mark.ID)
		case timer:
			s.Events = append(s.Events, mark.ID)
			s.Marks = append(s.Marks, mark)
		case inspect.Fault:
			mark.Text, _, _ = strings.Cut(string(e.Data), "\n")
			fallthrough
		case inspect.Output:
			s.Marks = append(s.Marks, mark)
		}
		if e.FailsReply() {
			s.Outcome, s.Failed = abi.RefusedText, true
			if isGRPC(&n.first().Record) {
				s.Outcome = "Unavailable: " + s.Outcome
			}
		}
		if hasStatus(&e.Record) {
			s.Outcome = strings.TrimSuffix(mark.Text, ": ")
			s.Failed = isGRPC(&e.Record) && s.Outcome != "OK" || !isGRPC(&e.Record) && s.Outcome >= "400"
		}
	}
	if o := n.operation; o != nil {
		s.Method, s.Verb, s.Protocol, s.Failed = o.Name(), o.Verb, o.Protocol, o.Failed
		s.Statement, s.Answer, s.Outcome = inspect.Readable(o.Request), inspect.Readable(o.Answer), inspect.Readable(o.Outcome)
	}
	return s
}

// until is when a span ends. A caller that got no answer gave up at its request's deadline, or when it closed the connection.
func (n *node) until() int64 {
	switch {
	case n.kind == Consumer, n.kind == Server && !n.answered:
		return n.end()
	case !n.isUnanswered():
		return max(n.failedAt, n.last().Time)
	}
	for _, parent := range n.parents {
		if expiry := parent.expiryAfter(n); expiry != nil && (n.closed == 0 || expiry.Time < n.closed) {
			return expiry.Time
		}
	}
	return max(n.closed, n.last().Time)
}
