package fleet

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The victim gossips with near, and the two far ones only with each other.
const twoGroupsOfGossips = `
checkpoint_every: 4s
fence_after: 3s
clusters: [{name: us, recorders: 1}]
hosts: [{name: kept, cluster: us}, {name: lost, cluster: us}]
processes:
  - {name: victim, host: lost, command: [$GOSSIP, "0", "$NET.1:7000", "$NET.1:7001"]}
  - {name: near, host: kept, command: [$GOSSIP, "1", "$NET.1:7000", "$NET.1:7001"]}
  - {name: far-1, host: kept, command: [$GOSSIP, "0", "$NET.1:7002", "$NET.1:7003", "$NET.1:7002"]}
  - {name: far-2, host: kept, command: [$GOSSIP, "1", "$NET.1:7002", "$NET.1:7003", "$NET.1:7003"]}
`

// A lack is one entry of a window's list of what is missing.
type lack struct {
	Host, Process, Level, Cause string
	From, To                    time.Time
}

type partialWindow struct {
	span
	Missing []lack
}

// lacks reports whether a list has a process's events missing at some time from one instant through another.
func lacks(missing []lack, process string, from, to time.Time) bool {
	return slices.ContainsFunc(missing, func(l lack) bool {
		return l.Process == process && l.Level == "missing" && !l.From.After(to) && !l.To.Before(from)
	})
}

// statesOf is states for some processes alone.
func (f *fleet) statesOf(glob string, s span) (states []string) {
	for _, w := range list[span](f, f.ok("windows", "--process", glob)) {
		if w.From.Before(s.To) && w.To.After(s.From) {
			states = append(states, w.State)
		}
	}
	slices.Sort(states)
	return slices.Compact(states)
}

// matchesLive compares what some processes print in a replay with what they printed live. Each line is unique.
// Lines may be passed over, and the first and last may be far from the window's ends, only where a gap is listed.
func (f *fleet) matchesLive(path string, w partialWindow, names ...string) {
	f.Helper()
	type output struct {
		message
		RunUp bool `json:"run_up"`
	}
	f.ok("check", path)
	if repeated := one[partialWindow](f, f.ok("replay", path, "--logs", path+".logs")).Missing; !slices.Equal(repeated, w.Missing) {
		f.Errorf("pull lacks %+v, and replay %+v", w.Missing, repeated)
	}
	for _, name := range names {
		live := slices.Collect(strings.Lines(f.read(f.node(name).Stdout)))
		var replayed string
		last, at := -1, w.From
		for _, e := range list[output](f, f.ok("events", path, "--kind", "output", "--process", name)) {
			if e.RunUp && e.Time.Before(w.From) { // a window of some processes keeps what the others may have raised past its start
				continue
			}
			if e.Time.Before(w.From.Add(-blur)) {
				f.Fatalf("%s is not run-up, at %v in a window from %v", e.ID, e.Time, w.From)
			}
			i := slices.Index(live, e.Text)
			skips := last >= 0 && i != last+1 || last < 0 && i > 0 && e.Time.Sub(at) > w.To.Sub(w.From)/2
			if i <= last || skips && !lacks(w.Missing, name, at, e.Time) {
				f.Fatalf("%s: after line %d of its live output comes line %d, at %v, and the window lacks %+v", name, last, i, e.Time, w.Missing)
			}
			last, at, replayed = i, e.Time, replayed+e.Text
		}
		if replayed == "" || replayed != f.read(filepath.Join(path+".logs", name+".out")) {
			f.Errorf("%s: events and replay --logs differ, or are empty:\n%s", name, ends(replayed))
		}
		if w.To.Sub(at) > w.To.Sub(w.From)/2 && !lacks(w.Missing, name, at, w.To) {
			f.Errorf("%s: its output ends at %v, and the window lacks %+v", name, at, w.Missing)
		}
	}
}

