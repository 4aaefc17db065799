package promises

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/promises/fact"
)

// checkReruns makes a message late by nothing, which must change nothing; and then by enough for
// its receiver to notice, which must give a window that replays and does not pass for the truth.
func (f *fleet) checkReruns(w window, c *client, truth replay) {
	made, any := f.story(w, c, "rerun")
	if !any {
		return
	}
	found := list[finding](f.T, run("find", w.dir, made.id))
	first := slices.IndexFunc(found, func(e finding) bool { return e.Kind == "deliver" })
	if first < 0 {
		f.Errorf("MISSED: %s is never delivered in %v", made.id, w)
		return
	}
	for _, delay := range []time.Duration{0, margin / 2} {
		again := window{span: w.span, dir: f.newWindow()}
		o := run("rerun", w.dir, "--delay", fmt.Sprint(found[first].ID, "=", delay), "-o", again.dir)
		recently := span{From: made.due.Add(-10 * epoch), To: made.due} // a pause draws an epoch out
		if strings.Contains(o.stderr, "too soon after a hole") && f.hasGap(recently) {
			f.count("reruns refused", 1)
			return
		}
		got := one[struct {
			Derived string
			First   *string `json:"first_difference"`
		}](f.T, o)
		f.count("reruns", 1)
		if o.code != 0 || got.Derived == "" || (got.First == nil) != (delay == 0) {
			f.Errorf("FALSE RERUN: %v", o)
		} else if o := run("check", again.dir); o.code != 0 {
			f.Errorf("FALSE RERUN: %v", o)
		} else if r := f.replayTwice(again); r.saysAs(truth) != (delay == 0) {
			f.Errorf("FALSE RERUN: with %s late by %v, the lines of %v are the same: %v", found[first].ID, delay, w, delay != 0)
		} else if delay > 0 && r.said != nil {
			f.checkTheDeadStayDead(w, r, truth)
			f.checkDelivery(made, found[first], delay, again)
			f.checkLateness(made, found[first:], delay, r)
			f.checkDiff(w, again, truth, r)
		}
		os.RemoveAll(again.dir)
		os.RemoveAll(again.dir + ".logs")
	}
}

// timerSlack allows for a process's timer counting by its own clock, and not the fleet's.
const timerSlack = time.Millisecond

// checkDelivery wants the delayed message to be delivered late by the whole delay, or not before the rerun ends.
// Unlike checkLateness, it makes no allowance for a backlog.
func (f *fleet) checkDelivery(made call, live finding, delay time.Duration, again window) {
	found := list[finding](f.T, run("find", again.dir, made.id))
	i := slices.IndexFunc(found, func(e finding) bool { return e.Kind == "deliver" && e.Process == live.Process })
	if i >= 0 && found[i].Time.Sub(live.Time) < delay-timerSlack {
		f.Errorf("FALSE RERUN: %s is to be late by %v, yet is delivered at %s, and was at %s", live.ID, delay, show(found[i].Time), show(live.Time))
	}
}

// checkLateness wants a rerun's first witness to get a call later than it did live, by its own clock.
// The time that it spent in a backlog, between its delivery and its first line, may be saved.
func (f *fleet) checkLateness(made call, found []finding, delay time.Duration, r replay) {
	live := made.trail[0]
	queued := found[slices.IndexFunc(found, func(e finding) bool { return e.Kind == "output" })].Time.Sub(found[0].Time)
	facts := r.said[live.Name].facts
	i := slices.IndexFunc(facts, func(said fact.Fact) bool { return said.Message == made.id })
	if i >= 0 && wall(facts[i].At).Sub(wall(live.At))+queued < delay/2 {
		f.Errorf("FALSE RERUN: %s is to be late by %v, yet %v is at %s, and was at %s", made.id, delay, facts[i].ID, show(wall(facts[i].At)), show(wall(live.At)))
	}
}

// checkTheDeadStayDead wants no line in a rerun from a life that was over before the window.
func (f *fleet) checkTheDeadStayDead(w window, r, truth replay) {
	for name, t := range r.said {
		alive := truth.said[name].facts
		if i := slices.IndexFunc(t.facts, func(said fact.Fact) bool { return len(alive) > 0 && said.Life < alive[0].Life }); i >= 0 {
			f.Errorf("FALSE RERUN: it prints %v, though that life had ended before %v", t.facts[i].ID, alive[0].ID)
		}
		if lost, ok := f.lost[name]; ok && lost.Before(w.From.Add(-margin)) && len(t.facts) > 0 {
			f.Errorf("FALSE RERUN: a rerun of %v prints %v, though %s was lost for good at %s", w, t.facts[0].ID, name, show(lost))
		}
	}
}

