package overload

import "testing"

const ms, second, outgrowAfter = 1000, 1_000_000, 500_000

// A load is some time that is alike throughout.
type load struct {
	lasts     int64
	cpu, idle int64 // percent of the time
	waiting   int64 // goroutines that want the thread
	reads     int64 // a second, of 100 bytes each
	outside   bool  // each read is a request from outside
	late      int64 // requests in ten seconds
	piling    int64 // new goroutines a second
	dialling  int64 // new connections a second
	draining  int64 // fewer that wait, each second
	stalls    bool  // the thread wakes late
}

// A process runs loads past a gauge, a millisecond at a time, as the live driver would.
type process struct {
	Gauge
	now, cpu, alive int64
	changes         int
	left            Reason
	room            Room
}

func newProcess() *process { return &process{now: 1000 * second, cpu: second, alive: 100} }

func (p *process) run(l load) {
	due := func(t, perSecond int64) int64 { return (t+ms)*perSecond/second - t*perSecond/second }
	for t := int64(0); t < l.lasts; t += ms {
		before := p.Spread
		p.now, p.cpu, p.alive = p.now+ms, p.cpu+l.cpu*ms/100, p.alive+due(t, l.piling)
		for range due(t, l.reads) {
			if p.Read(100); l.outside {
				p.Request()
			}
		}
		for range due(t, l.dialling) {
			p.Connected()
		}
		waiting := int64(0)
		if p.Spread == 0 {
			waiting = l.waiting - t*l.draining/second
			if l.stalls {
				p.Overslept(p.now, l.lasts)
			}
			p.Alive(p.alive)
			p.Late((t+ms)*l.late/(10*second) - t*l.late/(10*second))
			if l.idle > 0 {
				p.Idle(l.idle * ms / 100)
			}
		}
		p.Room = p.room
		endsPeriod := p.Look(p.now, waiting)
		if p.Spread == 0 && p.EndsRound(waiting) {
			p.JudgeRound(waiting, p.cpu)
		} else if endsPeriod {
			p.Judge(p.cpu, outgrowAfter)
		}
		if (before == 0) != (p.Spread == 0) {
			p.changes++
			p.left = max(p.left, p.Spread)
		}
	}
}

var (
	light     = load{lasts: 20 * second, cpu: 3, idle: 97, waiting: 1, reads: 100}
	swamped   = load{lasts: 2 * second, cpu: 99, waiting: 200, reads: 20_000}
	computing = load{lasts: 5 * second, cpu: 20, idle: 80, waiting: 1, reads: 15, late: 30}
)

func lasting(l load, lasts int64) load {
	l.lasts = lasts
	return l
}

func TestAProcessLeavesItsThreadWhenItsOwnWorkQueues(t *testing.T) {
	for name, c := range map[string]struct {
		load
		reason Reason
		within int64
	}{
		"a step to four cores of computing": {load{cpu: 99, waiting: 20, reads: 400, late: 4000}, LateRequests, 60 * ms},
		"handlers at a fifth of a core":     {computing, LateRequests, 2 * second},
		"one in twenty late, at a tenth":    {load{cpu: 10, idle: 90, waiting: 1, reads: 10, late: 5}, LateRequests, 20 * second},
		"short handlers, flat out":          {swamped, SlowQueue, 550 * ms},
		"a hundred callers that compute":    {load{cpu: 99, waiting: 100, reads: 10, late: 1000}, LateRequests, 700 * ms},
		"fifty callers":                     {load{cpu: 99, waiting: 50, reads: 20_000}, SlowQueue, 550 * ms},
		"a pile behind one worker":          {load{cpu: 99, waiting: 4, reads: 10_000, piling: 2000}, SlowQueue, 550 * ms},
		"three callers":                     {load{cpu: 99, waiting: 3, reads: 20_000}, FullCore, 3100 * ms},
		"starved, and never catching up":    {load{cpu: 40, waiting: 200, reads: 5000}, NoProgress, 10_100 * ms},
		"starved, and always computing":     {load{cpu: 45, waiting: 2, reads: 30, late: 100}, NoProgress, 10_500 * ms},
	} {
		p := newProcess()
		p.run(light)
		if p.run(lasting(c.load, c.within)); p.left != c.reason {
			t.Errorf("%s: after %d ms the verdict is %q", name, c.within/ms, p.left)
		}
	}
}

