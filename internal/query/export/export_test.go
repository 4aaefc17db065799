package export

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/replay/replaytest"
)

func TestMain(m *testing.M) { replaytest.Main(m) }

// traceOfB is the trace in which the recording's process b calls itself, over gRPC and over HTTP.
var traceOfB = strings.Repeat("b", 32)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func exported(t *testing.T, o Options) []byte {
	var out bytes.Buffer
	must(Write(t.Context(), &out, inspect.New(replaytest.Relay(t).Window), o))
	return out.Bytes()
}

// tool builds one of the programs that are pinned in the repository's tools folder.
func tool(t *testing.T, folder, pkg string) string {
	path := filepath.Join(t.TempDir(), "tool")
	if out, err := exec.Command("go", "-C", "../../../tools/"+folder, "build", "-o", path, pkg).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return path
}

const jaegerConfig = `
service:
  extensions: [jaeger_storage, jaeger_query]
  pipelines: {traces: {receivers: [otlp], exporters: [jaeger_storage_exporter]}}
  telemetry: {metrics: {level: none}}
extensions:
  jaeger_storage: {backends: {store: {memory: {max_traces: 1000000}}}}
  jaeger_query: {storage: {traces: store}, http: {endpoint: "IP:16686"}, grpc: {endpoint: "IP:16685"}}
receivers: {otlp: {protocols: {http: {endpoint: "IP:4318", max_request_body_size: 1000000000}}}}
exporters: {jaeger_storage_exporter: {trace_storage: store}}
`

func TestJaegerTakesTheSpansAndReturnsTheServicesOwnTrace(t *testing.T) {
	t.Parallel()
	ip := fmt.Sprintf("127.%d.%d.1", 16+rand.N(100), rand.N(256))
	jaeger := exec.CommandContext(t.Context(), tool(t, "jaeger", "github.com/jaegertracing/jaeger/cmd/jaeger"),
		"--config", "yaml:"+strings.ReplaceAll(jaegerConfig, "IP", ip))
	jaeger.Env, jaeger.Stderr = []string{"OTEL_TRACES_SAMPLER=always_off"}, t.Output()
	must(0, jaeger.Start())
	t.Cleanup(func() { _ = jaeger.Wait() }) // the test's end has killed it

	ask := func(method, url string, body []byte) []byte {
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
			request := must(http.NewRequest(method, "http://"+ip+url, bytes.NewReader(body)))
			request.Header.Set("Content-Type", "application/json")
			reply, err := http.DefaultClient.Do(request)
			if err != nil && time.Now().Before(deadline) {
				continue
			}
			text := must(io.ReadAll(must(reply, err).Body))
			if _ = reply.Body.Close(); reply.StatusCode != http.StatusOK {
				t.Fatalf("%s: %s: %s", url, reply.Status, text)
			}
			return text
		}
	}
	ask("POST", ":4318/v1/traces", exported(t, Options{Format: "otlp", Show: []string{"service", "url.path"}}))
	text := ask("GET", ":16686/api/traces/"+traceOfB, nil)
	var answer struct {
		Data []struct {
			Spans []struct {
				SpanID, OperationName string
				StartTime, Duration   int64
				References            []struct{ SpanID string }
			}
		}
	}
	must(0, json.Unmarshal(text, &answer))
	spans := answer.Data[0].Spans
	var nested []string
	for _, client := range spans {
		for _, server := range spans {
			if client.References[0].SpanID == "0123456789abcdef" && server.References[0].SpanID == client.SpanID &&
				client.StartTime < server.StartTime && server.StartTime+server.Duration < client.StartTime+client.Duration {
				nested = append(nested, server.OperationName)
			}
		}
	}
	slices.Sort(nested)
	if len(spans) != 4 || !slices.Equal(nested, []string{"/grpc.health.v1.Health/Check", "POST /parcels"}) {
		t.Errorf("want two calls beneath the service's own span, each with its server within its client; got %s", text)
	}
	if !bytes.Contains(text, []byte("grpc-b")) || bytes.Contains(text, []byte("http-b")) {
		t.Errorf("want the field service, and not the field id; got %s", text)
	}
}