// checkDiff wants diff to list, as gone or new, no line that both runs printed, and none that its run did not.
func (f *fleet) checkDiff(w, again window, truth, r replay) {
	o := run("diff", w.dir, again.dir)
	got := one[struct {
		First  *string `json:"first_difference"`
		Output struct{ Gone, New []event }
	}](f.T, o)
	if f.count("diffs", 1); o.code != 0 || (got.First == nil) != r.saysAs(truth) {
		f.Errorf("FALSE RERUN: %v", o)
	}
	prints := func(r replay, e event) bool {
		at, found := r.said[e.said.Name].place[e.said.ID]
		return found && strings.TrimSpace(string(r.said[e.said.Name].lines[at])) == strings.TrimSpace(e.Text)
	}
	for _, side := range []struct {
		listed    []event
		in, notIn replay
	}{{got.Output.Gone, truth, r}, {got.Output.New, r, truth}} {
		for _, e := range side.listed {
			if json.Unmarshal([]byte(e.Text), &e.said) == nil && !e.RunUp && !e.Unconfirmed && (!prints(side.in, e) || prints(side.notIn, e)) {
				f.Errorf("FALSE STORY: diff says that only one run of %v prints %s: %s", w, e.ID, e.Text)
				return
			}
		}
	}
}

// A host restarts, and its witness never does. Nothing marks the end of that one's log. All that it
// sent had been stored, and epochs are long, so the next windows have it in their run-up.
func TestLostProcessStaysDead(t *testing.T) {
	onlyIfLong(t, "its reruns are slow")
	const victim = "us-2a"
	f := up(t, recorded, object{"checkpoint_every": "10m"})
	c, w := f.load(recorded), f.watch()
	time.Sleep(epoch + upTo(f.dice("loss"), epoch))
	f.note("reboot host, and never start", victim)
	must(t, os.Remove(f.program(victim)))
	freeze(f.node(victim))
	f.lost[victim] = now()
	f.awaitWhole()
	f.reboot(hostOf(victim), false)
	time.Sleep(3 * epoch)
	spans := f.awaitSealing()
	f.auditAll(spans, w, c)
	f.rerunFrom(spans[len(spans)-1], c)
}

// A witness is paused until long after a window's end, so that no event there tells of the pause.
func TestPausedProcessStaysPaused(t *testing.T) {
	onlyIfLong(t, "its reruns are slow")
	const victim = "us-2a"
	f := up(t, recorded, object{"checkpoint_every": "10m"})
	c := f.load(recorded)
	time.Sleep(2 * epoch)
	f.note("pause service for good", victim)
	freeze(f.node(victim))
	f.lost[victim] = now()
	from := now().Add(2 * margin).Truncate(time.Microsecond)
	time.Sleep(2 * epoch)
	sealed := f.awaitWhole()[0]
	c.stop()
	f.rerunFrom(span{From: from, To: sealed.To}, c)
	if f.counted("reruns") == 0 {
		t.Error("NO FAULT: nothing was rerun")
	}
}

// The window ends 0.7 s into the pause. The witness has a timer that is due within that time.
func TestAProcessThatWasPausedInTheLastSecondStaysPaused(t *testing.T) {
	const victim = "us-2a"
	f := up(t, recorded, object{"checkpoint_every": "10m"})
	c := f.load(recorded)
	time.Sleep(2 * epoch)
	f.note("pause service for good", victim)
	freeze(f.node(victim))
	paused := now().Truncate(time.Microsecond)
	f.awaitWhole()
	c.stop()
	w, o := f.pull(span{From: paused.Add(-epoch), To: paused.Add(700 * time.Millisecond)})
	if o.code != 0 {
		t.Fatal(o)
	}
	again := window{span: w.span, dir: f.newWindow()}
	faults := f.write("faults.yaml", object{"faults": []object{{"kind": "delay", "to": victim, "by": "5ms", "for": "1m"}}})
	if o := run("rerun", w.dir, "--faults", faults, "-o", again.dir); o.code != 0 {
		t.Fatal(o)
	}
	for _, e := range f.outputsOf(again) {
		if e.Process == victim && e.Time.After(paused.Add(margin)) {
			t.Fatalf("%s was paused at %s, and prints at %s in the rerun", victim, show(paused), show(e.Time))
		}
	}
}

