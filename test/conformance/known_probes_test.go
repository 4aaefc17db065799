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

// N-assembly-loop-holds-the-thread
func TestKnownIssueAWaitInAssemblyThatBeginsAsTheCoresAreGivenBackHangs(t *testing.T) {
	tryProbes(t, probe{name: "assembly-spins-outgrown", anyHoles: true, env: "GOMAXPROCS=4", flags: []string{"--outgrow-after=-100ms"}})
}

// N-raw-call-holds-the-thread
func TestKnownIssueAWaitThatCannotBeParkedHoldsUpEveryGoroutine(t *testing.T) {
	tryProbes(t, probe{name: "assembly-wait", anyHoles: true, env: "GOMAXPROCS=4"}, probe{name: "pinned-wait", anyHoles: true, env: "GOMAXPROCS=4"})
}
