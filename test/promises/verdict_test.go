package promises

import (
	"fmt"
	"net/http"
	"os"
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

// The first request of a race is made late, by too little to turn it round and by enough. The store is
// recorded, behind a proxy, at the messages level, or outside. A verdict is true, or else inconclusive.
func TestNoVerdictIsFalse(t *testing.T) {
	onlyIfLong(t, "its reruns are slow")
	const first, second, exact, inexact, outside = "us-1a", "us-1b", "us-2a", "eu-1a", "us-2s"
	const pause = 200 * time.Millisecond
	f := up(t, []string{first, second, exact, inexact, outside}, nil)
	f.withProxies()
	f.order("messages", inexact)
	time.Sleep(epoch)
	var races []race
	for store, protocols := range map[string][][2]string{
		exact:   {{"http", "grpc"}, {"tcp", "udp"}, {viaProxy, viaProxy}},
		inexact: {{"grpc", "grpc"}, {"tcp", "http"}, {viaProxy, "grpc"}},
		outside: {{"http", "http"}, {"http", "tcp"}},
	} {
		for _, via := range protocols {
			for _, putFirst := range []bool{false, true} {
				races = append(races, race{key: fmt.Sprint(store, "-", via[0], "-", via[1], "-", putFirst, "."), store: store, via: via, putFirst: putFirst})
			}
		}
	}
	from := now().Add(-margin).Truncate(time.Microsecond)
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
			time.Sleep(pause)
		}
	}
	w, o := f.pull(span{From: from, To: now().Add(epoch).Truncate(time.Microsecond)}, "--partial", "--wait", healing.String())
	if o.code != 0 {
		t.Fatal(o)
	}
	freeze(f.nodes(func(n node) bool { return n.Kind == "service" })...)
	var reruns sync.WaitGroup
	turns := make(chan struct{}, 4)
	for _, r := range races {
		turns <- struct{}{}
		reruns.Go(func() {
			defer func() { <-turns }()
			truths := map[bool][2]string{false: {"persists", "cured"}, true: {"absent", "caused"}}[r.putFirst]
			f.checkVerdict(w, r, pause/10, truths[0])
			f.checkVerdict(w, r, r.apart+pause, truths[1])
		})
	}
	reruns.Wait()
	for _, verdict := range []string{"persists", "cured", "absent", "caused"} {
		if f.counted("verdict "+verdict) == 0 {
			t.Errorf("NO FAULT: no rerun had the verdict %s", verdict)
		}
	}
}

func (f *fleet) checkVerdict(w window, r race, delay time.Duration, truth string) {
	found := list[finding](f.T, run("find", w.dir, r.key+"0"))
	first := slices.IndexFunc(found, func(e finding) bool { return e.Kind == "deliver" })
	if first < 0 {
		f.Errorf("MISSED: %s is never delivered in %v", r.key, w)
		return
	}
	again := f.newWindow()
	defer os.RemoveAll(again)
	o := run("rerun", w.dir, "--delay", fmt.Sprint(found[first].ID, "=", delay), "--symptom", "lacks "+r.key, "--for", (delay + epoch).String(), "-o", again)
	got := one[struct {
		Verdict, Reason string
		Confirmed       bool
	}](f.T, o)
	f.count("verdict "+got.Verdict, 1)
	if got.Verdict == "inconclusive" && !got.Confirmed && got.Reason != "" {
		f.Logf("%s is inconclusive, and truly %s: %s", r.key, truth, got.Reason)
	} else if o.code != 0 || got.Verdict != truth {
		f.Errorf("FALSE VERDICT: the truth for %s is %s, and not %s (%s): %v", r.key, truth, got.Verdict, got.Reason, o)
	}
}
