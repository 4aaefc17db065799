//go:build knownissues

package conformance

import "testing"

// K9: the service's own second open file keeps a lease from showing another process that had mapped the file before.
// Fanotify would at least report that process's close.
func TestKnownIssueAMappingOnTmpfsShowsAnEarlierWriterBesideASecondOpen(t *testing.T) {
	tryWithoutFanotify(t, probe{name: "mapped-stored-beside-an-open", anyHoles: true})
}

// N-assembly-loop-holds-the-thread: a service that installs a seccomp filter has no watchdog.
func TestKnownIssueALoopInAssemblyLetsOthersRunUnderAFilter(t *testing.T) {
	tryProbes(t, probe{name: "assembly-spin-filtered", anyHoles: true, dump: "it saw the store", env: "GOMAXPROCS=4"})
}
