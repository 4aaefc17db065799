package promises

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// A gap is an entry of `missing`: some time in which a process, a host or a cluster is not exact.
type gap struct {
	Process, Host, Cluster string
	From, To               time.Time
	Level, Cause           string
}

func (g gap) String() string {
	return fmt.Sprintf("[%s/%s/%s %s %s..%s: %s]", g.Cluster, g.Host, g.Process, g.Level, show(g.From), show(g.To), g.Cause)
}

func (g gap) equal(other gap) bool { return g.String() == other.String() }

func (g gap) names(witness string) bool {
	switch {
	case g.Process != "":
		return g.Process == witness
	case g.Host != "":
		return g.Host == hostOf(witness)
	}
	return g.Cluster == witness[:2]
}

// gaps is all that an answer admits to lack.
type gaps []gap

// admit reports whether a witness is said to be at a level at some instant of a span of the fleet's time.
func (all gaps) admit(level, witness string, in span) bool {
	return slices.ContainsFunc(all, func(g gap) bool {
		return g.Level == level && g.names(witness) && in.overlaps(span{From: g.From, To: g.To})
	})
}

// excuse reports whether a line that was written in a span of the true time may be left out.
// The messages level is no excuse.
func (all gaps) excuse(witness string, written span) bool {
	return all.admit("missing", witness, written.widened(margin))
}

// lackEvents is false if all that is lacked is memory.
func (all gaps) lackEvents() bool {
	return slices.ContainsFunc(all, func(g gap) bool { return g.Level != "messages" })
}

func (s span) widened(by time.Duration) span { return span{From: s.From.Add(-by), To: s.To.Add(by)} }

// excuses is gaps.excuse for a window. Nothing excuses the process for which it was pulled.
func (w window) excuses(witness string, written span) bool {
	return witness != w.only && w.Missing.excuse(witness, written)
}

// unexcused returns the first of some live lines that a window must have, or -1.
func (w window) unexcused(witness string, live *testimony, first, last int) int {
	for i := first; i <= last; i++ {
		if !w.excuses(witness, live.written(i)) {
			return i
		}
	}
	return -1
}

// checkLabel wants a window to be called sealed just if it lacks nothing, and each gap to be explained.
func (f *fleet) checkLabel(w window, o outcome, mayLack bool) {
	if (w.State == "sealed") != (len(w.Missing) == 0) || len(w.Missing) > 0 && !mayLack {
		f.Errorf("PASSED OFF: %v lacks %v: %v", w, w.Missing, o)
	}
	for _, g := range w.Missing {
		if g.Cause == "" || g.Level != "missing" && g.Level != "messages" || g.To.Before(g.From) {
			f.Errorf("UNEXPLAINED: %v has the gap %v", w, g)
		}
	}
}

// checkRepeated wants a command to repeat all that the pull said was missing. A rerun may have more gaps, of its own.
func (f *fleet) checkRepeated(w window, o outcome) {
	said := one[struct {
		Missing gaps
		Derived string
	}](f.T, o)
	if said.Derived != "" {
		said.Missing = slices.DeleteFunc(said.Missing, func(g gap) bool { return !slices.ContainsFunc(w.Missing, g.equal) })
	}
	if !slices.EqualFunc(said.Missing, w.Missing, gap.equal) {
		f.Errorf("PASSED OFF: %v lacks %v, and yet %v", w, w.Missing, o)
	}
}

