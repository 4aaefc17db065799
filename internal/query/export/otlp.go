package export

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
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

// A tracer turns events into OTLP spans. An RPC is two spans, its client's and beneath that
// its server's, each from the request to the first reply. Any other message is two instants.
//
// A recording does not say which handler made which call, and the tracer does not guess. Spans are
// joined only by the services' own trace context, or by being about the same text.
type tracer struct {
	source
	requests requestWriter
	spans    map[*window.Process][]span
	open     map[opening]*event // requests whose replies have not come
	strays   []*event           // those that have no other half in their own segment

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
	Status     spanStatus  `json:"status,omitzero"`
}

const statusError = 2

type spanStatus struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
}

type attribute struct {
	Key   string `json:"key"`
	Value value  `json:"value"`
}

type value struct {
	Text   string `json:"stringValue,omitempty"`
	Number int    `json:"intValue,omitempty,string"`
}

// attributes takes keys and values in turn, and leaves out those that are empty.
func attributes(pairs ...string) (all []attribute) {
	for pair := range slices.Chunk(pairs, 2) {
		if pair[1] != "" {
			all = append(all, attribute{pair[0], value{Text: pair[1]}})
		}
	}
	return all
}

func newOTLP(w io.Writer, from source) encoder {
	return &tracer{
		source: from, requests: requestWriter{source: from, out: w, limit: maxRequest},
		spans: map[*window.Process][]span{}, open: map[opening]*event{}, senders: map[string]bool{},
	}
}

func kindOf(e *event) int {
	sent := e.kind == inspect.Send
	switch {
	case !sent && e.kind != inspect.Deliver:
		return internalSpan
	case e.call != 0 && !e.item && sent == e.reply:
		return serverSpan
	case e.call != 0 && !e.item:
		return clientSpan
	case sent:
		return producerSpan
	}
	return consumerSpan
}

func (t *tracer) add(e *event) error {
	kind := kindOf(e)
	if kind == serverSpan || kind == clientSpan {
		t.pair(e, e.segment, func(e *event) { t.strays = append(t.strays, e) })
	} else {
		t.span(e, nil)
	}
	return t.requests.err
}

// pair joins a reply to the request before it.
func (t *tracer) pair(e *event, within *window.Segment, stray func(*event)) {
	key := opening{e.segment.Process, within, e.call, kindOf(e)}
	request, open := t.open[key]
	switch {
	case e.reply && open:
		delete(t.open, key)
		t.span(request, e)
	case e.reply:
		stray(e)
	default:
		t.open[key] = e
		if open { // an outside peer's descriptor has been used again
			stray(request)
		}
	}
}

func (t *tracer) finish(report *Report) error {
	alone := func(e *event) { t.span(e, nil) }
	strays := slices.AppendSeq(t.strays, maps.Values(t.open))
	clear(t.open)
	slices.SortFunc(strays, func(a, b *event) int { return causal.Compare(a.stamp(), b.stamp()) })
	for _, e := range strays {
		t.pair(e, nil, alone)
	}
	for _, e := range t.open {
		alone(e)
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
	err := t.requests.close()
	report.Requests = t.requests.count
	return err
}

// span makes one of an event, and of its reply if that is not nil.
func (t *tracer) span(first, reply *event) {
	if !first.wanted && (reply == nil || !reply.wanted) {
		return
	}
	s := span{Name: first.title(), Kind: kindOf(first), Start: first.time.UnixNano(), End: first.time.UnixNano()}
	s.Attributes = attributes("peer.service", first.peer)
	s.describe("reprise.", first)
	switch {
	case reply != nil:
		s.Name = first.method
		s.End = reply.time.UnixNano()
		s.describe("reprise.reply.", reply)
	case s.Kind == serverSpan, s.Kind == clientSpan:
		s.Attributes = append(s.Attributes, attributes("reprise.unpaired", "what was exported holds no request or reply to go with this")...)
	}

	// Both ends of a message derive the same ids from its flow.
	shared := fmt.Sprint(first.flow)
	if first.flow == 0 {
		shared = fmt.Sprint(first.id, first.kind, first.part)
	}
	s.TraceID = cmp.Or(first.trace, t.id(32, cmp.Or(t.about, shared)))
	s.ParentID = first.parent
	s.SpanID = t.id(16, shared, s.Kind)
	if first.flow != 0 && first.kind == inspect.Deliver {
		sender := map[int]int{serverSpan: clientSpan, clientSpan: serverSpan, consumerSpan: producerSpan}[s.Kind]
		// One write may arrive in several reads, and each is a span of its own.
		s.SpanID = t.id(16, shared, s.Kind, first.id)
		t.children = append(t.children, child{s, first.segment.Process, t.id(16, shared, sender)})
		return
	}
	if first.flow != 0 {
		t.senders[s.SpanID] = true
	}
	t.keep(first.segment.Process, s)
}

// describe adds one of the span's events to it.
func (s *span) describe(prefix string, e *event) {
	s.Attributes = append(s.Attributes, attributes(
		prefix+"event", e.id.String(), prefix+"detail", e.detail, prefix+"order", e.order(), prefix+"bytes", e.sizeText(),
		prefix+"fields", e.fields, prefix+"body", e.body, prefix+"metadata", e.metadata, "rpc.response.status_code", e.status.grpc,
	)...)
	if e.status.http != 0 {
		s.Attributes = append(s.Attributes, attribute{"http.response.status_code", value{Number: e.status.http}})
	}
	// OpenTelemetry counts a 4xx as the client's error, and not the server's.
	if e.status.http >= 500 || e.status.http >= 400 && s.Kind == clientSpan || e.status.grpc != "" && e.status.grpc != "OK" {
		s.Status = spanStatus{Code: statusError, Message: e.status.String()}
	}
}

func (t *tracer) keep(p *window.Process, s span) {
	t.spans[p] = append(t.spans[p], s)
	if len(t.spans[p]) == spansAtOnce {
		t.flush(p)
	}
}

func (t *tracer) id(digits int, of ...any) string {
	return format.Sum(fmt.Appendln([]byte(t.window), of...)).String()[:digits]
}

func (t *tracer) flush(p *window.Process) {
	t.requests.add(p, t.spans[p])
	delete(t.spans, p)
}
