package fleettime

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A site is a fleet of clusters of three recorders, all of which stopped at one cut.
type site struct {
	t       *testing.T
	dir     string
	began   time.Time
	lastCut int64
	clocks  []atomic.Pointer[Clock]
	stops   []func()
}

func newSite(t *testing.T, clusters int, outage time.Duration) *site {
	s := &site{
		t: t, dir: t.TempDir(), began: time.Now(), lastCut: time.Now().Add(-outage).UnixMicro(),
		clocks: make([]atomic.Pointer[Clock], 3*clusters), stops: make([]func(), 3*clusters),
	}
	return s
}

// start starts or restarts some recorders, whose wall clocks are out by skew, and waits for 15 s.
func (s *site) start(skew time.Duration, recorders ...int) {
	for _, i := range recorders {
		if s.stops[i] != nil {
			s.stops[i]()
		}
	}
	for _, i := range recorders {
		c := Config{
			Recorder: true, Alike: 3, WallSkew: skew, Past: s.lastCut, File: filepath.Join(s.dir, fmt.Sprint(i)),
			Monotonic: func() int64 { return time.Since(s.began).Microseconds() },
		}
		for j := range s.clocks {
			if j != i {
				c.Sources = append(c.Sources, s.source(j))
			}
		}
		clock := New(c)
		s.clocks[i].Store(clock)
		ctx, cancel := context.WithCancel(s.t.Context())
		var running sync.WaitGroup
		running.Go(func() { clock.Run(ctx) })
		s.stops[i] = func() { cancel(); running.Wait(); s.clocks[i].Store(nil) }
		s.t.Cleanup(running.Wait)
	}
	time.Sleep(15 * time.Second)
}

func (s *site) source(i int) Source {
	return func(context.Context) (Reading, error) {
		c := s.clocks[i].Load()
		if c == nil {
			return Reading{}, errors.New("it is down")
		}
		return c.Read(false), nil
	}
}

// want checks that every recorder that runs has one time, which is out by so much.
func (s *site) want(out time.Duration, guess bool) {
	s.t.Helper()
	for i := range s.clocks {
		if c := s.clocks[i].Load(); c != nil && (distance(c.Now(), time.Now().Add(out).UnixMicro()) > leap || c.Guessed() != guess) {
			s.t.Errorf("recorder %d is %v out, and Guessed is %v", i, time.Until(time.UnixMicro(c.Now())), c.Guessed())
		}
	}
}

func TestRestartedClustersDoNotAdoptOneClustersGuess(t *testing.T) {
	for name, rest := range map[string]func(*site, time.Duration){
		"together":           func(s *site, _ time.Duration) { s.start(0, 3, 4, 5, 6, 7, 8) },
		"one after another":  func(s *site, _ time.Duration) { s.start(0, 3, 4, 5); s.start(0, 6, 7, 8) },
		"two of each":        func(s *site, _ time.Duration) { s.start(0, 3, 4); s.start(0, 6, 7) },
		"after a restart":    func(s *site, skew time.Duration) { s.start(skew, 0, 1, 2); s.start(0, 3, 4, 5, 6, 7, 8) },
		"after a correction": func(s *site, _ time.Duration) { s.start(0, 0, 1, 2); s.start(0, 3) },
	} {
		for _, c := range []struct{ outage, skew time.Duration }{{time.Minute, -30 * time.Second}, {time.Hour, -24 * time.Hour}, {time.Second, 20 * time.Second}} {
			t.Run(fmt.Sprint(name, c), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s := newSite(t, 3, c.outage)
					if s.start(c.skew, 0, 1, 2); !s.clocks[0].Load().Guessed() {
						t.Fatal("the first cluster has not guessed")
					}
					rest(s, c.skew)
					s.want(0, false)
				})
			})
		}
	}
}

func TestAGuessThatCannotBeOutvotedIsAdopted(t *testing.T) {
	for name, c := range map[string]struct {
		clusters int
		skews    []time.Duration // of the clusters that start later
	}{
		"all are right":       {3, []time.Duration{0, 0}},
		"a cluster is gone":   {3, []time.Duration{0}},
		"one is ahead":        {3, []time.Duration{time.Hour, 0}},
		"one is behind":       {3, []time.Duration{-time.Hour}},
		"no two agree":        {3, []time.Duration{time.Hour, 2 * time.Hour}},
		"one against another": {2, []time.Duration{time.Hour}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSite(t, c.clusters, 10*time.Second)
				s.start(0, 0, 1)
				s.start(0, 2)
				s.want(0, true)
				for i, skew := range c.skews {
					s.start(skew, 3*i+3, 3*i+4, 3*i+5)
				}
				s.want(0, false)
			})
		})
	}
}

// Two clusters are up. One's clocks stood still during the outage, which makes them the nearer to the last cut.
func TestTheLastCutDecidesOnlyWhatNoWallClockCan(t *testing.T) {
	for clusters, want := range map[int]int64{3: 0, 2: epoch - 30e6} {
		v := view{peers: 3*clusters - 1, alike: 3, votes: true, wall: epoch, least: epoch - 35e6}
		v.heard = []sample{{Wall: epoch}, {Wall: epoch - 30e6}, {Wall: epoch - 30e6}, {Wall: epoch - 30e6}}
		if got := v.begin(0, 2*foundAfter); got != want {
			t.Errorf("of %d clusters, it began at %d, not %d", clusters, got, want)
		}
	}
}
