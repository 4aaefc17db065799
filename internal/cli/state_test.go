package cli

import (
	"encoding/json"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/replay/replaytest"
)

func TestStateShowsNoValueThatItDoesNotKnow(t *testing.T) {
	w := recordSplit(t)
	ask := func(args ...string) (answer struct{ ID, Value string }, code int) {
		var out strings.Builder
		if code = Main(append(args, "--json"), &out, io.Discard); code == exitDone {
			must.Do(t, json.Unmarshal([]byte(out.String()), &answer))
		}
		return answer, code
	}
	look, _ := ask("find", w, "look")
	for expression, truth := range map[string]string{"h.seats": "46", "h.confirmed": "true", "h.order": `"ORD-46"`} {
		if got, code := ask("state", w, look.ID, "--print", expression); code != exitError && got.Value != truth {
			t.Errorf("%s = %s, and exit %d; want %s or a refusal", expression, got.Value, code, truth)
		}
	}
	if got, code := ask("state", w, look.ID, "--print", `taken["outer"]`); code != exitError {
		t.Errorf("a key that only the caller's map of that name has is %s", got.Value)
	}
	if said := debugAt(t, w, look.ID, "stack -full"); !strings.Contains(said, "h = (unreadable only some") || !strings.Contains(said, `note = "whole"`) {
		t.Errorf("debug says: %s", said)
	}
	if got, _ := ask("state", w, look.ID, "--print", "note"); got.Value != `"whole"` {
		t.Errorf("a string whose pieces are all known is %s", got.Value)
	}
}

func recordSplit(t *testing.T) string { return recordProgram(t, "split") }

// recordProgram returns the window of a program in testdata.
func recordProgram(t *testing.T, name string) string {
	binary, w := filepath.Join(t.TempDir(), name), filepath.Join(t.TempDir(), "window")
	for _, line := range [][]string{{"build", "-level=exact", "-o", binary, "./testdata/" + name}, {"record", "-o", w, "--", binary}} {
		if out, err := replaytest.Relay(t).Command(line...).CombinedOutput(); err != nil {
			t.Fatalf("%q: %v: %s", line, err, out)
		}
	}
	return w
}

func debugAt(t *testing.T, w, event, commands string) string {
	debugger := replaytest.Relay(t).Command("debug", w, event)
	debugger.Env = append(debugger.Environ(), "XDG_CONFIG_HOME="+t.TempDir())
	debugger.Stdin = strings.NewReader(commands + "\nexit\n")
	said, err := debugger.CombinedOutput()
	if err != nil {
		t.Fatalf("debug: %v: %s", err, said)
	}
	return string(said)
}
