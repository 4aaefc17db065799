//go:build knownissues

package fleettime

import (
	"testing"
	"testing/synctest"
	"time"
)

// The same is seen when one host's clock races. See O4 in journal/bugs.
func TestKnownIssueAHostIsOutvotedByThoseThatWerePausedWithItsRecorders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newEstate(t, []int{3}, 0)
		for _, m := range e.all()[:5] {
			m.pause()
			time.AfterFunc(time.Minute, m.resume)
		}
		time.Sleep(2 * time.Minute)
		e.wantTrueTime()
	})
}
