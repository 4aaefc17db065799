//go:build knownissues

package conformance

import "testing"

// K9: on tmpfs, a store to a page that another process can already write leaves no trace but its bytes.
func TestKnownIssueAMappingOnTmpfsShowsStoresThatIgnoreTheLock(t *testing.T) {
	tryProbes(t, probe{name: "mapped-stored-in-memory", anyHoles: true})
}
