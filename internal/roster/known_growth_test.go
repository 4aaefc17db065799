//go:build knownissues

package roster

import "testing"

// See journal/bugs/N-roster-only-grows.md.
func TestKnownIssueARosterWithAnArchiveForgetsNothing(t *testing.T) {
	r := Roster{Archived: true}.Join("first", 1).Admit(Applicant{Host: "gone", Incarnation: 1}, 2).Remove("gone", 10, true).Close(10 * year).Forget(9 * year)
	if r.Knows("gone") {
		t.Errorf("ten years later, the roster is still %s", r.Encode())
	}
}
