package strain

import "testing"

// Requests that wait for one worker are blocked, so the thread's own queue stays short.
func TestRequestsThatPileUpBehindAWorkerGetAllCoresSooner(t *testing.T) {
	const never = 2900 // ms
	for name, c := range map[string]struct {
		alive        func(ms int64) int64
		waiting, cpu int64
		within       int64
	}{
		"twice what it can do":      {func(ms int64) int64 { return 100 + 2*ms }, 4, 99, 1300},
		"many that stay":            {func(int64) int64 { return 10_000 }, 4, 99, never},
		"many, and slowly more":     {func(ms int64) int64 { return 10_000 + ms/20 }, 4, 99, never},
		"a burst":                   {func(ms int64) int64 { return min(10*ms, 6000-2*ms) }, 4, 99, never},
		"waiting for a silent peer": {func(ms int64) int64 { return 100 + 2*ms }, 4, 30, never},
		"the same, beside a hog":    {func(ms int64) int64 { return 100 + 2*ms }, 2, 99, never},
	} {
		var g Gauge
		cpu, ms := int64(second), int64(0)
		for ; ms < never && !g.Spread; ms++ {
			g.Read(100)
			g.Alive(c.alive(ms))
			if cpu += 10 * c.cpu; g.Look(second+1000*ms, c.waiting) {
				g.Judge(cpu, patience)
			}
		}
		if g.Spread != (c.within < never) || ms > c.within {
			t.Errorf("%s: after %d ms, Spread is %v", name, ms, g.Spread)
		}
	}
}

// Handlers that compute for a second are late only every few seconds, however busy the core is.
func TestRareLateRepliesOnABusyCore(t *testing.T) {
	for name, c := range map[string]struct {
		readEvery, lateEvery, cpu int64 // ms, ms and percent of a core
		spread                    bool
	}{
		"one in twenty":         {100, 2000, 50, true},
		"on a third of a core":  {100, 2000, 33, false},
		"one in two hundred":    {10, 2000, 50, false},
		"a few in half an hour": {10_000, 200_000, 99, false},
	} {
		var g Gauge
		ms := int64(0)
		for ; ms < 1_800_000 && !g.Spread; ms += 10 {
			if ms%c.readEvery == 0 {
				g.Read(100)
			}
			if ms%c.lateEvery == 0 {
				g.Late(1)
			}
			if g.Look(second+1000*ms, 1) {
				g.Judge(second+10*ms*c.cpu, patience)
			}
		}
		if g.Spread != c.spread || c.spread && ms > 35_000 {
			t.Errorf("%s: after %d ms, Spread is %v", name, ms, g.Spread)
		}
	}
}

// Four callers open connections for 2.5 s, as fast as one core can shake hands. None of them waits long.
func TestABurstOfConnectionsIsNotAGrowingQueue(t *testing.T) {
	const readsEach, goroutinesEach = 4, 3
	var g Gauge
	for ms := int64(0); ms < 2500; ms++ {
		g.Connected()
		for range readsEach {
			g.Read(500)
		}
		g.Alive(goroutinesEach * ms)
		if g.Look(second+1000*ms, 4) {
			g.Judge(second+990*ms, patience)
		}
		if g.Spread {
			t.Fatalf("it left its core after %d ms", ms)
		}
	}
}
