package verdicts

import (
	"slices"
	"testing"
	"time"
)

// Each race is recorded going wrong and going right, and a delay turns it. TestScratchRerunsAgreeWithLiveDelays tries those delays live.
func TestACopyOfMemcachedDecidesARace(t *testing.T) {
	f := newStoreFleet(t, time.Second)
	var pairs []*pair
	for _, path := range []string{"/cached", "/swapped"} {
		pairs = append(pairs, &pair{path: path, wrong: true}, &pair{path: path})
	}
	var window string
	f.eventually("a recording holds every race, with room to spare", func() bool {
		f.warmUp(pairs)
		began := time.Now()
		time.Sleep(near / 4) // as in recordCalmly
		f.stagePairs(pairs)
		window = f.pullPairs(began, pairs)
		return f.isCalm(window) && !slices.ContainsFunc(pairs, f.isClose)
	})
	f.ok("down", "--dir", "fleet")
	for _, p := range pairs {
		if o, _ := f.rerun(window, "wal", p, f.reverse(p)); o.Verdict != map[bool]string{true: "cured", false: "caused"}[p.wrong] || !o.Confirmed {
			t.Errorf("%s gives %+v; that it went wrong is %v", p.path, o, p.wrong)
		}
	}
}
