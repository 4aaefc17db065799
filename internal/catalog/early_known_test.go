//go:build knownissues

package catalog

import "testing"

// See journal/bugs/N-false-claim-to-have-run-early.md.
func TestKnownIssueAnAgentThatLiesMakesSealedTimePartial(t *testing.T) {
	p := newPast(t)
	p.admitLiar(t)
	if _, _, err := p.plan(t.Context(), p.request(5.2, 6.2)); err != nil {
		t.Errorf("time that was sealed now needs --accept-absent: %v", err)
	}
}
