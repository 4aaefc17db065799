package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

func TestCheckExitCodes(t *testing.T) {
	whole := func() string {
		w := windowtest.New(t)
		w.Start("a", 1).Write(w.Start("b", 1), "hello").Read()
		return w.Window().Dir()
	}
	broken, damaged := windowtest.New(t), whole()
	broken.Start("a", 1).Hole(1, "its ring was full")
	chunks, _ := filepath.Glob(filepath.Join(damaged, "packs", "*"))
	if err := os.Remove(chunks[0]); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		dir  string
		code int
		keys []string
	}{
		{whole(), exitDone, []string{"deliveries", "wall_clock_inversions", "tag_bytes", "log_bytes", "payload_bytes", "checkpoint_bytes"}},
		{broken.Window().Dir(), exitUnsealed, []string{"holes"}},
		{damaged, exitDamaged, []string{"damaged", "why"}},
		{t.TempDir(), exitError, nil},
	} {
		var stdout bytes.Buffer
		if code := Main([]string{"check", "--json", test.dir}, &stdout, io.Discard); code != test.code {
			t.Errorf("got exit code %d, want %d", code, test.code)
		}
		var answer map[string]any
		err := json.Unmarshal(stdout.Bytes(), &answer)
		for _, key := range test.keys {
			if answer[key] == nil {
				t.Errorf("exit code %d: %q lacks %s: %v", test.code, &stdout, key, err)
			}
		}
	}
}

func TestAnEarlierVerdictDoesNotOutliveItsWindow(t *testing.T) {
	verdict := filepath.Join(t.TempDir(), "verdict")
	if err := os.WriteFile(verdict, []byte("{}"), 0o600); err != nil {
		t.Fatal(err)
	}
	code := Main([]string{"replay", t.TempDir(), "--verdict", verdict}, io.Discard, io.Discard)
	if _, err := os.Stat(verdict); code != exitError || err == nil {
		t.Errorf("it exits %d, and looking for the file gives %v", code, err)
	}
}

func TestAListingWarnsOfAHoleAndHoldsNoEscape(t *testing.T) {
	b := windowtest.New(t)
	p := b.Start("a", 1)
	p.Add(abi.Record{Kind: abi.Deliver, Data: []byte("/\x1b[2J")})
	p.Hole(1, "its ring was full")
	var stdout, stderr strings.Builder
	code := Main([]string{"events", "--no-text", b.Window().Dir()}, &stdout, &stderr)
	if code != exitDone || !strings.Contains(stderr.String(), "its ring was full") || strings.Contains(stdout.String(), "\x1b") {
		t.Errorf("it exits %d, prints %q and says %q", code, &stdout, &stderr)
	}
}
