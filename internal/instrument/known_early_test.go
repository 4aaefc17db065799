//go:build knownissues

package instrument

import "testing"

// N-held-call-starts-early
func TestKnownIssueATapRunsBeforeItsHeldRequest(t *testing.T) {
	playScenes(t, buildRPCs(t, toolchains[0], "v1.85.0"), "early")
}

// N-lost-request-gets-100-continue
func TestKnownIssueALostRequestGets100Continue(t *testing.T) {
	playScenes(t, buildRPCs(t, toolchains[0], "v1.85.0"), "continues")
}
