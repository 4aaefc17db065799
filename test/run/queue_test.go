package main

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"time"
)

// play runs a queue to its end, with jobs that take their true durations, and returns when each started.
func play(t *testing.T, cores int, jobs []job, stored, actual map[string]time.Duration) map[string]time.Duration {
	q, started := newQueue(rand.Perm(cores), jobs, stored), map[string]time.Duration{}
	end := func(b *booking) time.Duration { return started[b.name] + actual[b.name] }
	for now := time.Duration(0); ; {
		for b := q.next(now); b != nil; b = q.next(now) {
			if _, again := started[b.name]; again || len(b.reserved) != b.cores {
				t.Fatalf("%s has cores %v; it had started before: %v", b.name, b.reserved, again)
			}
			started[b.name] = now
		}
		if len(q.running) == 0 {
			return started
		}
		owners := map[int]string{}
		for _, b := range q.running {
			for _, core := range b.reserved {
				if other, taken := owners[core]; taken {
					t.Fatalf("%s and %s share core %d", b.name, other, core)
				}
				owners[core] = b.name
			}
		}
		first := slices.MinFunc(q.running, func(a, b *booking) int { return cmp.Compare(end(a), end(b)) })
		now = end(first)
		q.release(first)
	}
}

func TestEachJobRunsOnceOnItsOwnCoresWhateverIsStored(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var jobs []job
		stored, actual := map[string]time.Duration{}, map[string]time.Duration{}
		for i := range 40 {
			name := fmt.Sprint(i)
			jobs, actual[name] = append(jobs, job{name: name, cores: 1 + random.IntN(16)}), time.Duration(random.IntN(300))*time.Second
			if random.IntN(4) > 0 {
				stored[name] = time.Duration(random.IntN(300)) * time.Second
			}
		}
		if started := play(t, 1+random.IntN(32), jobs, stored, actual); len(started) != len(jobs) {
			t.Fatalf("seed %d: %d of %d jobs ran", seed, len(started), len(jobs))
		}
	}
}

func TestAShorterJobGoesFirstOnlyIfThatDelaysNoLongerOne(t *testing.T) {
	durations := parseDurations("long 100\nwide 90\nshort 60\nlate 50\n")
	jobs := []job{{name: "late", cores: 2}, {name: "short", cores: 2}, {name: "wide", cores: 4}, {name: "long", cores: 2}}
	want := parseDurations("long 0\nshort 0\nwide 100\nlate 190\n")
	if got := play(t, 4, jobs, durations, durations); !maps.Equal(got, want) {
		t.Errorf("they start at %v, want %v", got, want)
	}
}

func TestReservationsNameTestsThatExist(t *testing.T) {
	t.Chdir("../..")
	for name := range coresOf {
		if !(suite{name: path.Dir(name)}).declares(path.Base(name)) {
			t.Errorf("coresOf lists %s, and there is no such test", name)
		}
	}
}
