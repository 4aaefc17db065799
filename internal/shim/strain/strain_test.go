package strain

import "testing"

const second, patience = 1_000_000, 3_000_000

// A spell is a stretch of steady load.
type spell struct {
	seconds, waiting int64
	cpu              int64 // percent of a core
	input            int64 // bytes a millisecond
	spread           bool  // the verdict at its end
}

func TestVerdicts(t *testing.T) {
	overload := spell{5, 200, 99, 1000, true}
	var bursts []spell
	for range 20 {
		bursts = append(bursts, spell{2, 200, 99, 1000, false}, spell{1, 1, 30, 1000, false})
	}
	for name, spells := range map[string][]spell{
		"overloaded":              {{60, 1, 20, 100, false}, {2, 200, 99, 1000, false}, {2, 200, 99, 1000, true}},
		"starved of its core":     {{29, 200, 40, 1000, false}, {2, 200, 40, 1000, true}},
		"starved, and keeping up": {{29, 200, 40, 1000, false}, {60, 4, 40, 1000, false}, {29, 200, 40, 1000, false}},
		"three callers":           {{2, 3, 99, 1000, false}, {2, 3, 99, 1000, true}},
		"starting, with no input": {{60, 200, 99, 0, false}},
		"computing behind":        {{60, 2, 99, 1000, false}},
		"bursts":                  bursts,
		"still too much":          {overload, {600, 0, 250, 1000, true}},
		"a lull":                  {overload, {5, 0, 20, 100, true}, {1, 0, 250, 1000, true}, {5, 0, 20, 100, true}},
		"cheaper requests":        {overload, {10, 0, 50, 1000, false}},
		"less traffic, and a hog": {overload, {10, 0, 120, 300, false}},
		"twice":                   {overload, {10, 0, 20, 100, false}, overload},
	} {
		var g Gauge
		now, cpu := int64(1000*second), int64(second)
		for i, s := range spells {
			for range s.seconds * 1000 {
				now, cpu = now+1000, cpu+10*s.cpu
				if s.input > 0 {
					g.Read(s.input)
				}
				if g.Look(now, s.waiting) {
					g.Judge(cpu, patience)
				}
			}
			if g.Spread != s.spread {
				t.Errorf("%s: after spell %d, Spread is %v", name, i, g.Spread)
			}
		}
	}
}

// A neighbour takes some of the core in the last quarter of each second.
func TestAMomentWithoutTheCoreDoesNotCount(t *testing.T) {
	// A long queue is enough by itself after 30 s, and a short one never is.
	for waiting, horizon := range map[int64]int64{200: 30 * second, 7: 600 * second} {
		for left, want := range map[int64]bool{80: true, 50: true, 10: false} {
			var g Gauge
			cpu := int64(second)
			for now := int64(second); now < horizon && !g.Spread; now += 1000 {
				if cpu += 990; now%second >= 3*second/4 {
					cpu -= 990 - 10*left
				}
				if g.Read(1000); g.Look(now, waiting) {
					g.Judge(cpu, patience)
				}
			}
			if g.Spread != want {
				t.Errorf("with a queue of %d and %d%% of its core left, Spread is %v", waiting, left, g.Spread)
			}
		}
	}
}

// The thread gets a core every 50 ms, and finds 30 requests. It works them off in 3 ms.
func TestAProcessThatKeepsUpOnACrowdedHostStays(t *testing.T) {
	var g Gauge
	cpu := int64(second)
	look := func(now, waiting int64) {
		if g.Look(now, waiting) {
			g.Judge(cpu, patience)
		}
	}
	for now := int64(second); now < 600*second; now += 50_000 {
		for done := range int64(30) {
			g.Read(1000)
			cpu += 100
			look(now+100*done, 30-done)
		}
		g.Idle()
		if look(now+3000, 1); g.Spread {
			t.Fatalf("it took all cores after %d s", now/second)
		}
	}
}
