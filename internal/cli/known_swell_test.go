//go:build knownissues

package cli

import (
	"strings"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/window"
)

// O41-a-replay-runs-out-of-memory-half-way in journal/bugs.
func TestKnownIssueAHeapThatSwellsAfterItsCheckpointIsNotRefused(t *testing.T) {
	w := must.Get(window.Open(recordProgram(t, "swell")))
	if _, err := replay.Run(t.Context(), w, replay.Options{Memory: 128 << 20}); err == nil || !strings.Contains(err.Error(), "need about") {
		t.Errorf("a replay of 256 MiB in 128 MiB is not refused at once, and ends with %v", err)
	}
}
