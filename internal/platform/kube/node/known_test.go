//go:build knownissues

package node

import "testing"

// See journal/bugs/N-kubernetes-forgets-a-life.md.
func TestKnownIssueARunBeforeTheLastTwoIsNotListed(t *testing.T) {
	h := History{}
	h.Update(podWith(running, restarted+`, "restartCount": 2`), clock.Time(60*second), clock.Time(1))
	if len(h) != 3 {
		t.Errorf("%d of the container's three runs are listed", len(h))
	}
}
