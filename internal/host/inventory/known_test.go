//go:build knownissues

package inventory_test

import (
	"math/rand/v2"
	"testing"

	"reprise.dev/reprise/internal/host/inventory"
)

// N-life-runs-unrecorded-in-sealed-time in journal/bugs. Only the time that a statement calls Missing is kept from being sealed.
func TestKnownIssueALifeRunsUnrecordedAroundItsProcessInSealedTime(t *testing.T) {
	r := run{id: 1, start: 10 * second, born: 35 * second, died: 200 * second, end: 208 * second}
	stated := follow(t, rand.New(rand.NewPCG(1, 0)), []run{r}, inventory.SameLife)
	for when, at := range map[string]int64{"before": r.born - 10*second, "after": r.end - second} {
		if !covers(stated.Missing, at) {
			t.Errorf("the life ran unrecorded %s its process, and that time may be sealed (named: %v)", when, covers(stated.Allowed, at))
		}
	}
}
