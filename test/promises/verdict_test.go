package promises

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"reprise.dev/promises/fact"
)

// A race is two requests to one store, from two witnesses. One puts a key, and the other wants it and
// fails if it is not there. Only their order matters, so the outcome of any delay is known.
type race struct {
	key, store string
	via        [2]string // for each request
	putFirst   bool
	apart      time.Duration // from the first request's sending to the second's answer
}

// racePause follows each request of a race.
const racePause = 200 * time.Millisecond

// These stores are recorded exactly, at the messages level, and not at all.
const exactStore, inexactStore, outsideStore = "us-2a", "eu-1a", "us-2s"

// recordRaces runs races at some stores in turn, directly and through proxies.
func recordRaces(t *testing.T, stores ...string) (*fleet, window, []race) {
	onlyIfLong(t, "its reruns are slow")
	const first, second = "us-1a", "us-1b"
	f := up(t, []string{first, second, exactStore, inexactStore, outsideStore}, nil)
	f.withProxies()
	limits := "proxies:\n" // they have none
	for name := range f.addresses {
		limits += fmt.Sprintf("- {address: %q, timeout: 24h, max_connections: 100000}\n", f.hop(name, viaProxy).Address())
	}
	must(t, os.WriteFile(filepath.Join(f.dir, "proxies.yaml"), []byte(limits), 0o644))
	f.order("messages", inexactStore)
	time.Sleep(epoch)
	var races []race
	protocols := map[string][][2]string{
		exactStore:   {{"http", "grpc"}, {"tcp", "udp"}, {viaProxy, viaProxy}},
		inexactStore: {{"grpc", "grpc"}, {"tcp", "http"}, {viaProxy, "grpc"}},
		outsideStore: {{"http", "http"}, {"http", "tcp"}},
	}
	for _, store := range stores {
		for _, via := range protocols[store] {
			for _, putFirst := range []bool{false, true} {
				races = append(races, race{key: fmt.Sprint(store, "-", via[0], "-", via[1], "-", putFirst, "."), store: store, via: via, putFirst: putFirst})
			}
		}
	}
	from := now().Add(-epoch / 2).Truncate(time.Microsecond)
	for i, r := range races {
		began := now()
		for turn, witness := range []string{first, second} {
			request := fact.Message{ID: fmt.Sprint(r.key, turn), Route: []fact.Hop{f.hop(witness, "http"), f.hop(r.store, r.via[turn])}}
			if r.putFirst == (turn == 0) {
				request.Put = r.key
			} else {
				request.Want = r.key
			}
			if _, err := post(http.DefaultClient, request); (err != nil) != (request.Want != "" && !r.putFirst) {
				t.Fatalf("HARM: %s gives %v", request.ID, err)
			}
			races[i].apart = now().Sub(began)
			time.Sleep(racePause)
		}
	}
	w, o := f.pull(span{From: from, To: now().Add(epoch).Truncate(time.Microsecond)}, "--partial", "--wait", healing.String())
	if o.code != 0 {
		t.Fatal(o)
	}
	freeze(f.nodes(func(n node) bool { return n.Kind == "service" })...)
	return f, w, races
}

// forEachRace checks four races at a time.
func forEachRace(races []race, check func(race)) {
	var checks sync.WaitGroup
	turns := make(chan struct{}, 4)
	for _, r := range races {
		turns <- struct{}{}
		checks.Go(func() {
			defer func() { <-turns }()
			check(r)
		})
	}
	checks.Wait()
}

// The first request of a race is made late, by too little to turn it round and by enough.
// A verdict is true, or else inconclusive, whether the rerun has all the traffic or only the story's.
func TestNoVerdictIsFalse(t *testing.T) {
	f, w, races := recordRaces(t, inexactStore, outsideStore, exactStore) // `absent` needs a race that no guess follows
	forEachRace(races, func(r race) {
		found := list[finding](f.T, run("find", w.dir, r.key+"0"))
		first := slices.IndexFunc(found, func(e finding) bool { return e.Kind == "deliver" })
		if first < 0 {
			f.Errorf("MISSED: %s is never delivered in %v", r.key, w)
			return
		}
		truths := map[bool][2]string{false: {"persists", "cured"}, true: {"absent", "caused"}}[r.putFirst]
		for i, delay := range []time.Duration{racePause / 10, r.apart + racePause} {
			change := []string{"--delay", fmt.Sprint(found[first].ID, "=", delay), "--for", (delay + epoch).String()}
			f.checkVerdict(w, r, "verdict", truths[i], change...)
			f.checkVerdict(w, r, "scoped verdict", truths[i], append(change, "--about", r.key, "--traffic", "story")...)
		}
	})
	f.wantCounted("verdict persists", "verdict cured", "verdict absent", "verdict caused", "scoped verdict cured", "scoped verdict caused")
}

// The recorded store is rerun on other builds. Only the one that waits long enough for a missing key is a cure.
// Those that hang or exit remove the symptom too, and must not be called one.
func TestNoVerdictOnABuildIsFalse(t *testing.T) {
	f, w, races := recordRaces(t, exactStore)
	races = slices.DeleteFunc(races, func(r race) bool { return r.putFirst })
	longest := slices.MaxFunc(races, func(a, b race) int { return cmp.Compare(a.apart, b.apart) }).apart
	for whenLacking, truth := range map[string]string{
		"0s": "persists", (racePause / 10).String(): "persists", (longest + racePause).String(): "cured", "1h": "inconclusive", "exit": "inconclusive",
	} {
		binary := filepath.Join(f.dir, "build-"+whenLacking)
		must(t, build(*reprise, "build", "-level=exact", "-trimpath", "-o", binary, "-ldflags", "-X main.whenLacking="+whenLacking, "./witness"))
		forEachRace(races, func(r race) {
			f.checkVerdict(w, r, "verdict", truth, "--binary", exactStore+"="+binary)
			f.checkVerdict(w, r, "verdict", truth, "--binary", exactStore+"="+binary, "--about", r.key)
		})
	}
	f.wantCounted("verdict persists", "verdict cured")
}

func (f *fleet) wantCounted(outcomes ...string) {
	for _, what := range outcomes {
		if f.counted(what) == 0 {
			f.Errorf("NO FAULT: no rerun had the %s", what)
		}
	}
}

// checkVerdict reruns a window with a change, and counts its verdict under a heading.
func (f *fleet) checkVerdict(w window, r race, heading, truth string, change ...string) {
	again := f.newWindow()
	defer os.RemoveAll(again)
	o := run(append([]string{"rerun", w.dir, "--symptom", "lacks " + r.key, "--scratch", filepath.Join(f.dir, "proxies.yaml"), "-o", again}, change...)...)
	got := one[struct {
		Verdict, Reason string
		Confirmed       bool
	}](f.T, o)
	f.count(heading+" "+got.Verdict, 1)
	if got.Verdict == "inconclusive" && !got.Confirmed && got.Reason != "" {
		f.Logf("%s with %v is inconclusive, and truly %s: %s", r.key, change, truth, got.Reason)
	} else if o.code != 0 || got.Verdict != truth {
		f.Errorf("FALSE VERDICT: the truth for %s is %s, and not %s (%s): %v", r.key, truth, got.Verdict, got.Reason, o)
	}
}
