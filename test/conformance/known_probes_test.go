//go:build knownissues

package conformance

import "testing"

// O34-long-copy-holds-the-thread: memmove has no preemption checks.
func TestKnownIssueALongCopyHoldsUpEveryGoroutine(t *testing.T) {
	tryProbes(t, probe{name: "long-copy", anyHoles: true, env: "GOMAXPROCS=4"})
}

// QT3-own-filter-kills-the-service: the driver's move to a locked goroutine's thread makes this call, in assembly.
func TestKnownIssueAFilterAgainstArchPrctlKillsALockedGoroutine(t *testing.T) {
	tryProbes(t, probe{name: "forbid-arch-prctl", anyHoles: true})
}

// N-filter-against-poll-and-ioctl-hangs
func TestKnownIssueAFilterThatFailsPollAndIoctlHangsAConnection(t *testing.T) {
	tryProbes(t, probe{name: "refuse-poll-and-ioctl", anyHoles: true})
}
