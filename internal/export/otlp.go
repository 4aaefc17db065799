package export

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/inspect"
	"reprise.dev/reprise/internal/window"
)

// The kinds of span.
const (
	internalSpan = iota + 1
	serverSpan
	clientSpan
	producerSpan
	consumerSpan
)

// spansAtOnce is how many of a process's spans share one description of it.
const spansAtOnce = 64

// A tracer writes one OTLP request, in JSON. An RPC is two spans, its client's and beneath that
// its server's, each from the request to the first reply. Any other message is two instants.
//
// A recording does not say which handler made which call, and the tracer does not guess. Spans are
// joined only by the services' own trace context, or by being about the same text.
type tracer struct {
	source
	out     io.Writer
	begun   bool
	spans   map[*window.Process][]span
	open    map[opening]line // requests whose replies have not come
	strays  []line           // those that have no other half in their own segment
	lastErr error

	senders  map[string]bool // the ids of the spans that a delivery may hang beneath
	children []child
}

// A child is the span of a delivery. It hangs beneath its sender's if that is exported too, which is known only at the end.
type child struct {
	span
	process *window.Process
	sender  string
}

// An opening is one side of a call, within a segment or, if that is nil, a process.
type opening struct {
	process *window.Process
	segment *window.Segment
	call    uint64
	kind    int
}

type span struct {
	TraceID    string      `json:"traceId"`
	SpanID     string      `json:"spanId"`
	ParentID   string      `json:"parentSpanId,omitempty"`
	Name       string      `json:"name"`
	Kind       int         `json:"kind"`
	Start      int64       `json:"startTimeUnixNano,string"`
	End        int64       `json:"endTimeUnixNano,string"`
	Attributes []attribute `json:"attributes"`
}

type attribute struct {
	Key   string `json:"key"`
	Value struct {
		Text string `json:"stringValue"`
	} `json:"value"`
}

// attributes takes keys and values in turn, and leaves out those that are empty.
func attributes(pairs ...string) (all []attribute) {
	for pair := range slices.Chunk(pairs, 2) {
		a := attribute{Key: pair[0]}
		if a.Value.Text = pair[1]; pair[1] != "" {
			all = append(all, a)
		}
	}
	return all
}

func newOTLP(w io.Writer, from source) encoder {
	t := &tracer{source: from, out: w, spans: map[*window.Process][]span{}, open: map[opening]line{}, senders: map[string]bool{}}
	t.write([]byte(`{"resourceSpans":[`))
	return t
}

func kindOf(l line) int {
	switch sent := l.Kind == inspect.Send; {
	case !sent && l.Kind != inspect.Deliver:
		return internalSpan
	case l.Call != 0 && !l.Item && sent == l.Reply:
		return serverSpan
	case l.Call != 0 && !l.Item:
		return clientSpan
	case sent:
		return producerSpan
	}
	return consumerSpan
}

func (t *tracer) add(l line) error {
	switch kind := kindOf(l); {
	case kind == serverSpan, kind == clientSpan:
		t.pair(l, l.Segment, func(l line) { t.strays = append(t.strays, l) })
	case kind != internalSpan, l.Kind == inspect.More, t.about != "": // with no trace to join, an output says nothing here
		t.span(l, line{})
	}
	return t.lastErr
}

// pair joins a reply to the request before it.
func (t *tracer) pair(l line, within *window.Segment, stray func(line)) {
	key := opening{l.Segment.Process, within, l.Call, kindOf(l)}
	request, open := t.open[key]
	switch {
	case l.Reply && open:
		delete(t.open, key)
		t.span(request, l)
	case l.Reply:
		stray(l)
	default:
		if t.open[key] = l; open { // an outside peer's descriptor has been used again
			stray(request)
		}
	}
}

