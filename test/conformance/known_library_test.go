//go:build knownissues

package conformance

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/test/needs"
)

// N-c-code-is-not-recorded
func TestKnownIssueOutputOfCCodeIsNotRecorded(t *testing.T) {
	r, w := recordOpener(t)
	r.hasAllOutput(w, abi.LibraryOnlyCause)
}

// QT3-own-filter-kills-the-service: no function of the C library is called.
func TestKnownIssueAFilterOfInlineAssemblyKillsTheService(t *testing.T) {
	needs.Programs(t)
	program := portableWithC.path(t)
	r := record(t, pace{epoch: endless})
	r.startCommand("filtered", command(t, program, "filtered", "inline"))
	r.wait(0)
}
