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
