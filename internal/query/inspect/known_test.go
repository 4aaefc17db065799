//go:build knownissues

package inspect_test

import "testing"

// N-a-log-after-a-gap-follows-nothing in journal/bugs.
func TestKnownIssueACauseThatIsRelayedInAGapOfTheRunUpIsStoredLate(t *testing.T) {
	for _, taggedFirst := range []bool{false, true} {
		w, cause, effect := relayInAGap(t, taggedFirst)
		w.wantOrder(cause, effect)
	}
}
