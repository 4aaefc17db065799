//go:build knownissues

package stores

import "testing"

// N-rerun-trusts-a-view
func TestKnownIssueAReadOfAViewIsAGuess(t *testing.T) {
	if len(guesses(asking{0, "select n from free_seats where k = 1", 10, 30, ""}, asking{1, "insert into bookings (k) values (1)", 20, 20, ""})) == 0 {
		t.Error("a read of a view passes a write to its table, and its recorded answer is trusted")
	}
}
