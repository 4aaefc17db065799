//go:build knownissues

package pairing

import "testing"

// QU3-an-outside-spooler-is-unknown in journal/bugs. The listener is idle from the first second, and accepts at once.
func TestKnownIssueAnIdleListenerMayMeetAClientThatClosedLongBefore(t *testing.T) {
	client := &end{dialled: true, opened: stamp{time: 2 * second}, closed: stamp{time: 3 * second}}
	server := &end{queuedAfter: second, opened: stamp{time: 18 * second}, closed: stamp{time: 19 * second}}
	if overlap(client, server) {
		t.Error("the connection is taken to have waited 15 s in the backlog")
	}
}
