package strain

import "testing"

// A stretch is a time of steady load, with a read in each millisecond.
type stretch struct {
	seconds   int64
	cpu       int64 // percent of a core
	lateEvery int64 // ms from one late reply to the next, or 0 for none
	spread    bool  // the verdict at its end
}

func TestLateReplies(t *testing.T) {
	halfACore := stretch{4, 50, 50, true}
	var bursts []stretch
	for range 20 {
		bursts = append(bursts, stretch{2, 99, 10, false}, stretch{6, 10, 0, false})
	}
	for name, stretches := range map[string][]stretch{
		"two callers":         {{2, 99, 10, false}, {2, 99, 10, true}},
		"half a core":         {{60, 50, 0, false}, halfACore},
		"under one in 100":    {{600, 50, 200, false}},
		"bursts":              bursts,
		"the same load lasts": {halfACore, {600, 45, 0, true}},
		"the load falls":      {halfACore, {8, 20, 0, true}, {2, 20, 0, false}, halfACore},
	} {
		var g Gauge
		now, cpu := int64(1000*second), int64(second)
		for i, s := range stretches {
			for ms := range s.seconds * 1000 {
				now, cpu = now+1000, cpu+10*s.cpu
				if g.Read(1000); s.lateEvery != 0 && ms%s.lateEvery == 0 && !g.Spread {
					g.Late(1)
				}
				if g.Look(now, 2) {
					g.Judge(cpu, patience)
				}
			}
			if g.Spread != s.spread {
				t.Errorf("%s: after stretch %d, Spread is %v", name, i, g.Spread)
			}
		}
	}
}

// Handlers of a few ms overlap several times a second, even at a tenth of a core.
func TestLateRepliesUnderALightLoad(t *testing.T) {
	type load struct {
		seconds, cpu int64
		idle         int64 // percent of the time
		spread       bool  // the verdict at its end; if false, also throughout, once any earlier load has had 10 s to pass
	}
	heavy := load{8, 50, 50, true}
	for name, loads := range map[string][]load{
		"a tenth of a core":        {{600, 10, 80, false}},
		"a third of a core":        {{600, 33, 57, false}},
		"light, and then heavy":    {{600, 10, 80, false}, heavy},
		"heavy, and then light":    {heavy, {600, 28, 62, false}},
		"starved, and seldom idle": {{29, 10, 15, false}, {2, 10, 15, true}},
		"starved for a while":      {{10, 10, 0, false}, {600, 10, 80, false}},
	} {
		var g Gauge
		now, cpu := int64(1000*second), int64(second)
		for i, l := range loads {
			for ms := range l.seconds * 1000 {
				now, cpu = now+1000, cpu+10*l.cpu
				if g.Read(1000); ms%50 == 0 && !g.Spread {
					g.Late(1)
				}
				if ms%100 < l.idle && !g.Spread {
					g.Idle()
				}
				if g.Look(now, 2) {
					g.Judge(cpu, patience)
				}
				if g.Spread && !l.spread && (i == 0 || ms >= 10_000) {
					t.Errorf("%s: it has all cores after %d ms of load %d", name, ms, i)
					break
				}
			}
			if l.spread && !g.Spread {
				t.Errorf("%s: it has one core after load %d", name, i)
			}
		}
	}
}

func TestAQueueThatKeepsGrowingGetsAllCoresSooner(t *testing.T) {
	const never = 2900 // ms; by then any queue on a full core has all but lasted long enough
	for name, c := range map[string]struct {
		waiting    func(ms int64) int64
		cpu, reads int64 // percent of a core, and in each 10 ms
		within     int64
	}{
		"twice what it can do":   {func(ms int64) int64 { return ms / 5 }, 99, 4, 1300},
		"a burst":                {func(ms int64) int64 { return 1000 - ms/3 }, 99, 4, never},
		"a slower burst":         {func(ms int64) int64 { return min(2*ms, 1200-ms*2/5) }, 99, 4, never},
		"a fixed set of callers": {func(int64) int64 { return 1000 }, 99, 4, never},
		"a few ms of input":      {func(ms int64) int64 { return ms / 5 }, 99, 400, never},
		"without its core":       {func(ms int64) int64 { return ms / 5 }, 40, 4, never},
	} {
		var g Gauge
		cpu, ms := int64(second), int64(0)
		for ; ms < never && !g.Spread; ms += 10 {
			for range c.reads {
				g.Read(100)
			}
			if cpu += 100 * c.cpu; g.Look(second+1000*ms, c.waiting(ms)) {
				g.Judge(cpu, patience)
			}
		}
		if g.Spread != (c.within < never) || ms > c.within {
			t.Errorf("%s: after %d ms, Spread is %v", name, ms, g.Spread)
		}
	}
}
