//go:build knownissues

package verdict

import "testing"

// N-verdict-cures-by-outrunning-the-audit
func TestKnownIssueAnAuditThatAloneHoldsTheStorysTextMustRunAgain(t *testing.T) {
	was, is := overtaking("POST /book/seat-3", "POST /tally/hall-7", 20)
	if objectionAbout(t, "hall-7", was, is) == "" {
		t.Error("a booking that only comes after the tally is taken for a cure")
	}
}
