package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"testing"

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
