//go:build knownissues

package conformance

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// N-c-code-is-not-recorded
func TestKnownIssueOutputOfCCodeIsNotRecorded(t *testing.T) {
	r, w := recordOpener(t)
	r.hasAllOutput(w, abi.LibraryOnlyCause)
}
