package instrument

import (
	"bytes"
	"cmp"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/export"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/record"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/window"
)

func TestSearchesSeeAllThatWasSaid(t *testing.T) {
	for _, toolchain := range toolchains {
		t.Run(toolchain, func(t *testing.T) {
			t.Parallel()
			s := recordBodies(t, toolchain)
			t.Run("every place", s.everyPlace)
			t.Run("what the library does not read", s.neverSent)
			t.Run("bytes of no message", s.strays)
			t.Run("streams", s.streams)
			t.Run("a request by hand", s.requestByHand)
			t.Run("a reply that closes", s.replyThatCloses)
			t.Run("reopened output", s.reopenedOutput)
			t.Run("export", s.export)
			t.Run("cached bytes", s.cacheHoldsWhatAReplayShows)
			t.Run("cached search", s.cacheFindsWhatAReplayFinds)
		})
	}
}

type searches struct {
	*inspect.Inspector
	cache *cached
}

func recordBodies(t *testing.T, toolchain string) searches {
	dir := t.TempDir()
	program := filepath.Join(dir, "program")
	if out, err := goWithShim(t, "testdata/programs", []string{"GOTOOLCHAIN=" + toolchain}, "build", "-level=exact", "-o="+program, "./bodies"); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(t.Context(), program)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	cache := new(cached)
	o := record.Options{Window: filepath.Join(dir, "window"), CheckpointEvery: endless, Cache: cache}
	if result, err := record.Run(cmd, o); err != nil || result.ExitCode != 0 {
		t.Fatalf("exit code %d, %v\n%s", result.ExitCode, err, &stderr)
	}
	w, err := window.Open(o.Window)
	if err != nil {
		t.Fatal(err)
	}
	return searches{inspect.New(w), cache}
}

