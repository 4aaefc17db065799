package instrument

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// rerunHoldsTaps delays the two requests of the scene "tapped". The process is in step at the first, and not at the second.
func rerunHoldsTaps(t *testing.T, dir string) {
	requests := slices.DeleteFunc(playScenes(t, dir, "tapped"), func(m *message) bool { return m.Kind != abi.Deliver || m.Flags&abi.Reply != 0 })
	w := must.Get(window.Open(filepath.Join(dir, "tapped")))
	change := rerun.Change{At: w.To}
	for _, m := range requests {
		change.AddDelay(w.Processes[0], &m.Record, 10*time.Millisecond)
	}
	derived := filepath.Join(dir, "derived")
	must.Get(rerun.Run(t.Context(), w, change, derived, rerun.Options{}))

	var kinds []abi.Kind
	must.Get(replay.Run(t.Context(), must.Get(window.Open(derived)), replay.Options{Epochs: 1, Observe: func(_ *window.Segment, r *abi.Record, _ []byte) error {
		if r.Kind == abi.Fault || r.Kind == abi.Output || r.Kind == abi.Deliver && r.Flags&abi.Reply == 0 {
			kinds = append(kinds, r.Kind)
		}
		return nil
	}}))
	if want := slices.Repeat([]abi.Kind{abi.Fault, abi.Output, abi.Deliver}, 2); !slices.Equal(kinds, want) {
		t.Errorf("the kinds of event are %v, and not a delay, the tap's output and the delivery, twice: %v", kinds, want)
	}
}
