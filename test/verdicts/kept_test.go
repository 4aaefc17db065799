package verdicts

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// Two desks race for each key, while a third books other keys in the same table, and the rest are idle. A program that is not recorded writes there during the last race.
func TestAStoryIsRerunAlikeFromColdAndKeptWithOtherClientsStatements(t *testing.T) {
	const replicas = 35
	f := newStoreFleetOf(t, time.Second/2, replicas, 2)
	early, wide, late := &pair{path: "/by-key", wrong: true}, &pair{path: "/insert", wrong: true}, &pair{path: "/by-key", wrong: true}
	pairs := []*pair{early, wide, late}
	var window string
	f.eventually("a recording holds every race", func() bool {
		f.warmUp(pairs[:2])
		began := time.Now()
		stop := f.background(func(int) { f.call("POST", desk+replicas-1, "/by-key?key="+fresh("other")) })
		time.Sleep(near)
		f.stagePairs(pairs[:2])
		time.Sleep(2*max(early.took, wide.took) + time.Second) // until those stories are over, even if they are delayed
		var writes sync.Map                                    // when each began, and ended
		stranger := f.background(func(n int) {
			if sent := time.Now(); n%4 == 0 {
				f.client("psql", "-d", "races", "-c", "insert into bookings (key) values ('unrecorded')")
				writes.Store(sent, time.Now())
			}
		})
		f.stagePairs(pairs[2:])
		stranger()
		stop()
		window = f.pullPairs(began, pairs)
		amid := false
		for sent, ended := range writes.Range {
			amid = amid || sent.(time.Time).After(late.first.Time) && ended.(time.Time).Before(late.second.Time.Add(f.pause))
		}
		return amid && f.isCalm(window) && !slices.ContainsFunc(pairs, f.isClose)
	})
	args := func(p *pair, delays [2]time.Duration) []string {
		return append(f.rerunArgs(window, "no snapshot", p, delays, "story"), "--traffic", "story")
	}
	// rerun returns the answer, and the hash of the new window, which covers every event.
	rerun := func() string {
		answer := f.ok(append(args(early, f.reverse(early)), "--json")...)
		hash, err := os.ReadFile(f.dir + "/story/manifest.b3")
		f.must(err)
		return answer + string(hash)
	}

	cold := rerun()
	var o scopedOutcome
	f.must(json.NewDecoder(strings.NewReader(cold)).Decode(&o))
	if o.Verdict != "cured" || o.Confirmed || o.Traffic != "story" || len(o.Departures) != 2 || o.HeldBack.Processes != replicas-2 {
		t.Errorf("with the third desk's statements, the story gives %+v", o)
	}
	f.ok(args(early, [2]time.Duration{1: near / 4})...)
	kept, _ := filepath.Glob(filepath.Join(f.dir, window, "cache/reruns-*/*/*")) // the pattern is good
	for _, kind := range []string{"/windows/", "/transcripts/", "/statements/"} {
		if !slices.ContainsFunc(kept, func(path string) bool { return strings.Contains(path, kind) }) {
			t.Errorf("nothing is kept in %s: %v", kind, kept)
		}
	}
	if again := rerun(); again != cold {
		t.Errorf("from cold the rerun gives\n%s\nand on the kept story, after another delay,\n%s", cold, again)
	}
	for _, path := range kept {
		packs, _ := filepath.Glob(path + "/packs/*") // as above
		for _, file := range append(packs, path) {
			if info, err := os.Stat(file); err == nil && !info.IsDir() {
				f.must(os.Truncate(file, info.Size()*2/3))
			}
		}
	}
	f.env = []string{"GOMAXPROCS=2"} // so its controls take turns
	if again := rerun(); again != cold {
		t.Errorf("from cold the rerun gives\n%s\nand on a damaged story, with two cores,\n%s", cold, again)
	}
	f.env = nil

	// This story has a query that any row may bear on, so the third desk must run after all.
	if o := list[scopedOutcome](f.fleet, args(wide, f.reverse(wide))...)[0]; o.Verdict != "cured" || o.Confirmed || !strings.Contains(o.Reason, "NOT CONFIRMED") || len(o.Departures) != 3 {
		t.Errorf("a story that reads the whole table gives %+v", o)
	}
	// The stranger's row is not the story's, but only its statement could show that.
	if o := list[scopedOutcome](f.fleet, args(late, f.reverse(late))...)[0]; o.Verdict != "inconclusive" || !strings.Contains(o.Reason, "an unrecorded program wrote to bookings") {
		t.Errorf("beside an unrecorded write, the story gives %+v", o)
	}

	window = "history"
	f.eventually("a history runs on a worker", func() bool { // it does not wait long for one
		f.must(os.RemoveAll(filepath.Join(f.dir, window)))
		f.ok("history", early.key, "--around", early.first.Time.Format(time.RFC3339Nano), "--gap", "2s", "-o", window)
		manifest, err := os.ReadFile(filepath.Join(f.dir, window, "manifest.json"))
		f.must(err)
		return strings.Contains(string(manifest), `"affinity"`)
	})
	f.rerunOnWorkers(args(early, f.reverse(early)), args(early, [2]time.Duration{1: near / 4}))
	type explanation struct {
		Causes   []struct{ Confirmed bool }
		CutShort bool `json:"cut_short"`
	}
	x := list[explanation](f.fleet, "explain", window, "--symptom", "WRONG", "--about", early.key, "--traffic", "story", "--budget", "1ns")[0]
	if !x.CutShort || len(x.Causes) > 0 {
		t.Errorf("with no time to search, explain gives %+v", x)
	}
}

// rerunOnWorkers checks that a rerun of a history's window is the same on a worker, after another, once that worker is lost, and with none.
func (f *storeFleet) rerunOnWorkers(args, another []string) {
	rerun := func(flags ...string) string {
		answer := f.ok(slices.Concat(args, flags, []string{"--json"})...)
		hash, err := os.ReadFile(f.dir + "/story/manifest.b3")
		f.must(err)
		f.ok("replay", "story")
		return answer + string(hash)
	}
	type node struct {
		Name, Kind string
		Pid        int
	}
	keepers := func() []node {
		return slices.DeleteFunc(list[node](f.fleet, "ps", "--dir", "fleet"), func(n node) bool {
			windows, _ := filepath.Glob(filepath.Join(f.dir, "fleet/data", n.Name, "*/*/cache/*/cache/reruns-*/windows/*")) // the pattern is good
			return n.Kind != "worker" || len(windows) == 0
		})
	}
	var first []node
	answers := map[string]string{}
	f.eventually("only a worker has made the reruns", func() bool { // a command does without them if the recorders are slow to answer
		f.must(os.RemoveAll(f.dir + "/history/cache"))
		answers["on a worker"] = rerun()
		f.ok(another...)
		answers["on the kept story"], first = rerun(), keepers()
		here, _ := filepath.Glob(f.dir + "/history/cache/*/cache/reruns-*/windows/*") // as above
		return len(first) > 0 && len(here) == 0
	})
	f.must(syscall.Kill(first[0].Pid, syscall.SIGKILL))
	answers["once its worker is lost"] = rerun()
	want := rerun("--local")
	if !strings.Contains(want, `"verdict":"cured"`) {
		f.Errorf("with no worker the rerun gives %s", want)
	}
	for how, answer := range answers {
		if answer != want {
			f.Errorf("with no worker the rerun gives\n%s\nand %s,\n%s", want, how, answer)
		}
	}
}