func TestALostHostCostsOnlyThoseThatNeedIt(t *testing.T) {
	t.Parallel()
	f := &fleet{T: t, dir: t.ArtifactDir()}
	f.start(strings.NewReplacer("$GOSSIP", program("gossip"), "$NET", loopback()).Replace(twoGroupsOfGossips))
	from := time.Now().Add(blur)
	f.eventually("the first epoch is sealed", func() bool { return f.status().SealedThrough.After(from.Add(epoch)) })

	// The victim goes on sending, and none of that is stored.
	agent := f.node("agent-lost")
	f.signal(syscall.SIGSTOP, agent)
	defer f.signal(syscall.SIGCONT, agent)
	stopped := time.Now().Add(blur)
	var later span
	f.eventually("the victim's peer is sealed again", func() bool {
		later = next(time.Second)
		f.eventually("that time is published", func() bool { return slices.Equal(f.statesOf("far-*", later), []string{"sealed"}) })
		return later.From.After(stopped.Add(epoch)) && slices.Equal(f.statesOf("near", later), []string{"sealed"})
	})
	s := span{From: from, To: later.To}
	f.refused(s)
	f.refused(s, "--process", "victim")
	if states := f.statesOf("far-*", s); !slices.Equal(states, []string{"sealed"}) {
		t.Errorf("those that never heard from the host are %v", states)
	}
	if states := f.statesOf("victim", later); slices.Contains(states, "sealed") {
		t.Errorf("the victim is %v", states)
	}
	if a := f.exits(1, span{From: from, To: from.Add(blur)}.pull(f.path("none"), "--process", "nobody")...); !strings.Contains(a.stderr, "no process") {
		t.Errorf("want a misspelt name to be refused by %v", a)
	}

	all := one[partialWindow](f, f.ok(s.pull(f.path("all"), "--partial")...))
	unjust := slices.ContainsFunc(all.Missing, func(l lack) bool {
		return strings.HasPrefix(l.Process, "far") || l.Process == "near" && l.To.After(later.From)
	})
	if all.State != "partial" || unjust || !lacks(all.Missing, "victim", later.From, later.From) {
		t.Errorf("the window is %+v", all)
	}
	f.matchesLive(f.path("all"), all, "victim", "near", "far-1", "far-2")

	some := one[partialWindow](f, f.ok(s.pull(f.path("some"), "--process", "far-1")...))
	if some.State != "partial" || lacks(some.Missing, "far-1", s.From, s.To) || !lacks(some.Missing, "near", later.From, later.To) {
		t.Errorf("the window of one process is %+v", some)
	}
	f.matchesLive(f.path("some"), some, "far-1")
	for _, command := range [][]string{{"replay"}, {"check"}, {"events"}, {"find", "["}} {
		if a := f.run(slices.Insert(command, 1, f.path("some"))...); !strings.Contains(a.stdout+a.stderr, "partial") {
			t.Errorf("the window is not called partial by %v", a)
		}
	}

	// A story among the others is told, and one that is nowhere in what is sealed is not denied.
	sent := list[message](f, f.ok("events", f.path("some"), "--kind", "output", "--process", "far-1"))
	line, around := sent[len(sent)-1], later.From.Format(time.RFC3339Nano)
	story := one[struct {
		Events  []message
		Missing []lack
	}](f, f.ok("history", strings.TrimSpace(line.Text), "--around", line.Time.Format(time.RFC3339Nano), "--gap", "1ms", "-o", f.path("story")))
	if !slices.ContainsFunc(story.Events, func(e message) bool { return e.ID == line.ID }) || len(story.Missing) == 0 {
		t.Errorf("the history of %s is %+v", line.ID, story)
	}
	f.exits(3, "history", fmt.Sprint("never ", around), "--around", around, "--within", "1s", "-o", f.path("never"))

	// The peer's host uploads what it read from the victim. After that, its cache is not needed.
	f.eventually("the victim's peer is sealed throughout", func() bool { return slices.Equal(f.statesOf("near", s), []string{"sealed"}) })
	f.must(os.Rename(filepath.Join(f.node("agent-kept").DataDir, "cache"), f.path("old-cache")))
	mended := one[partialWindow](f, f.ok(s.pull(f.path("mended"), "--partial")...))
	if lacks(mended.Missing, "near", s.From, s.To) || !lacks(mended.Missing, "victim", stopped, s.To) {
		t.Errorf("after the upload, the window is %+v", mended)
	}
	t.Logf("before it, the peer had a gap: %v", lacks(all.Missing, "near", s.From, s.To))
	f.matchesLive(f.path("mended"), mended, "near")
}

