package releases

import (
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

func TestAWindowOfSmallLogsCanBeRerun(t *testing.T) {
	t.Parallel()
	const folder = "testdata/0.8.0-small-logs"
	dir, spliced := extract(t, filepath.Join(folder, "window.tar.zst")), 0
	w := must.Get(window.Open(dir))
	for _, s := range w.SegmentsByID() {
		for c := w.Records(s); c.Next(); {
			if c.Record.Flags&abi.Spliced != 0 {
				spliced++
			}
		}
	}
	if spliced == 0 {
		t.Fatal("the window has no spliced read")
	}
	k := readKept(t, folder)
	for _, e := range k.Answers.Found {
		if e.Kind == "deliver" && e.Time.After(k.From) {
			changed := filepath.Join(t.TempDir(), "changed")
			if ask[map[string]any](t, current, "rerun", dir, "--delay", e.ID+"=200ms", "-o", changed)[0]["first_difference"] == nil {
				t.Error("a delay changed nothing")
			}
			ask[any](t, current, "check", changed)
			ask[any](t, current, "replay", changed)
			return
		}
	}
	t.Fatal("the window has no reply to delay")
}
