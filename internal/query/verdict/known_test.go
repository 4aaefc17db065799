//go:build knownissues

package verdict

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// N-verdict-cures-by-outrunning-the-audit
func TestKnownIssueAnAuditWithNoTellingNameMustRunAgain(t *testing.T) {
	const book, audit = "POST /book", "POST /tally"
	was := []entry{{10, abi.Deliver, 5, book}, {20, abi.Send, 5, book}, {30, abi.Deliver, 6, audit}, {31, abi.Output, 1, "DOUBLE BOOKING\n"}, {32, abi.Send, 6, audit}}
	is := []entry{{30, abi.Deliver, 6, audit}, {32, abi.Send, 6, audit}, {110, abi.Deliver, 5, book}, {120, abi.Send, 5, book}}
	if objectionTo(t, was, is) == "" {
		t.Error("a booking that only comes after the tally is taken for a cure")
	}
}
