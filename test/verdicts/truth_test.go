package verdicts

import (
	"flag"
	"fmt"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

var truth = flag.String("truth", "", "compare reruns on scratch copies with the same delays applied live, for the races that match this `regexp`")

var storeRaces = []string{
	"/insert", "/tls", "/pq", "/pq-tls", "/trigger", "/function", "/lease", "/isolation", "/deadlock", "/timeout", "/cancel", "/queue",
	"/count", "/script", "/watch", "/expiry", "/blocking", "/cached", "/swapped",
}

// Each race is recorded going wrong and going well, amid other traffic. It is then given a delay that should turn its outcome, and one that should not.
func TestScratchRerunsAgreeWithLiveDelays(t *testing.T) {
	if *truth == "" {
		t.Skip("this is part of make soak; run it with -truth .")
	}
	f := newStoreFleet(t, time.Second)
	var pairs []*pair
	for _, path := range storeRaces {
		if regexp.MustCompile(*truth).MatchString(path) {
			pairs = append(pairs, &pair{path: path, wrong: true}, &pair{path: path})
		}
	}
	stop := f.background(func(n int) {
		f.call("POST", desk+n%2, fmt.Sprintf("%s?key=other-%d&who=first", pairs[n%len(pairs)].path, n))
	})
	defer stop()
	f.warmUp(pairs)
	f.tool("redis-cli", "-h", f.host, "-a", "secret", "save") // a snapshot must be of the window's beginning
	began := time.Now()
	time.Sleep(2 * f.pause) // so that the transactions which are open at the first checkpoint are over
	f.stagePairs(pairs)
	window := f.pullPairs(began, pairs)

	type trial struct {
		*pair
		late    [2]time.Duration
		verdict string // live
		rerun   outcome
		took    time.Duration
	}
	var trials []*trial
	var live sync.WaitGroup
	for _, fraction := range []time.Duration{1, 20} {
		for _, p := range pairs {
			turn := f.reverse(p)
			late := [2]time.Duration{turn[0] / fraction, turn[1] / fraction}
			c := &trial{pair: p, late: late}
			trials = append(trials, c)
			live.Go(func() {
				_, wrong := f.race(p.path, p.second.Time.Sub(p.first.Time), late)
				c.verdict = verdictOf(p.wrong, wrong)
				t.Logf("live, %s of %s, late by %v: %s", p.path, p.key, late, c.verdict)
			})
		}
	}
	live.Wait()
	stop()
	f.ok("down", "--dir", "fleet")

	var reruns errgroup.Group
	reruns.SetLimit(runtime.NumCPU()/2 + 1)
	for i, c := range trials {
		reruns.Go(func() error {
			c.rerun, c.took = f.rerun(window, "declared", c.pair, c.late)
			if (i+i/2)%2 == 0 {
				return nil
			}
			if o, _ := f.rerun(window, "dump", c.pair, c.late); o.Verdict != c.verdict && o.Verdict != "inconclusive" {
				t.Errorf("%s, late by %v, is %s live and %s with a dump", c.path, c.late, c.verdict, o.Verdict)
			}
			return nil
		})
	}
	f.must(reruns.Wait())

	counts := map[string]int{}
	var times []time.Duration
	for _, c := range trials {
		times = append(times, c.took)
		switch c.rerun.Verdict {
		case c.verdict:
			counts["agree"]++
		case "inconclusive":
			counts["inconclusive"]++
		default:
			counts["false"]++
			t.Errorf("%s, late by %v, is %s live and %s in a rerun", c.path, c.late, c.verdict, c.rerun.Verdict)
		}
	}
	slices.Sort(times)
	t.Logf("of %d reruns: %v; the median took %v, and the longest %v", len(trials), counts, times[len(times)/2], times[len(times)-1])
	if 10*counts["agree"] < 9*len(trials) {
		t.Error("fewer than 9 in 10 agree")
	}
}
