package verdicts

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/window"
)

// securePostgres has a running server accept TLS too.
func (f *fleet) securePostgres(url string) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	certificate, dir := server.TLS.Certificates[0], f.folder()
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	f.must(err)
	both := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	f.must(os.WriteFile(dir+"/given.pem", both, 0o644))
	f.must(f.serve(dir, "install", "-m", "600", "given.pem", "own.pem").Wait()) // the server demands to own its key
	f.must(exec.Command("psql", url, "-c", "alter system set ssl_cert_file = '"+dir+"/own.pem'", "-c", "alter system set ssl_key_file = '"+dir+"/own.pem'",
		"-c", "alter system set ssl = on", "-c", "select pg_reload_conf()").Run())
	f.eventually("PostgreSQL accepts TLS", func() bool {
		return exec.Command("psql", strings.Replace(url, "disable", "require", 1), "-c", "").Run() == nil
	})
}

type operation struct{ ID, Kind, Process, Protocol, Method, Body string }

func TestTracesCrossAProxyAndNameTheOperationsOfStores(t *testing.T) {
	const seats = "918273645"
	f := newFleet(t)
	url := f.postgres("create table flights as select 'k' || n as key, " + seats + "::bigint as seats from generate_series(0, 2) n; create table bookings (name text, seats bigint)")
	f.securePostgres(url)
	f.nginx(7200, "server { listen HOST:7200; location / { proxy_pass http://HOST:7000; } }")
	f.serve(f.folder(), "/usr/sbin/nats-server", "-a", f.host)
	f.awaitListener(4222)
	f.upDesks(map[string]string{"NATS": f.at(4222), "POSTGRES": url, "REDIS": f.redis(), "PROXY": f.at(7200)})
	ways := []string{"postgres", "tls", "redis", "proxy", "queues"}

	// The connections are opened, and the statements prepared, two checkpoints before the window.
	f.load("early", 50, ways...)
	f.pull("before", time.Now(), time.Now().Add(4*time.Second), "--partial")
	from := time.Now()
	requests := f.load("client", 300, ways...)
	f.call("GET", 7001, "/twin?id=first")
	f.must(exec.Command("redis-cli", "-h", f.host, "lpush", "listed", "twin").Run())
	f.call("GET", 7001, "/consumed")
	f.pull("w", from, time.Now().Add(time.Second), "--partial")

	methods := f.checkTraces("w", requests)
	for _, method := range []string{"BEGIN", "SELECT flights", "INSERT bookings", "COMMIT", "HSET", "HEXISTS", "GET /pool", "PUB called", "MSG queued", "MSG"} {
		if methods[method] < len(requests)/4 {
			t.Errorf("%d spans are of %s: %v", methods[method], method, methods)
		}
	}

	// Either of the equal records may be the unrecorded client's.
	twin := list[operation](f, "find", "w", "/twin?id=first")[0]
	traced := list[trace.Trace](f, "trace", "w", twin.ID)[0]
	if slices.ContainsFunc(traced.Spans, func(s trace.Span) bool { return s.Kind == trace.Consumer }) || !strings.Contains(fmt.Sprint(traced.Uncertain), "which others produced too") {
		t.Errorf("one of two equal records is linked: %+v", traced)
	}

	// The number is sent and returned in binary, on the connections with TLS and without.
	found := map[string]int{}
	for _, o := range list[operation](f, "find", "w", seats, "--from", from.UTC().Format(time.RFC3339Nano)) {
		found[o.Protocol+" "+o.Kind+" "+o.Method]++
	}
	if want := len(requests) * 4 / 5; found["postgresql send INSERT bookings"] != want || found["postgresql deliver SELECT flights"] != want {
		t.Errorf("a search finds %v; want %d of each", found, want)
	}
	events := list[operation](f, "events", "w", "--kind", "send,deliver")
	for _, want := range []string{"postgresql send SELECT flights", "postgresql deliver COMMIT", "redis send HSET, HEXISTS"} {
		if !slices.ContainsFunc(events, func(o operation) bool { return o.Protocol+" "+o.Kind+" "+o.Method == want }) {
			t.Errorf("no event is a %s", want)
		}
	}

	// A history with no window has the statements, which do not hold its text. One of them can then be delayed.
	type told struct {
		From   time.Time
		Events []operation
		Traces []trace.Trace
	}
	story := list[told](f, "history", requests[0], "--around", from.UTC().Format(time.RFC3339Nano), "--gap", "1s", "-o", "story")[0]
	if w, err := window.Open(filepath.Join(f.dir, "story")); err != nil || w.StatedFrom() != story.From.UnixMicro() {
		t.Errorf("the history is from %v, and a backup is dated by another time: %v", story.From, err)
	}
	i := slices.IndexFunc(story.Events, func(o operation) bool { return o.Kind == "deliver" && o.Method == "SELECT flights" })
	if i < 0 || len(story.Traces) != 1 {
		t.Fatalf("the history is %+v", story)
	}
	spans := list[trace.Trace](f, "trace", "story", story.Events[i].ID)[0].Spans
	if len(spans) != len(story.Traces[0].Spans) || spans[1].Address != f.at(5432) {
		t.Errorf("the trace is %+v, and the history's %+v", spans, story.Traces[0].Spans)
	}
	if len(story.Traces[0].Missing) == 0 { // only an exact process can be rerun
		f.ok("rerun", "w", "--delay", story.Events[i].ID+"=5ms", "--for", "100ms", "-o", "delayed")
	}

	for _, format := range []string{"otlp", "perfetto"} {
		f.ok("export", "w", "--format", format, "-o", format)
		exported, err := os.ReadFile(f.dir + "/" + format)
		f.must(err)
		for text, want := range map[string]bool{"INSERT": true, "HSET": true, "call-": false, seats: false, "bookings": false} {
			if strings.Contains(string(exported), text) != want {
				t.Errorf("that the %s file holds %q is not %v", format, text, want)
			}
		}
	}
}
