//go:build knownissues

package trace

import (
	"testing"

	"reprise.dev/reprise/internal/query/protocols"
)

// N-trace-links-an-unrecorded-producers-record in journal/bugs.
func TestKnownIssueAnUnrecordedProducersEqualRecordIsLinked(t *testing.T) {
	// An unrecorded producer pushed an equal record just before P did, and the window ends before P's is taken.
	if got := pairing(t, protocols.Listed, "Pa"); got != "P." {
		t.Error("the consumer of the first record is given to the producer of the second")
	}
}
