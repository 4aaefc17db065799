package export

import (
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/window"
)

// A span is read with these types, and not with the library that wrote it.
type span struct {
	TraceID, SpanID string
	ParentID        string `json:"parentSpanId"`
	Name            string
	Kind            int
	Start           uint64 `json:"startTimeUnixNano,string"`
	End             uint64 `json:"endTimeUnixNano,string"`
	Attributes      []attribute
	Status          struct {
		Code    int
		Message string
	}
}

type attribute struct {
	Key   string
	Value struct {
		Text   string `json:"stringValue"`
		Number int    `json:"intValue,string"`
	}
}

// These are OTLP's numbers.
const consumerSpan, statusError = 5, 2

func traced(traces []*trace.Trace, events ...*event) (file string, report Report) {
	var out strings.Builder
	tracer := newOTLP(&out, source{forest: forestOf(traces)})
	segment := &window.Segment{Process: new(window.Process)}
	for i, e := range events {
		e.wanted, e.segment, e.id = true, segment, format.EventID{Seq: uint64(i)}
		must(0, tracer.add(e))
	}
	must(0, tracer.finish(&report))
	return out.String(), report
}

func has(s span, key string) bool {
	return slices.ContainsFunc(s.Attributes, func(a attribute) bool { return a.Key == key })
}

func TestEveryRequestFitsACollector(t *testing.T) {
	events := []*event{{kind: inspect.Send, body: strings.Repeat("\x00", 4<<20)}} // JSON takes six bytes for each
	for range 100 {
		events = append(events, &event{kind: inspect.Send, body: strings.Repeat("x", 500_000)})
	}
	file, report := traced(nil, events...)
	for line := range strings.Lines(file) {
		if len(line) > 20<<20 {
			t.Errorf("a request has %d bytes", len(line))
		}
	}
	spans := spansOf(file)
	if len(spans) != len(events) || report.Requests != strings.Count(file, "\n") {
		t.Fatalf("%d events gave %d spans, in %d lines; the report is %+v", len(events), len(spans), strings.Count(file, "\n"), report)
	}
	for i, s := range spans {
		if has(s, "reprise.truncated") != (i == 0) {
			t.Errorf("span %d is wrongly marked as truncated, or as whole", i)
		}
	}
}

func TestBytesThatAreNotTextLeaveTheJSONValid(t *testing.T) {
	file, _ := traced(nil, &event{kind: inspect.Send, method: "GET /\xff", body: "\xfe\x00\"<"})
	if !utf8.ValidString(file) || len(spansOf(file)) != 1 {
		t.Errorf("got %q", file)
	}
}

func TestAnEmptyExportIsOneRequest(t *testing.T) {
	if file, _ := traced(nil); file != `{"resourceSpans":[]}`+"\n" {
		t.Errorf("got %q", file)
	}
}

func TestAReplyKeepsItsMarkOfUncertainOrder(t *testing.T) {
	call := trace.Span{Kind: trace.Client, Events: []format.EventID{{Seq: 0}, {Seq: 1}}}
	file, _ := traced([]*trace.Trace{{Spans: []trace.Span{call}}}, &event{kind: inspect.Send, call: 1}, &event{kind: inspect.Deliver, call: 1, reply: true, uncertain: true})
	if spans := spansOf(file); len(spans) != 1 || !has(spans[0], "reprise.reply.order") || has(spans[0], "reprise.order") {
		t.Errorf("got %s", file)
	}
}

func BenchmarkOTLP(b *testing.B) {
	events := make([]*event, 10_000)
	for i := range events {
		events[i] = &event{kind: inspect.Send, peer: "ledger", body: strings.Repeat("x", 200)}
	}
	for b.Loop() {
		traced(nil, events...)
	}
}
