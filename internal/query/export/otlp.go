package export

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/window"
)

// spansAtOnce is how many of a process's spans share one description of it.
const spansAtOnce = 64

var spanKinds = map[trace.Kind]ptrace.SpanKind{
	trace.Server: ptrace.SpanKindServer, trace.Client: ptrace.SpanKindClient,
	trace.Producer: ptrace.SpanKindProducer, trace.Consumer: ptrace.SpanKindConsumer,
}

// A tracer writes the spans of requests' traces as OTLP. Any other event is an instant.
type tracer struct {
	source
	requests requestWriter
	spans    map[*window.Process][]ptrace.Span
	calls    map[callSide]*branch    // the latest of each, for the later parts of its bodies
	beneath  map[format.EventID]bool // the messages that a span had no place for, and that are instants beneath it
}

type callSide struct {
	process *window.Process
	fd      int32
	stream  uint64
}

// putAttributes takes keys and values in turn, and leaves out the values that are empty.
func putAttributes(to pcommon.Map, pairs ...string) {
	for pair := range slices.Chunk(pairs, 2) {
		if pair[1] != "" {
			to.PutStr(pair[0], validUTF8(pair[1]))
		}
	}
}

// validUTF8 replaces the bytes that JSON cannot hold, which pdata would write as they are.
func validUTF8(text string) string { return strings.ToValidUTF8(text, "\ufffd") }

// spanIDs are in hexadecimal. A root's parent is "".
type spanIDs struct{ trace, span, parent string }

func newSpan(ids spanIDs, name string, kind ptrace.SpanKind, from, to time.Time) ptrace.Span {
	s := ptrace.NewSpan()
	s.SetTraceID(pcommon.TraceID(decodeID(ids.trace, 16)))
	s.SetSpanID(pcommon.SpanID(decodeID(ids.span, 8)))
	s.SetParentSpanID(pcommon.SpanID(decodeID(ids.parent, 8)))
	s.SetName(validUTF8(name))
	s.SetKind(kind)
	s.SetStartTimestamp(pcommon.NewTimestampFromTime(from))
	s.SetEndTimestamp(pcommon.NewTimestampFromTime(to))
	return s
}

// decodeID returns zeros, which mean no id, unless the text is size bytes in hexadecimal.
func decodeID(text string, size int) []byte {
	id, err := hex.DecodeString(text)
	if err != nil || len(id) != size {
		return make([]byte, size)
	}
	return id
}

func newOTLP(w io.Writer, from source) encoder {
	return &tracer{
		source: from, requests: requestWriter{source: from, out: w, limit: maxRequest},
		spans: map[*window.Process][]ptrace.Span{}, calls: map[callSide]*branch{}, beneath: map[format.EventID]bool{},
	}
}

func (t *tracer) add(e *event) error {
	side, branches := callSide{e.segment.Process, e.fd, e.stream}, t.forest.messages[e.id]
	switch {
	case !e.wanted:
	case e.kind == inspect.More:
		t.instant(e, t.calls[side])
	case len(branches) == 0:
		t.instant(e, t.forest.marks[e.id])
	default:
		t.calls[side] = branches[0]
		for _, b := range branches {
			if other := b.add(e); other != nil && other.body+other.fields+other.metadata != "" && !t.beneath[other.id] {
				t.beneath[other.id] = true
				t.instant(other, b)
			}
		}
	}
	return t.requests.err
}

// add keeps a span's first event, and its first reply or else its status. It returns the event that it has no place for, or nil.
// Segments come in no order.
func (b *branch) add(e *event) *event {
	isReply := e.kind == inspect.Send && b.kind == trace.Server || e.kind == inspect.Deliver && b.kind == trace.Client
	switch {
	case !isReply && (b.first == nil || e.id.Seq < b.first.id.Seq):
		b.first, e = e, b.first
	case isReply && (b.reply == nil || e.status.grpc != "" || b.reply.status.grpc == "" && e.id.Seq < b.reply.id.Seq):
		b.reply, e = e, b.reply
	}
	return e
}

func (t *tracer) finish(report *Report) error {
	t.writeBranches()
	for p := range t.spans {
		t.flush(p)
	}
	err := t.requests.close()
	report.Requests = t.requests.count
	return err
}

