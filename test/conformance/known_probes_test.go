//go:build knownissues

package conformance

import "testing"

// K9: on tmpfs, only fanotify tells of a process that opens the file later, reads a page and then stores to it.
func TestKnownIssueAMappingOnTmpfsShowsStoresWhereFanotifyIsForbidden(t *testing.T) {
	tryWithoutFanotify(t, probe{name: "mapped-opened-in-memory", anyHoles: true})
}

// N-assembly-loop-holds-the-thread
func TestKnownIssueALoopInAssemblyLetsOtherGoroutinesRun(t *testing.T) {
	tryProbes(t, probe{name: "assembly-spin", anyHoles: true, dump: "it saw the store"})
}
