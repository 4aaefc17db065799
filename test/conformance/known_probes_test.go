//go:build knownissues

package conformance

import "testing"

// O34-long-copy-holds-the-thread: its write barriers have all been run before it begins.
func TestKnownIssueALongCopyOfPointersHoldsUpEveryGoroutine(t *testing.T) {
	tryProbes(t, probe{name: "long-copy-of-pointers", anyHoles: true, env: "GOMAXPROCS=4"})
}
