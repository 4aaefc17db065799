//go:build knownissues

package instrument

import "testing"

// N-held-call-starts-early
func TestKnownIssueATapRunsBeforeItsHeldRequest(t *testing.T) {
	playScenes(t, buildRPCs(t, toolchains[0], "v1.85.0"), "early")
}