func TestQuestionsCrossAProcessAtTheMessagesLevel(t *testing.T) {
	t.Parallel()
	f := larkspur(t, 12, "outgrow_after: 0s")
	f.ok("mode", "set", "messages", "--service", "booking")
	for _, n := range f.nodes("booking-") {
		f.awaitLevel(n.Name, "messages")
	}
	// The window is to have none of their checkpoints, and so no binary of theirs.
	fell := time.Now()
	f.eventually("their exact segments are past", func() bool { return time.Since(fell) > 2*epoch+blur })
	race := f.collide()
	f.awaitAlarm(race) // an order's entry is sent after its answer
	s, path := span{From: race.First.Sent.Add(-blur), To: time.Now().Add(blur)}, f.path("window")
	w := one[partialWindow](f, f.ok(s.pull(path, "--partial", "--wait", patience.String())...))
	stray := slices.ContainsFunc(w.Missing, func(l lack) bool { return !strings.HasPrefix(l.Process, "booking-") || l.Level != "messages" })
	if len(w.Missing) == 0 || stray || slices.Contains(f.states(span{From: race.First.Sent, To: race.First.Answered}), "sealed") {
		t.Errorf("the window is %+v", w)
	}
	if r, a := f.refused(s); len(r.Holes) == 0 {
		t.Errorf("want the bookings to be named by %v", a)
	}
	f.refused(s, "--process", "booking-*")
	f.ok(s.pull(f.path("ledgers"), "--process", "ledger-*")...)
	story := one[struct {
		Events     []message
		Missing    []lack
		Unfinished []string
	}](f, f.ok("history", race.Shipment, "--around", race.First.Sent.Format(time.RFC3339Nano), "--gap", max(time.Second, s.To.Sub(s.From)).String(), "-o", f.path("story")))
	f.down()
	f.replaysExactly(window{w.span, path}, f.services())

	// The first order passes from a gateway through a booking to a ledger. Its rival may overtake it at any of them.
	first := func(process, kind, peer string) message {
		i := slices.IndexFunc(story.Events, func(e message) bool {
			return strings.HasPrefix(e.Process, process) && e.Kind == kind && strings.HasPrefix(e.Peer, peer) && strings.Contains(e.Body, race.First.Order)
		})
		if i < 0 {
			t.Fatalf("the history has no %s of a %s with a %s: %+v", kind, process, peer, story)
		}
		return story.Events[i]
	}
	sent, taken, passed, arrived := first("gateway", "send", "booking"), first("booking", "deliver", "gateway"), first("booking", "send", "ledger"), first("ledger", "deliver", "booking")
	if len(story.Missing) == 0 || passed.Body != arrived.Body {
		t.Errorf("%+v was delivered as %+v, and the history lacks %+v", passed, arrived, story.Missing)
	}
	if why := one[struct{ Relation string }](f, f.ok("why", path, sent.ID, arrived.ID)); why.Relation != "before" {
		t.Errorf("%s is %s %s", sent.ID, why.Relation, arrived.ID)
	}
	found := list[message](f, f.ok("find", path, race.Shipment, "--process", "booking-*"))
	if !slices.ContainsFunc(found, func(e message) bool { return e.ID == taken.ID && e.Body == taken.Body }) {
		t.Errorf("find lacks %+v", taken)
	}
	f.ok("state", path, arrived.ID)
	if a := f.run("step", path, taken.ID); a.code != 0 || !strings.Contains(a.stdout, "no state: at "+taken.ID) || !strings.Contains(a.stdout, "messages level") {
		t.Errorf("want the event, and why it has no state, from %v", a)
	}
	for _, command := range []string{"state", "debug"} {
		if a := f.run(command, path, taken.ID); a.code != 1 || !strings.Contains(a.stderr, "messages level") {
			t.Errorf("want a refusal from %v", a)
		}
	}
}

