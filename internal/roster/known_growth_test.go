//go:build knownissues

package roster

import "testing"

// See journal/bugs/N-roster-only-grows.md.
func TestKnownIssueARosterNeverForgetsAHostThatLeft(t *testing.T) {
	const year = 365 * 24 * 3600e6
	r := Roster{}.Admit(Applicant{Host: "gone", Incarnation: 1}, 1).Remove("gone", 10, true).Close(10 * year)
	if r.Knows("gone") {
		t.Errorf("ten years later, the roster is still %s", r.Encode())
	}
}
