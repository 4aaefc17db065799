//go:build knownissues

package roster

import "testing"

// See journal/bugs/N-roster-only-grows.md. The recorders give Forget no time later than the oldest pin.
func TestKnownIssueARosterForgetsNothingAfterItsOldestPin(t *testing.T) {
	const oldestPin, year = 5, 365 * 24 * 3600 * 1_000_000
	r := Roster{}.Join("first", 1).Join("gone", 20).Remove("gone", 30, true).Close(10 * year).Forget(oldestPin)
	if r.Knows("gone") {
		t.Errorf("ten years later, the roster is still %s", r.Encode())
	}
}
