//go:build knownissues

package conformance

import "testing"

// O34-long-copy-holds-the-thread: memmove has no preemption checks.
func TestKnownIssueALongCopyHoldsUpEveryGoroutine(t *testing.T) {
	tryProbes(t, probe{name: "long-copy", anyHoles: true, env: "GOMAXPROCS=4"})
}
