//go:build knownissues

package simkernel

import "testing"

// O25-rerun-has-no-back-pressure
func TestKnownIssueABufferFromBeforeTheCheckpointMayBeSmall(t *testing.T) {
	if !overfilled(t, 0, 3) {
		t.Error("a connection whose buffers are not known takes 96 kB that nobody reads, and nothing is listed")
	}
}
