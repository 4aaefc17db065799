package export

import (
	"cmp"
	"io"
	"strings"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"reprise.dev/reprise/internal/window"
)

// maxRequest is a little under the 20 MiB that a collector's HTTP receiver accepts by default.
const maxRequest = 20_000_000

// A requestWriter writes spans as OTLP requests in JSON, one on each line, as OpenTelemetry's file exporter does.
type requestWriter struct {
	source
	out   io.Writer
	limit int // on a line, in bytes

	count int // of the requests that have been begun
	size  int // of the open request; 0 if there is none
	err   error
}

const requestStart, requestEnd = `{"resourceSpans":[`, "]}\n"

// add writes some spans of one process.
func (w *requestWriter) add(p *window.Process, spans []ptrace.Span) {
	w.appendAll(w.elements(p, spans))
}

// elements returns some spans of one process as elements of a request's list, each of which fits in a request.
// It is safe for concurrent use.
func (w *requestWriter) elements(p *window.Process, spans []ptrace.Span) ([]string, error) {
	text, err := w.marshal(p, spans)
	switch {
	case err != nil:
		return nil, err
	case len(requestStart)+len(text)+len(requestEnd) <= w.limit:
		return []string{text}, nil
	case len(spans) == 1:
		shorten(spans[0])
		return w.elements(p, spans)
	}
	first, err := w.elements(p, spans[:len(spans)/2])
	rest, restErr := w.elements(p, spans[len(spans)/2:])
	return append(first, rest...), cmp.Or(err, restErr)
}

func (w *requestWriter) appendAll(elements []string, err error) {
	w.err = cmp.Or(w.err, err)
	for _, text := range elements {
		w.append(text)
	}
}

// marshal returns one element of a request's list. A request is written an element at a time, so that it need not be held in memory.
func (w *requestWriter) marshal(p *window.Process, spans []ptrace.Span) (string, error) {
	request := ptrace.NewTraces()
	resource := request.ResourceSpans().AppendEmpty()
	putAttributes(resource.Resource().Attributes(),
		"service.name", cmp.Or(p.Service, p.Name), "service.instance.id", p.Name, "host.name", p.Host,
		"reprise.cluster", p.Cluster, "reprise.window", w.window, "reprise.caveat", w.caveat,
	)
	scope := resource.ScopeSpans().AppendEmpty()
	scope.Scope().SetName("reprise")
	for _, s := range spans {
		s.CopyTo(scope.Spans().AppendEmpty())
	}
	text, err := new(ptrace.JSONMarshaler).MarshalTraces(request)
	return strings.TrimSuffix(strings.TrimPrefix(string(text), requestStart), "]}"), err
}

func (w *requestWriter) append(resourceSpans string) {
	if w.size+len(",")+len(resourceSpans)+len(requestEnd) > w.limit {
		w.end()
	}
	if w.size == 0 {
		w.begin()
	} else {
		w.write(",")
	}
	w.write(resourceSpans)
}

func (w *requestWriter) begin() {
	w.count++
	w.write(requestStart)
}

func (w *requestWriter) end() {
	if w.size > 0 {
		w.write(requestEnd)
		w.size = 0
	}
}

// close ends the last request. A file with no spans has one request, which is empty.
func (w *requestWriter) close() error {
	if w.count == 0 {
		w.begin()
	}
	w.end()
	return w.err
}

func (w *requestWriter) write(text string) {
	w.size += len(text)
	if w.err == nil {
		_, w.err = io.WriteString(w.out, text)
	}
}

// shorten halves the longest attribute of a span that does not fit in a request by itself, and says so in the span.
func shorten(s ptrace.Span) {
	longest := pcommon.NewValueEmpty()
	for _, value := range s.Attributes().All() {
		if len(value.Str()) > len(longest.Str()) {
			longest = value
		}
	}
	text := longest.Str()
	longest.SetStr(strings.ToValidUTF8(text[:len(text)/2], ""))
	s.Attributes().PutStr("reprise.truncated", "the span was too large for a collector")
}
