package overload

import (
	"math/rand/v2"
	"testing"
)

var (
	idleCores   = Room{Cores: 400, Idle: 350}
	busyCores   = Room{Cores: 400, Idle: 10, Nice: 20}
	stolenCores = Room{Cores: 400, Idle: 250, Stolen: 50}

	// A thread that serves 25 requests in a millisecond is sent 55.
	step = load{lasts: 15 * ms, cpu: 99, waiting: 2, draining: -30_000, reads: 25_000, outside: true}
)

func TestAFloodIsLeftWithinMilliseconds(t *testing.T) {
	for name, loads := range map[string][]load{
		"a queue that grows":        {step},
		"256 connections, all busy": {{lasts: 15 * ms, cpu: 99, waiting: 250, reads: 25_000, outside: true}},
		// This is from a trace of a gRPC server that was sent 30,000 calls a second on 16 connections.
		"a queue that soon stays in the connections": {
			{lasts: 21 * ms, cpu: 99, waiting: 2, draining: -6200, reads: 12_000, outside: true},
			{lasts: 20 * ms, cpu: 99, waiting: 132, draining: -4600, reads: 12_000, outside: true},
		},
	} {
		for offset := int64(0); offset < period; offset += ms {
			p := newProcess()
			p.room = idleCores
			p.run(lasting(light, 3*second+offset))
			for _, l := range loads {
				p.run(l)
			}
			if p.Spread != Flooded {
				t.Errorf("%s, %d ms into a period: the verdict is %q", name, offset/ms, p.Spread)
			}
			if p.run(lasting(light, 3*second)); p.Spread != 0 {
				t.Errorf("%s: it has not returned", name)
			}
		}
	}
}

func TestAFloodNeedsEverySign(t *testing.T) {
	for name, change := range map[string]func(*process, *load){
		"no agent tells of the cores":  func(p *process, _ *load) { p.room = Room{} },
		"the cores are busy":           func(p *process, _ *load) { p.room = busyCores },
		"a hypervisor is stealing":     func(p *process, _ *load) { p.room = stolenCores },
		"the thread lacks its core":    func(_ *process, l *load) { l.cpu = 66 },
		"the callers are recorded":     func(_ *process, l *load) { l.outside = false },
		"there are only sixty callers": func(_ *process, l *load) { l.waiting, l.draining = 60, 0 },
		"a link was cut":               func(p *process, _ *load) { p.Interrupted(p.now - second) },
		"the process was paused":       func(p *process, _ *load) { p.now += second },
		"the thread woke late":         func(p *process, _ *load) { p.Overslept(p.now, 50*ms) },
	} {
		p, l := newProcess(), lasting(step, 400*ms)
		p.room = idleCores
		p.run(light)
		change(p, &l)
		if p.run(l); p.changes > 0 {
			t.Errorf("%s: it took all cores, since %s", name, p.left)
		}
	}
}

// serve has so many requests come at a pace, until the process has served them all or has left its thread. It returns how many
// it served. The rates are for a millisecond.
func (p *process) serve(size, pace, served int64) int64 {
	coming, queue := size, int64(0)
	for coming+queue > 0 && p.changes == 0 {
		arriving := min(coming, pace)
		for range arriving {
			p.Arrived()
		}
		done := min(queue+arriving, served)
		coming, queue = coming-arriving, queue+arriving-done
		p.run(load{lasts: ms, cpu: 99, waiting: queue + 1, reads: 1000 * done, outside: true})
	}
	return size - coming - queue
}

func TestASteepFloodIsLeftAfterTwoRounds(t *testing.T) {
	for _, piled := range []bool{false, true} {
		p := newProcess()
		p.room = idleCores
		p.run(light)
		if piled {
			p.Piled()
		}
		if served := p.serve(10_000, 120, 32); p.Spread != Flooded || (served < 3*floodRound) == piled {
			t.Errorf("after %d requests the verdict is %q; that a poll was full is %v", served, p.Spread, piled)
		}
	}
}

// A burst of any size that arrives at once, or one of up to 300 at any pace, is served on one thread.
func TestABurstIsNoFlood(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		served, size, pace := 15+random.Int64N(40), 1+random.Int64N(300), 1+random.Int64N(300) // the first and last are for a millisecond
		if random.IntN(2) == 0 {
			size = 1 + random.Int64N(6000)
			pace = size
		}
		p := newProcess()
		p.room = idleCores
		p.run(lasting(light, 3*second+random.Int64N(period)))
		p.serve(size, pace, served)
		if p.changes > 0 {
			t.Fatalf("%d requests came at %d a millisecond, and %d were served in each: %s", size, pace, served, p.left)
		}
	}
}

func TestAQueueThatTheHostCausesIsNotLeftFor(t *testing.T) {
	for name, c := range map[string]struct {
		Room
		load
	}{
		"no core is free":                        {busyCores, load{lasts: 60 * second, cpu: 50, waiting: 200, reads: 5000}},
		"stolen time is counted as the thread's": {stolenCores, lasting(swamped, 2*second)},
		"and makes requests late":                {stolenCores, computing},
	} {
		p := newProcess()
		p.room = c.Room
		p.run(light)
		if p.run(c.load); p.changes > 0 {
			t.Errorf("%s: it took all cores, since %s", name, p.left)
		}
	}
}
