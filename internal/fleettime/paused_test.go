package fleettime

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A server has a monotonic clock and a wall clock, which stop and go wrong together.
type server struct {
	name    string
	clock   atomic.Pointer[Clock]
	stop    func()
	gained  atomic.Int64 // in µs
	stopped atomic.Int64 // the true time at which it was paused, or 0
	cutOff  atomic.Bool
	fell    atomic.Bool // its clock has stepped back by enough to discard a spool
	config  Config
}

func (m *server) now() time.Time {
	at := m.stopped.Load()
	if at == 0 {
		at = time.Now().UnixMicro()
	}
	return time.UnixMicro(at + m.gained.Load())
}

func (m *server) pause() { m.stopped.Store(time.Now().UnixMicro()) }

func (m *server) resume() {
	m.gained.Add(m.stopped.Load() - time.Now().UnixMicro())
	m.stopped.Store(0)
}

func (m *server) unreachable() bool { return m.cutOff.Load() || m.stopped.Load() != 0 }

// lead is how far the fleet's time on the machine is ahead of the true time.
func (m *server) lead() time.Duration { return time.Until(time.UnixMicro(m.clock.Load().Now())) }

// An estate is clusters of three recorders with their hosts. The first cluster may have a second group.
type estate struct {
	t                *testing.T
	began            time.Time
	recorders, hosts []*server
}

func newEstate(t *testing.T, hostsByCluster []int, hostsOfSecondGroup int) *estate {
	e := &estate{t: t, began: time.Now().Add(-time.Hour)}
	add := func(list *[]*server, n int) (added []*server) {
		for range n {
			added = append(added, &server{name: fmt.Sprint(len(e.recorders), "-", len(e.hosts))})
			*list = append(*list, added[len(added)-1])
		}
		return added
	}
	follow := func(followers, group []*server, claim func(*Clock, int) Claim) {
		for _, m := range followers {
			for _, r := range group {
				if r != m {
					m.config.Sources = append(m.config.Sources, source(m, r, len(m.config.Sources), claim))
				}
			}
		}
	}
	main := add(&e.recorders, 3*len(hostsByCluster))
	for _, r := range main {
		r.config.Recorder = true
	}
	follow(main, main, func(*Clock, int) Claim { return Claim{} })
	for i, n := range hostsByCluster {
		follow(add(&e.hosts, n), main[3*i:3*i+3], (*Clock).Claim)
	}
	if hostsOfSecondGroup > 0 {
		second := add(&e.recorders, 3)
		follow(second, main[:3], (*Clock).RelayedClaim)
		follow(add(&e.hosts, hostsOfSecondGroup), second, (*Clock).Claim)
	}
	dir := t.TempDir()
	for _, m := range e.all() {
		m.config.File, m.config.WallClock = filepath.Join(dir, m.name), m.now
		m.config.Monotonic = func() int64 { return m.now().Sub(e.began).Microseconds() }
		e.start(m)
	}
	time.Sleep(20 * time.Second)
	return e
}

func (e *estate) all() []*server {
	return append(e.recorders[:len(e.recorders):len(e.recorders)], e.hosts...)
}

func source(from, to *server, number int, claim func(*Clock, int) Claim) Source {
	return func(ctx context.Context) (Reading, error) {
		c := to.clock.Load()
		if c == nil || from.unreachable() || to.unreachable() {
			<-ctx.Done()
			return Reading{}, ctx.Err()
		}
		if claim := claim(from.clock.Load(), number); claim.Now != 0 && !c.HearHost(from.name, claim) {
			return Reading{}, errors.New("it is not answered")
		}
		return c.Read(false), nil
	}
}

func (e *estate) start(m *server) {
	c := New(m.config)
	m.clock.Store(c)
	ctx, cancel := context.WithCancel(e.t.Context())
	var running sync.WaitGroup
	running.Go(func() { c.Run(ctx) })
	running.Go(func() {
		for last := int64(0); sleep(ctx, steerEvery); last = c.Offset() {
			if last-c.Offset() > farLead {
				m.fell.Store(true)
			}
		}
	})
	m.stop = func() { cancel(); running.Wait() }
	e.t.Cleanup(m.stop)
}

// wantTrueTime demands that every machine tells the true time, and that no host has stepped back but for some.
func (e *estate) wantTrueTime(stepsBack ...*server) {
	e.t.Helper()
	for _, m := range stepsBack {
		if !m.fell.Swap(false) {
			e.t.Errorf("host %s has not stepped back", m.name)
		}
	}
	for _, m := range e.all() {
		if m.lead().Abs() > time.Second || m.fell.Load() {
			e.t.Errorf("server %s is %v ahead, and has stepped back: %v", m.name, m.lead(), m.fell.Load())
		}
	}
}

func upTo(dice *rand.Rand, d time.Duration) time.Duration {
	return time.Duration(dice.Int64N(int64(d)))
}