// checkGapTimes needs no margin, since it compares only the fleet's times. Where lines are left
// out between two that a window has, a gap must lie between those two.
func (f *fleet) checkGapTimes(w window, live map[string]*testimony, outputs []event) {
	previous := map[string]event{}
	for _, e := range outputs {
		name := e.said.Name
		at, printed := live[name].place[e.said.ID]
		if !printed || e.RunUp {
			continue
		}
		if w.Missing.admit("messages", name, span{From: e.Time, To: e.Time}) {
			f.count("lines at the messages level", 1)
		}
		before, any := previous[name]
		previous[name] = e
		if any && at > live[name].place[before.said.ID]+1 && !w.Missing.admit("missing", name, span{From: before.Time, To: e.Time}) {
			f.Errorf("FALSE SEAL: %v goes from %s (%v) to %s (%v), with no gap between them: %v", w, before.ID, before.said.ID, e.ID, e.said.ID, w.Missing)
			return
		}
	}
}

// checkPartialQuestions searches a partial window and looks inside its processes. A history widens
// slowly where events are missing, so a short run asks only across the messages level.
func (f *fleet) checkPartialQuestions(w window, c *client, r replay) {
	if *long > 0 || !w.Missing.lackEvents() {
		f.checkSearches(w, c, r)
		f.checkState(w, c, r)
	}
}

// pullProcess pulls one witness's time, which must then be exact throughout.
func (f *fleet) pullProcess(s span, witness string, flags ...string) (window, outcome) {
	w, o := f.pull(s, append(flags, "--process", witness)...)
	w.only = witness
	if o.code == 0 && slices.ContainsFunc(w.Missing, func(g gap) bool { return g.Process == witness && s.overlaps(span{From: g.From, To: g.To}) }) {
		f.Errorf("PASSED OFF: %s is not exact, and is not refused: %v", witness, o)
	}
	return w, o
}

// unsealed returns the time that is not sealed as a whole, with some of the sealed time around it.
func unsealed(spans []span) (joined []span) {
	for _, s := range spans {
		if s.State == "sealed" {
			continue
		}
		wide := s.widened(epoch / 2)
		wide.From = slices.MaxFunc([]time.Time{wide.From, spans[0].From}, time.Time.Compare)
		wide.To = slices.MinFunc([]time.Time{wide.To, spans[len(spans)-1].To}, time.Time.Compare)
		if last := len(joined) - 1; last >= 0 && joined[last].overlaps(wide) {
			joined[last].To = wide.To
		} else {
			joined = append(joined, wide)
		}
	}
	return joined
}

// sealedFor returns a few epochs that are said to be sealed for one witness, though not for all.
func (f *fleet) sealedFor(witness string, among []span, dice *rand.Rand) (span, bool) {
	var found []span
	for _, s := range list[span](f.T, f.ask("windows", "--process", witness)) {
		for _, part := range s.split(dice) {
			if s.State == "sealed" && part.To.Before(among[len(among)-1].To) &&
				slices.ContainsFunc(among, func(whole span) bool { return whole.State != "sealed" && whole.overlaps(part) }) {
				found = append(found, part)
			}
		}
	}
	if found == nil {
		return span{}, false
	}
	return pick(dice, found), true
}

// watchPartial pulls what there is of the very newest time, and of single witnesses, all through the
// faults. That is when most is still on its way.
func (f *fleet) watchPartial(w *watch) *watch {
	var pulled []window
	dice, stopOthers := f.dice("watch partial"), w.stop
	stop := background(func(stopped <-chan struct{}) {
		for sleep(epoch+upTo(dice, max(epoch, *long/10)), stopped) {
			end := now().Add(-upTo(dice, epoch)).Truncate(time.Microsecond)
			s := span{From: end.Add(-epoch), To: end}
			if s.From.Before(f.began) {
				continue
			}
			var got window
			var o outcome
			if dice.IntN(2) == 0 {
				got, o = f.pull(s, "--partial")
			} else {
				got, o = f.pullProcess(s, pick(dice, recorded), "--wait", epoch.String())
			}
			if o.code == 0 { // recorders may be out of reach
				pulled = append(pulled, got)
			}
		}
	})
	w.stop = func() {
		stopOthers()
		stop()
		w.pulled, pulled = append(w.pulled, pulled...), nil
	}
	f.Cleanup(stop)
	return w
}
