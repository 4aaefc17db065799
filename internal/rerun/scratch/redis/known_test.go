//go:build knownissues

package redis

import "testing"

// The key may have been given a time to live before the window.
func TestKnownIssueACounterFromBeforeTheWindowMayExpire(t *testing.T) {
	const minute = 60e6
	if m, _ := seeded("incr k", ":5"); m.Doubt(subjectOf("0", "k"), minute) == nil {
		t.Error("a minute after its only use, the key is still taken to hold that value")
	}
}
