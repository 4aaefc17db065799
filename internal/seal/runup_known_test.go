//go:build knownissues

package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/seal"
)

// N-one-old-checkpoint-breaks-all-time in journal/bugs.
func TestKnownIssueALargeFleetCannotKeepAnOldCheckpointExact(t *testing.T) {
	_, e := overdue(false, 1000)
	if span := seal.Judge(e).Span(4*runUp+second, 4*runUp+5*second); span.State != seal.Sealed {
		t.Errorf("got %+v", span)
	}
}
