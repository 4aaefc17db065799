package promises

import (
	"encoding/json"
	"fmt"
	"os"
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
		again := window{w.span, f.newWindow()}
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
			if f.checkLateness(made, found[first:], delay, r); *long > 0 {
				f.checkDiff(w, again, truth, r)
			}
		}
		os.RemoveAll(again.dir)
		os.RemoveAll(again.dir + ".logs")
	}
}

// checkDelivery wants the delayed message to be delivered late by the whole delay, or not before the rerun ends.
// Unlike checkLateness, it makes no allowance for a backlog.
func (f *fleet) checkDelivery(made call, live finding, delay time.Duration, again window) {
	const slack = time.Millisecond // the process's timer counts by its own clock, and not the fleet's
	found := list[finding](f.T, run("find", again.dir, made.id))
	i := slices.IndexFunc(found, func(e finding) bool { return e.Kind == "deliver" && e.Process == live.Process })
	if i >= 0 && found[i].Time.Sub(live.Time) < delay-slack {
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
