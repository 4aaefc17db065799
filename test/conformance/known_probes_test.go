//go:build knownissues

package conformance

import "testing"

// N-assembly-loop-holds-the-thread: a service that installs a seccomp filter has no watchdog.
func TestKnownIssueALoopInAssemblyLetsOthersRunUnderAFilter(t *testing.T) {
	tryProbes(t, probe{name: "assembly-spin-filtered", anyHoles: true, dump: "it saw the store", env: "GOMAXPROCS=4"})
}

// O21-mapped-file-changes-unseen: the store sets no time, and nothing reports it.
func TestKnownIssueAnUnseenStoreToAMappedFileDiverges(t *testing.T) {
	tryWithoutFanotify(t, probe{name: "mapped-opened-in-memory", anyHoles: true})
}

// N-raw-call-holds-the-thread: its goroutine cannot be parked.
func TestKnownIssueABlockingRawSyscallHoldsUpEveryGoroutine(t *testing.T) {
	tryProbes(t, probe{name: "raw-wait", anyHoles: true, env: "GOMAXPROCS=4"})
}

// O34-long-copy-holds-the-thread: memmove has no preemption checks.
func TestKnownIssueALongCopyHoldsUpEveryGoroutine(t *testing.T) {
	tryProbes(t, probe{name: "long-copy", anyHoles: true, env: "GOMAXPROCS=4"})
}

// O44-freed-arena-kills-the-service: the drivers trust every pointer into the heap.
func TestKnownIssueAPointerIntoAFreedArenaKillsTheService(t *testing.T) {
	tryProbes(t, probe{name: "freed-pointer", fallback: "bad pointer", env: "GODEBUG=efence=1"})
}

// QT3-own-filter-kills-the-service: the driver opens files in /proc.
func TestKnownIssueAServiceThatForbidsItselfOpenIsKilled(t *testing.T) {
	tryProbes(t, probe{name: "forbid-open", anyHoles: true})
}

// QT4-shared-stdout-holds-a-service: another writer fills the pipe between the driver's poll and its write.
func TestKnownIssueAServiceThatReadsItsSharedStdoutHangs(t *testing.T) {
	tryProbes(t, probe{name: "shared-stdout", anyHoles: true})
}