// writeBranches encodes the spans of the traces on all cores, a bounded number at a time.
func (t *tracer) writeBranches() {
	byProcess := map[*window.Process][]*branch{}
	for _, b := range t.forest.branches {
		if b.first != nil || b.reply != nil {
			byProcess[b.process()] = append(byProcess[b.process()], b)
		}
	}
	var lists [][]*branch
	for _, branches := range byProcess {
		lists = slices.AppendSeq(lists, slices.Chunk(branches, spansAtOnce))
	}
	const listsAtOnce = 256
	for lists := range slices.Chunk(lists, listsAtOnce) {
		elements, errs := make([][]string, len(lists)), make([]error, len(lists))
		parallel.For(len(lists), func(i int) {
			spans := make([]ptrace.Span, len(lists[i]))
			for j, b := range lists[i] {
				spans[j] = t.span(b)
			}
			elements[i], errs[i] = t.requests.elements(lists[i][0].process(), spans)
		})
		for i := range elements {
			t.requests.appendAll(elements[i], errs[i])
		}
	}
}

func (b *branch) process() *window.Process { return cmp.Or(b.first, b.reply).segment.Process }

func (t *tracer) span(b *branch) ptrace.Span {
	e := cmp.Or(b.first, b.reply)
	ids := spanIDs{trace: t.traceID(b), span: t.id(16, b.id), parent: t.nearestID(b.parent)}
	if e.trace == ids.trace && (ids.parent == "" || b.parent.traceID != b.traceID) {
		ids.parent = e.parent
	}
	s := newSpan(ids, cmp.Or(b.verb, e.method, e.title()), spanKinds[b.kind], b.from, b.to)
	system := "db.system.name"
	if b.kind != trace.Client {
		system = "messaging.system"
	}
	putAttributes(s.Attributes(), "peer.service", e.peer, system, b.protocol, "reprise.uncertain", string(b.uncertain))
	if b.first != nil {
		describe(s, "reprise.", b.first)
	}
	if b.reply != nil {
		describe(s, "reprise.reply.", b.reply)
	}
	if b.failed && b.protocol != "" {
		s.Status().SetCode(ptrace.StatusCodeError)
	}
	if b.unanswered || b.first == nil {
		putAttributes(s.Attributes(), "reprise.unpaired", "what was exported holds no request or reply to go with this")
	}
	return s
}

// instant writes an event that is no span's message, beneath a span if that is not nil.
func (t *tracer) instant(e *event, parent *branch) {
	ids := spanIDs{trace: t.id(32, cmp.Or(t.about, e.id.String())), span: t.id(16, e.id, e.kind, e.part), parent: t.nearestID(parent)}
	if parent != nil {
		ids.trace = t.traceID(parent)
	}
	s := newSpan(ids, e.title(), ptrace.SpanKindInternal, e.time, e.time)
	putAttributes(s.Attributes(), "peer.service", e.peer)
	describe(s, "reprise.", e)
	t.keep(e.segment.Process, s)
}

func (t *tracer) traceID(b *branch) string { return cmp.Or(b.traceID, t.id(32, b.root)) }

// nearestID returns the id of a span or of its nearest ancestor that is exported, or "" if there is none.
func (t *tracer) nearestID(b *branch) string {
	for ; b != nil; b = b.parent {
		if b.first != nil || b.reply != nil {
			return t.id(16, b.id)
		}
	}
	return ""
}

// describe adds one of a span's events to it.
func describe(s ptrace.Span, prefix string, e *event) {
	putAttributes(s.Attributes(),
		prefix+"event", e.id.String(), prefix+"detail", e.detail, prefix+"order", e.order(), prefix+"bytes", e.sizeText(),
		prefix+"fields", e.fields, prefix+"body", e.body, prefix+"metadata", e.metadata, "rpc.response.status_code", e.status.grpc,
	)
	if e.status.http != 0 {
		s.Attributes().PutInt("http.response.status_code", int64(e.status.http))
	}
	if e.status.isError(s.Kind()) {
		s.Status().SetCode(ptrace.StatusCodeError)
		s.Status().SetMessage(validUTF8(e.status.String()))
	}
}

// serverErrors are the gRPC codes that OpenTelemetry counts as a server's errors.
var serverErrors = []string{"Unknown", "DeadlineExceeded", "Unimplemented", "Internal", "Unavailable", "DataLoss"}

// isError reports whether a status makes a span of some kind an error. A 4xx and the other gRPC codes are only the client's.
func (s status) isError(kind ptrace.SpanKind) bool {
	if s.grpc == "" {
		return s.http >= 500 || s.http >= 400 && kind == ptrace.SpanKindClient
	}
	isServer := kind == ptrace.SpanKindServer || kind == ptrace.SpanKindProducer // which sends the status of a stream
	return s.grpc != "OK" && (!isServer || slices.Contains(serverErrors, s.grpc))
}

func (t *tracer) keep(p *window.Process, s ptrace.Span) {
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
