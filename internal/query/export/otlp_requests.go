package export

import (
	"cmp"
	"encoding/json"
	"io"
	"slices"
	"strings"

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
func (w *requestWriter) add(p *window.Process, spans []span) {
	type object = map[string]any
	text, err := json.Marshal(object{
		"resource": object{"attributes": attributes(
			"service.name", cmp.Or(p.Service, p.Name), "service.instance.id", p.Name, "host.name", p.Host,
			"reprise.cluster", p.Cluster, "reprise.window", w.window, "reprise.caveat", w.caveat,
		)},
		"scopeSpans": []object{{"scope": object{"name": "reprise"}, "spans": spans}},
	})
	tooLarge := len(requestStart)+len(text)+len(requestEnd) > w.limit
	switch {
	case err != nil:
		w.err = cmp.Or(w.err, err)
	case tooLarge && len(spans) > 1:
		w.add(p, spans[:len(spans)/2])
		w.add(p, spans[len(spans)/2:])
	case tooLarge:
		spans[0].shorten()
		w.add(p, spans)
	default:
		w.append(string(text))
	}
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
func (s *span) shorten() {
	longest := &s.Attributes[0].Value
	for i := range s.Attributes {
		if value := &s.Attributes[i].Value; len(value.Text) > len(longest.Text) {
			longest = value
		}
	}
	longest.Text = strings.ToValidUTF8(longest.Text[:len(longest.Text)/2], "")
	mark := attributes("reprise.truncated", "the span was too large for a collector")[0]
	if !slices.Contains(s.Attributes, mark) {
		s.Attributes = append(s.Attributes, mark)
	}
}
