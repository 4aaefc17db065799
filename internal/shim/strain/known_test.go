//go:build knownissues

package strain

import "testing"

// K17: each of two callers waits for the other's handler, however long that computes.
func TestKnownIssueTwoCallersNeverGetTwoCores(t *testing.T) {
	var g Gauge
	for now := int64(second); now < 600*second && !g.Spread; now += 1000 {
		g.Read(1000)
		if g.Look(now, 2) {
			g.Judge(now, patience)
		}
	}
	if !g.Spread {
		t.Error("two requests have shared a full core for ten minutes")
	}
}