func TestAProcessStaysWhenMoreThreadsWouldNotHelp(t *testing.T) {
	for name, loads := range map[string][]load{
		"light":                          {light},
		"starting, with no input":        {{lasts: second, cpu: 99, waiting: 200}},
		"computing in the background":    {{lasts: second, cpu: 99, waiting: 2, reads: 1000}},
		"a batch, with a connection":     {{lasts: second, cpu: 99, waiting: 8, reads: 2}},
		"under one in a hundred late":    {{lasts: second, cpu: 50, idle: 50, waiting: 2, reads: 1000, late: 50}},
		"late now and then, nearly idle": {{lasts: 10 * second, cpu: 3, idle: 97, waiting: 1, reads: 10, late: 10}},
		"bursts of fifty callers":        {{lasts: 400 * ms, cpu: 99, waiting: 50, reads: 20_000}, lasting(light, 100*ms)},
		"bursts that peak late": {
			{lasts: 35 * ms, cpu: 99, waiting: 2, draining: -3000, reads: 2000}, {lasts: 50 * ms, cpu: 99, waiting: 30, reads: 500}, lasting(light, 501*ms),
		},
		"backlogs that drain":           {{lasts: 300 * ms, cpu: 99, waiting: 3000, draining: 10_000, reads: 20_000}, lasting(light, 100*ms)},
		"long bursts after stalls":      {{lasts: 30 * ms, stalls: true}, lasting(swamped, 400*ms), lasting(light, 100*ms)},
		"starved, and keeping up":       {{lasts: 45 * ms, cpu: 6, waiting: 30, reads: 600}, {lasts: 5 * ms, idle: 100, waiting: 1}},
		"starved for seconds at a time": {{lasts: 9 * second, cpu: 40, waiting: 200, reads: 5000}, lasting(light, 100*ms)},
		"light, and starved for ever":   {{lasts: second, cpu: 20, waiting: 200, reads: 2500, late: 100}},
		"late only because it is starved": {
			{lasts: second, cpu: 15, idle: 40, waiting: 2, reads: 50, late: 50},
		},
		"late in one stall of its host": {
			{lasts: 5 * second, cpu: 40, idle: 60, waiting: 1, reads: 100}, {lasts: 60 * ms, cpu: 20, waiting: 2, reads: 100, late: 1000},
		},
		"late in the backlog after that": {
			{lasts: 5 * second, cpu: 40, idle: 60, waiting: 1, reads: 100}, {lasts: 100 * ms, waiting: 1}, {lasts: 40 * ms, cpu: 99, waiting: 6, reads: 300, late: 2000},
		},
		"a burst of connections": {{lasts: 2500 * ms, cpu: 99, waiting: 4, reads: 4000, piling: 3000, dialling: 1000}, lasting(light, second)},
	} {
		p := newProcess()
		for began := p.now; p.now-began < 600*second && p.changes == 0; {
			for _, l := range loads {
				p.run(l)
			}
		}
		if p.changes > 0 {
			t.Errorf("%s: it took all cores, since %s", name, p.left)
		}
	}
}

func TestAMomentWithoutTheCoreDoesNotBeginTheCountAgain(t *testing.T) {
	p, robbed := newProcess(), lasting(swamped, 20*ms)
	robbed.cpu = 10
	p.run(light)
	for range 3 {
		p.run(lasting(swamped, 180*ms))
		p.run(robbed)
	}
	if p.Spread != SlowQueue {
		t.Errorf("the verdict is %q", p.Spread)
	}
}

func TestAProcessReturnsOnceItFits(t *testing.T) {
	heavy := load{lasts: 600 * second, cpu: 250, reads: 30_000}
	for name, c := range map[string]struct {
		loads   []load
		returns bool
	}{
		"still too much":          {[]load{heavy}, false},
		"lulls":                   {[]load{lasting(light, 1500*ms), lasting(heavy, second), lasting(light, 1500*ms)}, false},
		"light again":             {[]load{lasting(light, 3*second)}, true},
		"cheaper requests":        {[]load{{lasts: 4 * second, cpu: 30, reads: 20_000}}, true},
		"less traffic, and a hog": {[]load{{lasts: 4 * second, cpu: 120, reads: 1000}}, true},
	} {
		p := newProcess()
		p.run(light)
		p.run(lasting(swamped, 600*ms))
		for _, l := range c.loads {
			p.run(l)
		}
		if returned := p.changes > 1; p.changes == 0 || returned != c.returns {
			t.Errorf("%s: the verdict changed %d times", name, p.changes)
		}
	}
}

// This load is light enough to try one thread again, and is late each time.
func TestAReturnThatDoesNotLastIsTriedEverMoreSeldom(t *testing.T) {
	p := newProcess()
	p.run(lasting(computing, 140*second))
	p.changes = 0
	if p.run(lasting(computing, 640*second)); p.changes > 2*10 {
		t.Errorf("the verdict changed %d times in 640 s", p.changes)
	}
	if p.run(lasting(light, 9*second)); p.Spread != 0 {
		t.Error("it has not returned, though the load has ended")
	}
}

// The process is stopped with a queue, and works off its backlog when it goes on.
func TestAPauseIsNotAQueueThatNeverEmpties(t *testing.T) {
	p := newProcess()
	p.run(light)
	p.run(lasting(swamped, 10*ms))
	p.now += 30 * second
	if p.run(lasting(swamped, 200*ms)); p.changes > 0 {
		t.Errorf("it took all cores, since %s", p.left)
	}
}

// A goroutine computes for ever, so the thread is never idle; and the service has started many others since it began.
func TestGoroutinesFromBeforeAQueueAreNotPartOfIt(t *testing.T) {
	p := newProcess()
	p.run(load{lasts: 10 * second, cpu: 99, waiting: 1, reads: 1000, piling: 100})
	if p.run(load{lasts: 60 * second, cpu: 99, waiting: 2, reads: 1000}); p.changes > 0 {
		t.Errorf("it took all cores, since %s", p.left)
	}
}

func TestTheBacklogOfAStallWhileIdleIsForgiven(t *testing.T) {
	for overslept, leaves := range map[int64]bool{0: true, 100 * ms: false} {
		p := newProcess()
		p.run(load{lasts: 5 * second, cpu: 40, idle: 60, waiting: 1, reads: 100})
		p.Overslept(p.now, overslept)
		p.run(load{lasts: 60 * ms, cpu: 99, waiting: 6, reads: 300, late: 2000})
		if p.run(light); p.changes > 0 != leaves {
			t.Errorf("after a wait that ended %d ms late, the verdict was %q", overslept/ms, p.left)
		}
	}
}
