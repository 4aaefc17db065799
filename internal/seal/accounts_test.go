package seal_test

import (
	"slices"
	"testing"
)

// The host is fenced, so what a listing lacks of it shows only as its absence.
func TestEvidenceThatLacksAStoredPromiseSaysSo(t *testing.T) {
	for lacking := -1; lacking < 3; lacking++ {
		f := newFleet("a")
		f.say("a", 1, 100)
		f.say("a", 100, 200)
		f.say("a", 200, 300)
		f.Roster = f.Roster.Fence("a", 50)
		if lacking >= 0 {
			f.summaries = slices.Delete(f.summaries, lacking, lacking+1)
		}
		if whole := f.judge(0).HasAllPromises(900); whole != (lacking < 0) {
			t.Errorf("without summary %d, it has all the promises: %v", lacking, whole)
		}
	}
}