func (t *tracer) finish() error {
	alone := func(l line) { t.span(l, line{}) }
	strays := slices.AppendSeq(t.strays, maps.Values(t.open))
	clear(t.open)
	slices.SortFunc(strays, func(a, b line) int { return causal.Compare(a.Stamp(), b.Stamp()) })
	for _, l := range strays {
		t.pair(l, nil, alone)
	}
	for _, l := range t.open {
		alone(l)
	}
	for _, c := range t.children {
		if t.senders[c.sender] {
			c.ParentID = c.sender
		}
		t.keep(c.process, c.span)
	}
	for p := range t.spans {
		t.flush(p)
	}
	t.write([]byte("\n]}\n"))
	return t.lastErr
}

// span makes one of an event, and of its reply if it has one.
func (t *tracer) span(first, reply line) {
	if !first.wanted && !reply.wanted {
		return
	}
	s := span{Name: title(first.Line), Kind: kindOf(first), Start: first.Time.UnixNano(), End: first.Time.UnixNano()}
	s.Attributes = attributes("reprise.event", first.ID.String(), "peer.service", first.Peer, "reprise.detail", first.Detail, "reprise.order", order(first.Line), "reprise.body", first.body, "reprise.metadata", first.metadata)
	isCall := s.Kind == serverSpan || s.Kind == clientSpan
	switch {
	case reply.Line != nil:
		s.Name, s.End = method(first.Line), reply.Time.UnixNano()
		s.Attributes = append(s.Attributes, attributes("reprise.reply.event", reply.ID.String(), "reprise.reply.body", reply.body, "reprise.reply.metadata", reply.metadata)...)
	case isCall:
		s.Attributes = append(s.Attributes, attributes("reprise.unpaired", "what was exported holds no request or reply to go with this")...)
	}

	// Both ends of a message must arrive at the same ids, with no word between them.
	shared := fmt.Sprint(first.Flow)
	if first.Flow == 0 {
		shared = fmt.Sprint(first.ID, first.Kind, first.body)
	}
	s.TraceID, s.ParentID = trace(first.Line)
	if s.TraceID == "" {
		s.TraceID = t.id(32, cmp.Or(t.about, shared))
	}
	if s.SpanID = t.id(16, shared, s.Kind); first.Flow != 0 && first.Kind == inspect.Deliver {
		sender := map[int]int{serverSpan: clientSpan, clientSpan: serverSpan, consumerSpan: producerSpan}[s.Kind]
		// One write may arrive in several reads, and each is a span of its own.
		s.SpanID = t.id(16, shared, s.Kind, first.ID)
		t.children = append(t.children, child{s, first.Segment.Process, t.id(16, shared, sender)})
		return
	}
	if first.Flow != 0 {
		t.senders[s.SpanID] = true
	}
	t.keep(first.Segment.Process, s)
}

func (t *tracer) keep(p *window.Process, s span) {
	if t.spans[p] = append(t.spans[p], s); len(t.spans[p]) == spansAtOnce {
		t.flush(p)
	}
}

func (t *tracer) id(digits int, of ...any) string {
	return format.Sum(fmt.Appendln([]byte(t.window), of...)).String()[:digits]
}

func (t *tracer) flush(p *window.Process) {
	type object = map[string]any
	text, err := json.Marshal(object{
		"resource": object{"attributes": attributes(
			"service.name", cmp.Or(p.Service, p.Name), "service.instance.id", p.Name, "host.name", p.Host,
			"reprise.cluster", p.Cluster, "reprise.window", t.window, "reprise.caveat", t.caveat,
		)},
		"scopeSpans": []object{{"scope": object{"name": "reprise"}, "spans": t.spans[p]}},
	})
	delete(t.spans, p)
	if t.lastErr = cmp.Or(t.lastErr, err); t.begun {
		t.write([]byte(","))
	}
	t.begun = true
	t.write(append([]byte("\n"), text...))
}

func (t *tracer) write(text []byte) {
	if t.lastErr == nil {
		_, t.lastErr = t.out.Write(text)
	}
}
