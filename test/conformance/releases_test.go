package conformance

import (
	"path/filepath"
	"strings"
	"testing"
)

// Each release leaves a window in testdata, beside what its process wrote live. To add one, with
// nothing of the machine in its memory:
//
//	reprise build -trimpath -ldflags='-s -w' -o /tmp/kept ./testdata/kept
//	cd /tmp && env -i reprise record -o VERSION --checkpoint-every 300ms -- ./kept 2>VERSION.err
func TestWindowsOfEarlierReleasesReplay(t *testing.T) {
	t.Parallel()
	outputs, err := filepath.Glob("testdata/releases/*.err")
	if err != nil || len(outputs) == 0 {
		t.Fatal("no window is kept:", err)
	}
	for _, output := range outputs {
		w, logs := strings.TrimSuffix(output, ".err"), t.TempDir()
		o := reprise(t, "replay", w, "--logs", logs)
		reprise(t, "check", w).expect(t, 0)
		if o.code == 1 && strings.Contains(o.stderr, "processor lacks") { // it is older than the one that recorded
			continue
		}
		if o.expect(t, 0); read(t, logs, "kept.err") != read(t, output) {
			t.Errorf("%s replays, but not to what was written live", w)
		}
	}
}