func (s searches) find(t *testing.T, text string) (found []inspect.Message) {
	t.Helper()
	_, err := s.Find(t.Context(), inspect.Search{Text: text}, func(some []inspect.Message) error {
		found = append(found, some...)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return found
}

func (s searches) neverSent(t *testing.T) {
	if found := s.find(t, "never-sent"); len(found) > 0 {
		t.Errorf("the hooks read %d things that the library did not, such as %+v", len(found), found[0])
	}
}

func (s searches) everyPlace(t *testing.T) {
	texts := []string{"grpc-metadata", "grpc-binary", "grpc-header", "grpc-trailer", "silent-metadata", "silent-header", "read-in-halves", "masked-frame"}
	for _, place := range []string{"-host", "-path-end", "-request-trailer", "-reply-trailer", "-zipped"} {
		texts = append(texts, "h1"+place, "h2"+place)
	}
	for _, text := range texts {
		shown := map[inspect.Kind]bool{}
		for _, m := range s.find(t, text) {
			shown[m.Kind] = strings.Contains(*m.Body+m.Metadata, text)
		}
		if !shown[inspect.Send] || !shown[inspect.Deliver] {
			t.Errorf("%s is found and shown in %v", text, shown)
		}
	}
	if found := s.find(t, "handler-zipped"); len(found) != 4 {
		t.Errorf("a compressed call that net/http served, and its reply, are found at %d ends", len(found))
	}
	h, err := s.History(t.Context(), inspect.Search{Text: "nowhere"})
	if err != nil || len(h.Unsearched) == 0 || !strings.Contains(h.Unsearched[0], "compressed HTTP bodies (4)") {
		t.Errorf("a history says that it did not search %+v, %v", h, err)
	}
}

func (s searches) strays(t *testing.T) {
	for text, want := range map[string]bool{
		"lacks-a-host": true, "secretly-hostless": true, "h1-early-hint": true, "h2-early-hint": true, "served-once": true, "turned-away": true,
		"last-word": false, "h1-path-end": false, "h2-path-end": false, "h2-streamed": false, "h2-request-trailer": false, "grpc-metadata": false, "grpc-trailer": false,
	} {
		h, err := s.History(t.Context(), inspect.Search{Text: text})
		if err != nil {
			t.Fatal(err)
		}
		if named := strings.Contains(strings.Join(h.Unsearched, "\n"), "the text is in the bytes of"); named != want {
			t.Errorf("%s: not searched: %q", text, h.Unsearched)
		}
	}
}

func (s searches) streams(t *testing.T) {
	for _, kind := range []string{"h1", "h2"} {
		cause, found := s.find(t, kind+"-cause")[0], s.find(t, kind+"-streamed")
		// The server's body may have ended so soon that it is one message, which must then say so.
		if len(found) != 2 || slices.ContainsFunc(found, func(m inspect.Message) bool { return cmp.Or(m.EndedAt, &m.ID).Seq < cause.ID.Seq }) {
			t.Errorf("%s: the text was written after %v, and is found at %+v", kind, cause.ID, found)
		}
	}
}

func (s searches) requestByHand(t *testing.T) {
	for text, ends := range map[string]int{"/counted?": 8, "/greeted?": 6} {
		found := s.find(t, text)
		if len(found) != ends {
			t.Fatalf("%s is found in %d events", text, len(found))
		}
		// The two ends of a message are linked by their numbers.
		sent := map[[2]uint64]string{}
		for _, m := range found {
			key := [2]uint64{m.Record.Conn, m.Record.Stream}
			request, _, _ := strings.Cut(*m.Body, "\n")
			if other, ok := sent[key]; ok && other != request {
				t.Errorf("%q has the number of %q", request, other)
			}
			sent[key] = request
		}
	}
}

func (s searches) replyThatCloses(t *testing.T) {
	found := s.find(t, "last-word")
	if len(found) != 2 || found[1].Peer != found[0].Process || found[1].SentAt == nil || *found[1].SentAt != found[0].ID {
		t.Errorf("the reply's two ends are %+v", found)
	}
}

func (s searches) reopenedOutput(t *testing.T) {
	logs := t.TempDir()
	if _, err := replay.Run(t.Context(), s.Window, replay.Options{Logs: logs}); err != nil {
		t.Fatal(err)
	}
	for suffix, line := range map[string]string{".out": "reopened-stdout", ".err": "reopened-stderr"} {
		text, err := os.ReadFile(filepath.Join(logs, s.Processes[0].Name+suffix))
		if err != nil || !strings.HasSuffix(string(text), line+"\n") || len(s.find(t, line)) != 1 {
			t.Errorf("%s is not found, or not in %q, %v", line, text, err)
		}
	}
	if found := s.find(t, "discarded"); len(found) > 0 {
		t.Errorf("a write to another file is found at %v", found[0].ID)
	}
}

// countWithRequests counts some events, and the other messages of their requests.
func (s searches) countWithRequests(t *testing.T, found []inspect.Message) int {
	events := map[format.EventID]bool{}
	for _, m := range found {
		events[m.ID] = true
	}
	traces, err := trace.New(s.Inspector).Traces(t.Context(), slices.Collect(maps.Keys(events)))
	if err != nil {
		t.Fatal(err)
	}
	for _, request := range traces {
		for _, span := range request.Spans {
			for _, id := range span.Events {
				if !slices.ContainsFunc(span.Marks, func(m trace.Mark) bool { return m.ID == id }) {
					events[id] = true
				}
			}
		}
	}
	return len(events)
}

func (s searches) export(t *testing.T) {
	for _, text := range []string{"grpc-bytes", "typed-bytes", "silent-metadata", "grpc-metadata", "h2-streamed", "read-in-halves"} {
		found := s.find(t, text)
		report, err := export.Write(t.Context(), io.Discard, s.Inspector, export.Options{Format: "parquet", About: text})
		if err != nil || report.Events != len(found) || len(found) == 0 {
			t.Errorf("%s is found in %d events, and exported in %d: %v", text, len(found), report.Events, err)
		}
		var file bytes.Buffer
		report, err = export.Write(t.Context(), &file, s.Inspector, export.Options{Format: "otlp", About: text, Show: []string{"id"}})
		if want := s.countWithRequests(t, found); err != nil || report.Events != want {
			t.Errorf("the requests that hold %s have %d events, and OTLP has %d: %v", text, want, report.Events, err)
		}
		for _, m := range found {
			if !strings.Contains(file.String(), m.ID.String()) {
				t.Errorf("the export about %s lacks %v", text, m.ID)
			}
		}
		if out := file.String(); strings.Contains(out, "grpc-secret") || strings.Contains(out, "grpc-binary") || text == "grpc-metadata" && !strings.Contains(out, text) {
			t.Errorf("the metadata should show the field id and no other:\n%s", out)
		}
	}
}