// Segments end in the middle of their runs, with requests under way.
func TestWhatIsLeftOfALoadedFleetReplays(t *testing.T) {
	// With a cache, the readers' hosts would race the pull to upload what was lost.
	f, finish := busy(t, "fence_after: 3s", "outgrow_after: 0s", "cache_size: 0")
	// Readers keep what a process sends while its checkpoint is late, so a loss may cost nobody else. Every loss is judged.
	partials := map[string]partialWindow{}
	for costsOthers := false; !costsOthers; {
		if len(partials) == 5 {
			t.Fatalf("nobody needed the host's unstored writes: %+v", partials)
		}
		path := f.path(fmt.Sprint("partial-", len(partials)))
		partials[path] = f.pullWithoutEU(path)
		costsOthers = slices.ContainsFunc(partials[path].Missing, func(l lack) bool { return l.Host != "eu-1" && l.Process != "" })
	}
	finish(true)
	wholes := map[string]window{}
	for path, w := range partials {
		wholes[path] = f.pull(w.span)
	}
	f.down()

	for path, w := range partials {
		f.ok("check", path)
		f.ok("replay", path)
		f.ok("replay", path+"-others")
		// The host came back with its logs, so the whole window shows what the partial one should hold.
		held := map[string]string{}
		for _, e := range list[message](f, f.ok("events", path)) {
			held[e.ID] = e.Text
		}
		all := list[message](f, f.ok("events", wholes[path].path))
		for _, e := range all {
			text, has := held[e.ID]
			inside := e.Time.After(w.From.Add(blur)) && e.Time.Before(w.To.Add(-blur))
			if has && text != e.Text || !has && inside && !lacks(w.Missing, e.Process, e.Time.Add(-blur), e.Time.Add(blur)) {
				t.Fatalf("the partial window has %q of %+v, and lacks %+v", text, e, w.Missing)
			}
		}
		t.Logf("the partial window has %d of %d events", len(held), len(all))
	}
}

// pullWithoutEU pauses the agent of host eu-1 until the others are sealed again, and pulls the time around that.
// Beside it goes a later window of the others alone.
func (f *fleet) pullWithoutEU(path string) partialWindow {
	from := time.Now()
	f.eventually("some load is sealed", func() bool { return f.status().SealedThrough.After(from.Add(epoch / 2)) })
	agent := f.node("agent-eu-1")
	f.eventually("an epoch is well begun, so that payloads are not kept", func() bool {
		into := time.Duration(time.Now().UnixNano()) % epoch
		return into > epoch/4 && into < epoch/2
	})
	f.signal(syscall.SIGSTOP, agent)
	defer f.signal(syscall.SIGCONT, agent)
	// Any second after the next checkpoints will do, however long its seal has taken.
	const others = "*-us-*,*-ap-*"
	earliest := time.Now().Add(epoch)
	var later span
	f.eventually("the others are sealed again", func() bool {
		return slices.ContainsFunc(list[span](f, f.ok("windows", "--process", others)), func(s span) bool {
			later = span{From: s.To.Add(-time.Second), To: s.To}
			return s.State == "sealed" && later.From.After(s.From) && later.From.After(earliest)
		})
	})
	f.ok(later.pull(path+"-others", "--process", others, "--wait", patience.String())...)
	return one[partialWindow](f, f.ok(span{From: from, To: later.To}.pull(path, "--partial")...))
}
