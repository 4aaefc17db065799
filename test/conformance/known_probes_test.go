//go:build knownissues

package conformance

import "testing"

// K9: on tmpfs, a store by a process that has the service's own open file leaves no trace but its bytes.
func TestKnownIssueAMappingOnTmpfsShowsStoresThroughAnInheritedDescriptor(t *testing.T) {
	tryProbes(t, probe{name: "mapped-inherited-in-memory", anyHoles: true})
}

// N-assembly-loop-holds-the-thread
func TestKnownIssueALoopInAssemblyLetsOtherGoroutinesRun(t *testing.T) {
	tryProbes(t, probe{name: "assembly-spin", anyHoles: true, dump: "it saw the store"})
}
