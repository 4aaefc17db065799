//go:build knownissues

package agent

import (
	"slices"
	"testing"
	"time"
)

// Recorders whose wall clocks stood still too see just what they would if the host's clock had jumped.
// See journal/bugs/O4-suspended-recorders.md.
func TestKnownIssueRecordersPausedWithTheirWallClocksTurnAHostBack(t *testing.T) {
	if behind := behindItsHost(t, 0, time.Hour); slices.Max(behind) > 0 {
		t.Errorf("the recorders are %v behind the host", behind)
	}
}
