//go:build knownissues

package conformance

import "testing"

// N-assembly-loop-holds-the-thread: a service that installs a seccomp filter has no watchdog.
func TestKnownIssueALoopInAssemblyLetsOthersRunUnderAFilter(t *testing.T) {
	tryProbes(t, probe{name: "assembly-spin-filtered", anyHoles: true, dump: "it saw the store", env: "GOMAXPROCS=4"})
}
