//go:build knownissues

package live

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

func TestKnownIssueClosingAUnixSocketWaitsForACheckpointsHelper(t *testing.T) {
	b := newBench(t)
	reserve(t, sharedAt, abi.PageSize)
	*heldByHelper() = helperHasCopies
	s := b.addSocket(100, kernel.FamilyUnix, stream)
	s.connected = true
	if b.forget(s.fd); *heldByHelper() == 0 {
		t.Error("it waited")
	}
}
