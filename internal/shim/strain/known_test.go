//go:build knownissues

package strain

import "testing"

// K17: with ten requests a second, one that is late in every two seconds is far more than one in a hundred.
// This process uses a tenth of a core.
func TestKnownIssueRareLateRepliesNeverGetMoreCores(t *testing.T) {
	var g Gauge
	for now := int64(second); now < 600*second && !g.Spread; now += 100_000 {
		if g.Read(1000); now%(2*second) == 0 {
			g.Late(1)
		}
		if g.Look(now, 1) {
			g.Judge(now/10, patience)
		}
	}
	if !g.Spread {
		t.Error("one reply in twenty has been late for ten minutes")
	}
}
