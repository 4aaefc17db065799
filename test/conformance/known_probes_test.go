//go:build knownissues

package conformance

import "testing"

// K9: the copy of a locked file misses what another process stores through a mapping of its own.
func TestKnownIssueAMappingShowsStoresThatIgnoreTheLock(t *testing.T) {
	tryProbes(t, probe{name: "mapped-stored", anyHoles: true})
}
