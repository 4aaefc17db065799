//go:build knownissues

package conformance

import "testing"

// O34-long-copy-holds-the-thread: memmove has no preemption checks.
func TestKnownIssueALongCopyHoldsUpEveryGoroutine(t *testing.T) {
	tryProbes(t, probe{name: "long-copy", anyHoles: true, env: "GOMAXPROCS=4"})
}

// QT3-own-filter-kills-the-service: the runtime makes that call, and a library-only build changes none of it.
func TestKnownIssueALibraryOnlyBuildMissesAFilterForAllThreads(t *testing.T) {
	probes.build(t)
	probe{name: "forbid-ioctl-by-prctl", anyHoles: true}.try(t, probes.stock.path(t), libraryOnlyProbes.path(t))
}

// N-raw-call-holds-the-thread
func TestKnownIssueAWaitThatCannotBeParkedHoldsUpEveryGoroutine(t *testing.T) {
	tryProbes(t, probe{name: "pinned-wait", anyHoles: true, env: "GOMAXPROCS=4"})
}
