package export

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/replay/replaytest"
	"reprise.dev/reprise/internal/window/windowtest"
)

// secrets is a recording of testdata/secrets.
type secrets struct{ *inspect.Inspector }

func TestAServiceWithSecrets(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	program, window := filepath.Join(dir, "secrets"), filepath.Join(dir, "window")
	for _, args := range [][]string{
		{"build", "-level=exact", "-o", program, "./testdata/secrets"},
		{"record", "-o", window, "--outgrow-after=0s", "--checkpoint-every", "300ms", "--", program},
	} {
		if out, err := replaytest.Relay(t).Command(args...).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
	}
	s := secrets{inspect.New(windowtest.Open(t, window))}
	for _, format := range Formats() {
		t.Run(format+" leaks nothing", func(t *testing.T) { s.leaksNothing(t, format) })
		t.Run(format+" shows what is asked for", func(t *testing.T) { s.showsFields(t, format) })
	}
	t.Run("a field that matches nothing", s.unmatched)
	t.Run("a stream that began earlier", s.oldStream)
	t.Run("about text in a bytes field", s.aboutBytes)
	t.Run("statuses and trace ids", s.statuses)
}

// text returns all that an export holds, uncompressed.
func (s secrets) text(t *testing.T, o Options) string {
	var out bytes.Buffer
	must(Write(t.Context(), &out, s.Inspector, o))
	if o.Format == "parquet" {
		return fmt.Sprint(must(parquet.Read[row](bytes.NewReader(out.Bytes()), int64(out.Len()))))
	}
	return out.String()
}

func secretsIn(text string) []string {
	text = strings.ReplaceAll(text, base64.StdEncoding.EncodeToString([]byte("id-in-bytes SECRET-bytes")), "SECRET-bytes")
	found := regexp.MustCompile(`SECRET-[a-z-]+`).FindAllString(text, -1)
	slices.Sort(found)
	return slices.Compact(found)
}

// withOutput is a text that nearly every event holds. OTLP has spans for output only in an export about something.
const withOutput = "-"

func (s secrets) leaksNothing(t *testing.T, format string) {
	raw := secretsIn(s.text(t, Options{Format: format, About: withOutput, Raw: true}))
	for _, secret := range secretsIn(string(must(os.ReadFile("testdata/secrets/main.go")))) {
		if !slices.Contains(raw, secret) {
			t.Errorf("even a raw export lacks %s", secret)
		}
	}
	for _, about := range []string{"", withOutput} {
		text := s.text(t, Options{Format: format, About: about})
		if leaked := secretsIn(text); len(leaked) > 0 || strings.Contains(text, "order") != strings.Contains(text, "reprise.order") {
			t.Errorf("about %q, the export holds what the service wrote, such as %q", about, leaked)
		}
		for _, want := range []string{"POST", "/grpc.testing.TestService/UnaryCall", strings.Repeat("c", 32), "PermissionDenied"} {
			if !strings.Contains(text, want) {
				t.Errorf("about %q, the export lacks %s", about, want)
			}
		}
	}
}

func (s secrets) showsFields(t *testing.T, format string) {
	text := s.text(t, Options{Format: format, About: withOutput, Show: []string{"order", "username"}})
	if leaked := secretsIn(text); len(leaked) > 0 {
		t.Errorf("the export holds %q", leaked)
	}
	wanted := []string{"logfmt-order", "query-order", "json-order", "12345678901234567890", "header-order", "form-order", "metadata-order", "grpc-username", "stream-order"}
	for i := range 100 {
		wanted = append(wanted, fmt.Sprintf("buffered-json-%d.", i), fmt.Sprintf("buffered-text-%d.", i))
	}
	for _, want := range wanted {
		if !strings.Contains(text, want) {
			t.Errorf("the export lacks %s", want)
		}
	}
	for field, want := range map[string]string{"url.path": "SECRET-path", "papers.passport": "SECRET-group"} {
		if shown := secretsIn(s.text(t, Options{Format: format, About: withOutput, Show: []string{field}})); !slices.Equal(shown, []string{want}) {
			t.Errorf("--show %s shows %q", field, shown)
		}
	}
}

func (s secrets) unmatched(t *testing.T) {
	report := must(Write(t.Context(), new(bytes.Buffer), s.Inspector, Options{Format: "perfetto", Show: []string{"odrer", "order", "items", "a", "path"}}))
	if !slices.Equal(report.Unmatched, []string{"odrer", "items", "path"}) {
		t.Errorf("these are reported: %q", report.Unmatched)
	}
	// OTLP has no span for the only event with this field.
	report = must(Write(t.Context(), new(bytes.Buffer), s.Inspector, Options{Format: "otlp", Show: []string{"passport"}}))
	if len(report.Unmatched) != 1 {
		t.Errorf("a field that is only in output is not reported: %+v", report)
	}
}

func (s secrets) find(t *testing.T, text string) []inspect.Message {
	found := must(s.FindIn(t.Context(), s.Window, inspect.Search{Text: text}))
	if len(found) != 2 {
		t.Fatalf("%s is in %d events, and not at the two ends of a message", text, len(found))
	}
	return found
}

func (s secrets) oldStream(t *testing.T) {
	item := s.find(t, "stream-order")[0]
	if item.BegunAt == nil || item.BegunAt.Seq >= item.Segment.First {
		t.Fatalf("the stream began at %v, in the item's own segment", item.BegunAt)
	}
	late := inspect.Transcript{From: item.Segment.From + 1}
	if text := s.text(t, Options{Format: "perfetto", Transcript: late, Raw: true}); strings.Count(text, "stream-order") != 2 {
		t.Error("an export that begins after the stream's head lacks an end of its last item")
	}
}

func (s secrets) aboutBytes(t *testing.T) {
	text := s.text(t, Options{Format: "perfetto", About: "id-in-bytes", Raw: true})
	for _, m := range s.find(t, "id-in-bytes") {
		if !strings.Contains(text, m.ID.String()) {
			t.Errorf("the export lacks %v", m.ID)
		}
	}
	if strings.Contains(text, "SECRET-pair") {
		t.Error("the export has an event that does not hold the text")
	}
}

func (s secrets) statuses(t *testing.T) {
	var failed []string
	ids := map[string]bool{}
	for _, s := range spansOf(s.text(t, Options{Format: "otlp"})) {
		if s.Status.Code == statusError {
			failed = append(failed, fmt.Sprint(s.Name, " ", s.Kind, " ", s.Status.Message))
		}
		if strings.Trim(s.TraceID, "0") == "" || ids[s.SpanID] {
			t.Errorf("the trace id is invalid, or the span id is taken: %+v", s)
		}
		ids[s.SpanID] = true
	}
	slices.Sort(failed)
	const empty = "/grpc.testing.TestService/EmptyCall"
	if want := []string{empty + " 3 PermissionDenied", "DELETE 2 500", "DELETE 3 500", "PATCH 3 404"}; !slices.Equal(failed, want) {
		t.Errorf("these spans are errors: %q", failed)
	}
}

func spansOf(file string) (spans []span) {
	for line := range strings.Lines(file) {
		var request struct {
			ResourceSpans []struct{ ScopeSpans []struct{ Spans []span } }
		}
		must(0, json.Unmarshal([]byte(line), &request))
		for _, resource := range request.ResourceSpans {
			spans = append(spans, resource.ScopeSpans[0].Spans...)
		}
	}
	return spans
}
