//go:build knownissues

package fleettime

import (
	"testing"
	"testing/synctest"
	"time"
)

// See journal/bugs/O28-fleet-founded-on-wrong-clocks.md.
func TestKnownIssueAFleetKeepsTheWrongTimeOfItsFounding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 1, 0)
		s.lastCut = 0
		s.start(-time.Hour, 0, 1, 2)
		for i := range 3 { // each wall clock is put right in turn
			s.start(0, i)
		}
		if r := s.clocks[0].Load().Read(false); r.Fleet != 0 && distance(r.Fleet, r.Wall) > MaxAhead.Microseconds() {
			t.Errorf("the fleet's time is %d s behind every wall clock", (r.Wall-r.Fleet)/1e6)
		}
	})
}
