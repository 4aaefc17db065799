//go:build knownissues

package conformance

import "testing"

// N-mapped-change-is-read-before-it-is-seen
func TestKnownIssueAChangeToOneOfManyMappedFilesIsReadBeforeAnyInput(t *testing.T) {
	tryProbes(t, probe{name: "mapped-before-any-input", env: "OTHERS=four", fallback: "mapping"})
}