// The recorders are paused, each at its own moment, and some hosts with them. Afterwards each host is out of reach for a while.
func TestNoHostStepsBackAfterItsRecordersWerePaused(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dice := rand.New(rand.NewPCG(seed, 0))
				hosts := [][]int{{1}, {3}, {5}, {1, 1, 1}, {2, 0, 0}, {0}}[seed%6]
				e := newEstate(t, hosts, map[bool]int{true: 2}[hosts[0] == 0])
				paused, running, longestSilence := e.recorders, e.hosts, 3*time.Minute
				if len(e.hosts) >= 3 && dice.IntN(2) == 0 {
					paused, running, longestSilence = e.all()[:len(e.recorders)+1], e.hosts[1:], 30*time.Second
				}
				length := 11*time.Second + upTo(dice, pick(dice, 5*time.Second, 3*time.Minute))
				for _, m := range paused {
					after := upTo(dice, 3*time.Second)
					time.AfterFunc(after, m.pause)
					time.AfterFunc(after+length, m.resume)
				}
				for _, m := range running {
					time.AfterFunc(length/2, func() { m.cutOff.Store(true) })
					time.AfterFunc(length+upTo(dice, pick(dice, 5*time.Second, longestSilence)), func() { m.cutOff.Store(false) })
				}
				time.Sleep(length / 2)
				if m := running[0]; dice.IntN(2) == 0 { // its agent restarts
					m.stop()
					m.config.RanTo = m.clock.Load().Now()
					time.Sleep(time.Second)
					e.start(m)
				}
				time.Sleep(length/2 + longestSilence + 40*time.Second)
				e.wantTrueTime()
			})
		})
	}
}

func pick[T any](dice *rand.Rand, choices ...T) T { return choices[dice.IntN(len(choices))] }

func TestAWrongClockMovesNoRecorder(t *testing.T) {
	t.Parallel()
	jump := func(m *server) {
		m.gained.Add((40 * time.Second).Microseconds())
		time.Sleep(time.Minute)
	}
	race := func(m *server) {
		for range 100 {
			time.Sleep(steerEvery)
			m.gained.Add(4 * steerEvery.Microseconds())
		}
	}
	raceApart := func(m *server) { // the first host gains 40 s, and the next 80 s
		race(m)
		if strings.HasSuffix(m.name, "-1") {
			race(m)
		} else {
			time.Sleep(100 * steerEvery)
		}
	}
	for name, c := range map[string]struct {
		hosts  []int
		wrong  int
		goesOn func(*server)
	}{
		"the only host jumps":               {[]int{1}, 1, jump},
		"all hosts jump":                    {[]int{3}, 3, jump},
		"one of two races":                  {[]int{2}, 1, race},
		"two of three race, and disagree":   {[]int{3}, 2, raceApart},
		"two of five race":                  {[]int{5}, 2, race},
		"one cluster's only host races":     {[]int{1, 1}, 1, race},
		"it does so beside an idle cluster": {[]int{1, 0, 1}, 1, race},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				e := newEstate(t, c.hosts, 0)
				var straying sync.WaitGroup
				for _, m := range e.hosts[:c.wrong] {
					straying.Go(func() {
						m.cutOff.Store(true)
						c.goesOn(m)
						m.cutOff.Store(false)
					})
				}
				straying.Wait()
				time.Sleep(15 * time.Second)
				e.wantTrueTime(e.hosts[:c.wrong]...)
			})
		})
	}
}

// The host's clock gained 39 s while it was cut off. When the link heals, a call that it made 39 s earlier arrives first.
func TestACallThatWasHeldUpIsNoAgreement(t *testing.T) {
	const second, healed, offset = 1_000_000, 3_600_000_000, 1_000_000_000_000
	var p poll
	p.hear(healed, offset, "a", Claim{Now: healed + offset, Steady: healed + offset, Told: healed + offset - 12*second}, nil)
	if got := p.tally(healed, offset); got != (Tally{Silent: 1}) {
		t.Errorf("the tally is %+v", got)
	}
	// Its later calls are 40 s ahead. Another host agrees with the recorder, which never steps, and tells it the time once it has listened.
	for at := int64(healed + second); at <= healed+3*pollLasts; at += second {
		now, noPeers := at+offset, func() []history { return nil }
		p.hear(at, offset, "b", Claim{Now: now, Steady: now, Told: now - second}, noPeers)
		answered := p.hear(at, offset, "a", Claim{Now: now + 40*second, Steady: now + 40*second, Told: healed + offset - 12*second}, noPeers)
		if step := p.decide(at, offset, nil); step != 0 || answered != (at >= healed+second+pollLasts) {
			t.Errorf("after %d µs the recorder steps to %d, and answers: %v", at-healed, step, answered)
		}
	}
}

// Recorders that were outvoted have stepped back from a time that they told their hosts.
func TestHostsDoNotLeadRecordersBackToATimeThatTheyGaveUp(t *testing.T) {
	const now, offset, lead = 3_600_000_000, 1_000_000_000_000, 40_000_000
	var p poll
	for at := int64(now); at <= now+pollLasts; at += pollLasts {
		ahead := at + offset + lead
		answered := p.hear(at, offset, "a", Claim{Now: ahead, Steady: ahead, Told: now + offset + lead}, func() []history { return nil })
		if step := p.decide(at, offset, nil); step != 0 || answered != (at > now) {
			t.Errorf("after %d µs the recorder steps to %d, and answers: %v", at-now, step, answered)
		}
	}
}
