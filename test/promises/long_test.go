package promises

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/promises/fact"
)

func onlyIfLong(t *testing.T, why string) {
	if *long == 0 {
		t.Skip("run it with -long: ", why)
	}
}

// Large heaps take a while to copy, and are written to meanwhile, so here many faults fall within a checkpoint.
func TestStormOnLargeHeaps(t *testing.T) {
	onlyIfLong(t, "its replays are slow")
	f := up(t, recorded, nil, "us-1a", "eu-1a")
	c, w := f.load(recorded), f.watch()
	storm{fleet: f, client: c}.blow()
	f.auditAll(f.awaitWhole(), w, c)
}

// Here Reprise injects faults of its own besides. The payload caches hold only seconds, and one
// witness is too large to fork in time, so that its checkpoints are put off.
func TestStormWithOtherSettings(t *testing.T) {
	onlyIfLong(t, "its replays are slow")
	f := up(t, recorded, object{"cache_size": "1MiB"}, "eu-1b")
	c, w := f.load(recorded), f.watch()
	storm{fleet: f, client: c, injects: true}.blow()
	f.auditAll(f.awaitWhole(), w, c)
}

// A witness is given more work than one core can do. It must go on answering rightly, the time that
// it spends on all cores must be refused for that reason, and afterwards it must be recorded again.
func TestOutgrowingACore(t *testing.T) {
	onlyIfLong(t, "it keeps several cores busy")
	const victim = "us-2a"
	f := up(t, recorded, object{"offload": false}, victim)
	c, w := f.load(recorded), f.watch()
	time.Sleep(epoch)
	pid := f.node(victim).Pid
	var spans []span
	for range 3 {
		began := now()
		stop := f.overwork(victim, 32, 50*time.Millisecond, fact.Message{Rounds: 10_000})
		outgrew := func(s span) bool {
			return s.To.After(began) && slices.ContainsFunc(s.Missing, func(g gap) bool { return g.Process == victim && strings.Contains(g.Cause, "outgrew") })
		}
		if within(time.Minute, func() bool { return slices.ContainsFunc(f.spans(), outgrew) }) {
			f.count("outgrown", 1)
		} else {
			t.Errorf("NO FAULT: %s stays on one core: %v", victim, f.spans())
		}
		time.Sleep(epoch)
		stop()
		spans = f.awaitSealing()
	}
	if n := f.node(victim); n.Pid != pid {
		complaints, _ := os.ReadFile(n.Stderr)
		t.Errorf("HARM: %s died: %.1500s", victim, complaints)
	}
	f.auditAll(spans, w, c)
	for _, s := range unsealed(spans) {
		f.checkHistories(c, s, 5)
	}
}

// A pinned window outlives all around it, and what has expired is refused.
func TestPinOutlastsRetention(t *testing.T) {
	onlyIfLong(t, "it takes 40 minutes")
	f := up(t, recorded, object{"keep_for": "1m"})
	c := f.load(recorded)
	time.Sleep(10 * epoch)
	sealed := f.awaitWhole()[0]
	pinned := span{From: sealed.To.Add(-3 * epoch), To: sealed.To}
	if o := f.ask(append([]string{"pin", "add", "incident"}, pinned.flags()...)...); o.code != 0 {
		t.Fatal(o)
	}
	deletions := func(n node) int {
		said, _ := os.ReadFile(n.Stderr)
		return strings.Count(string(said), "deleted")
	}
	// A pin holds a run-up on either side. What follows must go within the documented bound, though no pack is full.
	const runUp, sweep = 15*time.Minute + 2*epoch, time.Minute
	time.Sleep(runUp)
	if !within((time.Minute+runUp)*17/16+sweep+3*epoch, func() bool {
		return len(f.nodes(func(n node) bool { return n.Kind == "recorder" && deletions(n) == 0 })) == 0
	}) {
		t.Errorf("GROWTH: some recorder deletes nothing: %v", f.ask("status"))
	}
	c.stop()
	for _, n := range f.nodes(func(n node) bool { return n.Kind == "recorder" }) {
		f.count("deletions", deletions(n))
	}
	if _, o := f.pull(span{From: pinned.To, To: pinned.To.Add(epoch)}); o.code == 0 || !strings.Contains(o.stderr, "expired") {
		t.Errorf("PASSED OFF: only the start of this is pinned: %v", o)
	}
	latest := f.awaitSealing()
	last := latest[len(latest)-1].To
	var kept []window // both are pulled before either is audited, since the latest time is kept for only a minute
	for _, s := range []span{{From: last.Add(-10 * epoch), To: last}, pinned} {
		if w, o := f.pull(s); o.code != 0 {
			t.Errorf("LOST: %v is to be kept: %v", s, o)
		} else {
			kept = append(kept, w)
		}
	}
	for _, w := range kept {
		f.audit(w, c)
	}
}
