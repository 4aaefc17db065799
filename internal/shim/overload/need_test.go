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

// Both rules count from a step in load. Light traffic before it gives the rule for late requests a head start.
func TestOffloadingGetsItsChanceBeforeAProcessLeaves(t *testing.T) {
	for _, before := range []int64{3, 6, 20} {
		for _, share := range []int64{15, 30, 50, 75} { // of a core, in percent
			for offset := int64(0); offset < period; offset += ms {
				p, need := newProcess(), new(Need)
				p.OffloadIsPending = true
				p.run(load{lasts: 3*second + offset, cpu: before, idle: 100 - before, waiting: 1, reads: 500})
				for need.IsPending(1000*p.now) && p.changes == 0 {
					p.Late(1)
					p.run(load{lasts: ms, cpu: before + share, idle: 100 - before - share, waiting: 1, reads: 1000})
					need.Computed(1000*p.now, 10*share*ms)
					need.Delayed(1000 * p.now)
				}
				if p.changes > 0 {
					t.Fatalf("from %d%% of a core, %d%% more: it left before it could offload, since %s", before, share, p.left)
				}
				if p.run(computing); p.left != LateRequests {
					t.Fatalf("from %d%% of a core, %d%% more: nothing was offloaded, and the verdict is %q", before, share, p.left)
				}
			}
		}
	}
}