func TestArrowReadsTheParquet(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "events.parquet")
	must(0, os.WriteFile(file, exported(t, Options{Format: "parquet", Raw: true}), 0o600))
	reader := tool(t, "arrow", "github.com/apache/arrow-go/v18/parquet/cmd/parquet_reader")
	type row struct {
		Process, Kind, Body string
		Time                int64
		Flow                json.Number
		TraceID             string `json:"trace_id"`
	}
	var rows []row
	must(0, json.Unmarshal(must(exec.Command(reader, "--no-metadata", "--json", file).Output()), &rows))
	slices.SortStableFunc(rows, func(a, b row) int { return int(a.Time - b.Time) })

	var printed strings.Builder
	sent, traced := map[json.Number]bool{}, 0
	for _, r := range rows {
		switch r.Kind {
		case "output":
			if r.Process == "b" && strings.Contains(r.Body, "came with") {
				printed.WriteString(r.Body)
			}
		case "send":
			sent[r.Flow] = true
		case "deliver":
			if r.Flow != "" && !sent[r.Flow] {
				t.Fatalf("no send comes before the delivery %+v", r)
			}
		}
		if r.TraceID == traceOfB {
			traced++
		}
	}
	live := slices.DeleteFunc(slices.Collect(strings.Lines(replaytest.Relay(t).Live(t, "b.out"))), func(s string) bool { return !strings.Contains(s, "came with") })
	if want := strings.Join(live, ""); printed.String() != want || want == "" || traced != 8 {
		t.Errorf("the rows have %d bytes of b's %d, and %d of the 8 events of its trace", printed.Len(), len(want), traced)
	}
}

// field returns each value of a protobuf field that is a message, a string or a fixed64.
func field(message []byte, number protowire.Number) (values [][]byte) {
	for len(message) > 0 {
		n, kind, tag := protowire.ConsumeTag(message)
		value := message[tag:][:protowire.ConsumeFieldValue(n, kind, message[tag:])]
		if message = message[tag+len(value):]; kind == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(value)
		}
		if n == number {
			values = append(values, value)
		}
	}
	return values
}

func TestPerfettoHasAnArrowForEachMessage(t *testing.T) {
	t.Parallel()
	arrows := map[string][]string{}
	for _, packet := range field(exported(t, Options{Format: "perfetto", About: traceOfB}), 1) {
		for _, event := range field(packet, 11) {
			flow := string(field(event, 47)[0])
			arrows[flow] = append(arrows[flow], string(field(event, 22)[0]))
		}
	}
	for _, ends := range arrows {
		if slices.Sort(ends); !slices.Equal(ends, []string{"deliver", "send"}) {
			t.Errorf("an arrow joins %q", ends)
		}
	}
	if len(arrows) != 4 {
		t.Errorf("got %d arrows, want two requests and two replies", len(arrows))
	}
}

func TestFindTakesATraceID(t *testing.T) {
	t.Parallel()
	var found []inspect.Message
	_, err := inspect.New(replaytest.Relay(t).Window).Find(t.Context(), inspect.Search{Text: traceOfB}, func(some []inspect.Message) error {
		found = append(found, some...)
		return nil
	})
	if err != nil || len(found) != 8 || !strings.Contains(found[0].Traceparent, traceOfB) {
		t.Errorf("found %+v, %v; want both ends of two requests and two replies", found, err)
	}
}

func TestAPieceOfATraceIDIsNotThatTrace(t *testing.T) {
	t.Parallel()
	w := inspect.New(replaytest.Relay(t).Window)
	// The HTTP requests have it in their headers. Their replies, and the gRPC calls, only belong to such a trace.
	if events := must(Write(t.Context(), io.Discard, w, Options{Format: "perfetto", About: traceOfB[1:]})).Events; events != 2 {
		t.Errorf("got %d events, want the two ends of one request", events)
	}
}

func TestASpanHangsOnlyBeneathOneThatExists(t *testing.T) {
	t.Parallel()
	var request struct {
		ResourceSpans []struct{ ScopeSpans []struct{ Spans []span } }
	}
	must(0, json.Unmarshal(exported(t, Options{Format: "otlp", Transcript: inspect.Transcript{Processes: []string{"b"}}}), &request))
	var spans []span
	known := map[string]bool{"": true, "0123456789abcdef": true} // the second is the service's own
	for _, resource := range request.ResourceSpans {
		for _, s := range resource.ScopeSpans[0].Spans {
			spans, known[s.SpanID] = append(spans, s), true
		}
	}
	if !slices.ContainsFunc(spans, func(s span) bool { return s.Kind == consumerSpan }) {
		t.Fatal("b has no deliveries from a")
	}
	for _, s := range spans {
		if !known[s.ParentID] {
			t.Fatalf("the parent of %+v was not exported", s)
		}
	}
}
