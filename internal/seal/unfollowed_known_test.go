//go:build knownissues

package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
)

// The sender's own log shows that the write which the tag names is stamped 60 s, and not 590 s.
func TestKnownIssueAForgedTagBreaksItsSendersTime(t *testing.T) {
	f := newFleet("a", "b")
	f.say("a", 1, 900*second, born(8, "a", 10*second, 60*second))
	reader := f.say("b", 1, 900*second)
	f.Roster = f.Roster.Close(900 * second)
	f.want(t, 50*second, 55*second, seal.Sealed)
	reader.Unfollowed = []format.Unfollowed{{Sender: 8, Seq: 9, From: 5 * second, Stamp: 590 * second}}
	f.want(t, 50*second, 55*second, seal.Sealed)
}
