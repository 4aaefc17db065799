package overload

import (
	"testing"
	"time"
)

func TestOnlyALoadThatIsNotLightAndDelaysRequestsIsOffloaded(t *testing.T) {
	const ms, never = time.Millisecond, time.Minute
	for name, c := range map[string]struct {
		computes, every time.Duration
		stall           time.Duration // in each second; its requests then run back to back
		background      bool
		from            time.Duration
	}{
		"3% of a core":              {computes: 3 * ms, every: 100 * ms, from: never},
		"3% of a core, with stalls": {computes: 3 * ms, every: 100 * ms, stall: 500 * ms, from: never},
		"a core of background work": {computes: ms, every: ms, background: true, from: never},
		"a fifth of a core":         {computes: 5 * ms, every: 25 * ms, from: 130 * ms},
		"four cores":                {computes: 4 * ms, every: ms, from: 24 * ms},
	} {
		var need Need
		now := time.Duration(0)
		for arrival := now; now < never && !need.Offloads(int64(now)); arrival += c.every {
			now = max(now, arrival, arrival.Truncate(time.Second)+c.stall) + c.computes
			need.Computed(int64(now), int64(c.computes))
			if !c.background {
				need.Delayed(int64(now))
			}
		}
		if min(now, never) != c.from {
			t.Errorf("%s: it offloads from %v, not from %v", name, now, c.from)
		}
	}
}

func TestOffloadingEndsWithTheLoad(t *testing.T) {
	var need Need
	need.Computed(0, int64(time.Hour))
	need.Delayed(0)
	if !need.Offloads(longestNeed - 1) {
		t.Error("it ended early")
	}
	need.Computed(longestNeed, 1e6)
	need.Delayed(longestNeed)
	if need.Offloads(longestNeed) {
		t.Error("a light load goes on being offloaded")
	}
}
