//go:build knownissues

package fleettime

import "testing"

// The host is heard 3 s after it last was. That is also what a clock five times too fast would show. See O4 in journal/bugs.
func TestKnownIssueAPauseIsMissedIfItsHostsAreSlowToCall(t *testing.T) {
	const second, offset = 1_000_000, 1_000_000_000_000
	var v pauseVote
	v.hear(second, offset, "host", Claim{Now: second + offset})
	if step, _ := v.hear(4*second, offset, "host", Claim{Now: 16*second + offset, Unanswered: 15 * second}); step == 0 {
		t.Error("a pause of 12 s turns the host back")
	}
}
