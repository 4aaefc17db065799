//go:build knownissues

package conformance

import "testing"

// K9: the copy of a locked file misses what another process stores through a mapping of its own.
func TestKnownIssueAMappingShowsStoresThatIgnoreTheLock(t *testing.T) {
	tryProbes(t, probe{name: "mapped-stored", anyHoles: true})
}

// N-mapped-copy-is-not-a-file
func TestKnownIssueACopyBehavesAsAMappingOfItsFile(t *testing.T) {
	tryProbes(t, probe{name: "mapped-past-end", anyHoles: true}, probe{name: "mapped-reverted", anyHoles: true})
}

// N-main-goroutine-leaves-first-thread
func TestKnownIssueALockedMainGoroutineKeepsTheFirstThread(t *testing.T) {
	tryProbes(t, probe{name: "first-thread"})
}
