//go:build knownissues

package instrument

import "testing"

// N-held-call-starts-early
func TestKnownIssueATapRunsBeforeItsHeldRequest(t *testing.T) {
	playScenes(t, buildRPCs(t, versions{toolchains[0], "v1.85.0", "v0.60.0"}), "early")
}