// rerunFrom reruns a few windows at the start of a span, so that the first has a loss in its run-up.
func (f *fleet) rerunFrom(s span, c *client, flags ...string) {
	for i := range time.Duration(3) {
		part := span{From: s.From.Add(i * epoch / 2), To: s.From.Add((i + 2) * epoch / 2)}
		if part.To.After(s.To) {
			break
		}
		if w, o := f.pull(part, flags...); o.code != 0 {
			f.Errorf("LOST: %v", o)
		} else {
			f.audit(w, c, f.checkReruns)
		}
	}
}

// A request and the reply to its onward call are both delayed, at one witness. By that witness's own
// clock both must be late by the whole delay. The rerun must store all that it says it assumed or lacked.
func TestTwoDelaysAreBothMade(t *testing.T) {
	onlyIfLong(t, "its reruns are slow")
	const first, delay = "us-1a", 400 * time.Millisecond
	f := up(t, []string{first, "eu-1a", stock[0]}, nil)
	f.awaitWhole()
	onward := map[string]fact.Hop{}
	for _, turn := range []string{"first", "second"} { // the first opens a connection, and the second finds it open
		onward[turn+"-outside."] = fact.Hop{Witness: f.address(stock[0]), Via: "http"}
		for _, via := range []string{"http", "grpc", "tcp", "udp"} {
			onward[turn+"-"+via+"."] = fact.Hop{Witness: f.address("eu-1a"), Via: via}
		}
	}
	from := now().Add(-margin).Truncate(time.Microsecond)
	for _, id := range slices.Sorted(maps.Keys(onward)) {
		_, err := post(http.DefaultClient, fact.Message{ID: id, Route: []fact.Hop{{Witness: f.address(first)}, onward[id]}})
		must(t, err)
		time.Sleep(3 * delay)
	}
	w, o := f.pull(span{From: from, To: now().Add(2 * epoch).Truncate(time.Microsecond)}, "--wait", healing.String())
	if o.code != 0 {
		t.Fatal(o)
	}
	type lists struct{ Assumed, Unanswered []any }
	for id, hop := range onward {
		again := window{span: w.span, dir: f.newWindow()}
		command := []string{"rerun", w.dir, "-o", again.dir}
		var delivered []finding // the request, and the reply
		found := list[finding](t, run("find", w.dir, id))
		for _, e := range found {
			if e.Kind == "deliver" && e.Process == first {
				command, delivered = append(command, "--delay", fmt.Sprint(e.ID, "=", delay)), append(delivered, e)
			}
		}
		o := run(command...)
		if f.count("reruns", 1); o.code != 0 || len(delivered) != 2 {
			t.Errorf("FALSE RERUN: %v", o)
			continue
		}
		told := one[lists](t, o)
		manifest, err := os.ReadFile(filepath.Join(again.dir, "manifest.json"))
		must(t, err)
		for _, item := range slices.Concat(told.Assumed, told.Unanswered) {
			if why, _ := json.Marshal(item.(object)["why"]); !bytes.Contains(manifest, why) {
				t.Errorf("FALSE RERUN: its manifest lacks %v", item)
			}
		}
		at := func(lines *testimony, did string) time.Duration {
			i := slices.IndexFunc(lines.facts, func(said fact.Fact) bool { return said.Did == did && strings.HasPrefix(said.Message, id) })
			if i < 0 {
				return 0
			}
			return time.Duration(lines.facts[i].At) * time.Microsecond
		}
		live, rerun := f.readTruth()[first], f.replayTwice(again).said[first]
		if rerun == nil {
			continue
		}
		f.checkDelivery(call{id: id}, delivered[0], delay, again)
		// Only the time that the request waited live, between its delivery and its first line, may be saved.
		queued := found[slices.IndexFunc(found, func(e finding) bool { return e.Kind == "output" })].Time.Sub(delivered[0].Time)
		if late := at(rerun, "got") - at(live, "got"); late+queued < delay-timerSlack {
			t.Errorf("FALSE RERUN: the request %s is late by %v: %v", id, late, o)
		}
		// The outside witness is asked with a later vector clock than it was live.
		outside := hop.Witness == f.address(stock[0])
		if outside && !strings.Contains(fmt.Sprint(told), hop.Address()) {
			t.Errorf("FALSE RERUN: %s is asked something new, and is in neither list: %v", hop.Address(), o)
		}
		unanswered := outside && at(rerun, "heard") == 0 && len(told.Unanswered) > 0
		least := delay
		if !outside {
			least += 2 * 20 * time.Millisecond // the link between us and eu, both ways
		}
		if took := at(rerun, "heard") - at(rerun, "sent"); took < least-timerSlack && !unanswered {
			t.Errorf("FALSE RERUN: the reply to %s comes after %v: %v", id, took, o)
		}
	}
}
