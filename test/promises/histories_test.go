package promises

import (
	"os"
	"slices"
	"time"
)

// A history is the answer of `reprise history`.
type history struct {
	From, To time.Time
	Events   []finding
	Missing  gaps
}

// An inquiry is a call, and the outcome of asking the fleet for its history.
type inquiry struct {
	call
	outcome
}

func (f *fleet) inquire(made call) inquiry {
	dir := f.newWindow()
	defer os.RemoveAll(dir)
	return inquiry{made, f.ask("history", made.id, "-o", dir, "--around", made.due.Format(time.RFC3339Nano), "--within", (4 * epoch).String())}
}

// answered returns the calls of a span that succeeded.
func (c *client) answered(s span) []call {
	return slices.DeleteFunc(c.between(s), func(made call) bool { return made.err != nil })
}

// checkHistories asks for the histories of n calls of a span that is decided.
func (f *fleet) checkHistories(c *client, s span, n int) {
	calls, dice := c.answered(s), f.dice("histories")
	for _, i := range dice.Perm(len(calls))[:min(n, len(calls))] {
		f.checkInquiry(f.inquire(calls[i]))
	}
}

func (f *fleet) checkInquiry(asked inquiry) {
	got := one[history](f.T, asked.outcome)
	if asked.code == refused && len(got.Events) == 0 && got.Missing.lackEvents() {
		asked.code = 0 // each line must still be excused
	}
	f.count(map[bool]string{true: "histories with gaps", false: "whole histories"}[got.Missing.lackEvents()], 1)
	f.checkFindings(asked.call, got.Events, got.Missing, asked.outcome)
}

// watchHistories asks about recent calls all through the faults. Such a command may fail, but one
// that succeeds must be right. The function that it returns stops it, and checks the answers.
func (f *fleet) watchHistories(c *client) (check func()) {
	var all []inquiry
	dice := f.dice("watch histories")
	stop := background(func(stopped <-chan struct{}) {
		for sleep(time.Second, stopped) {
			calls := c.answered(span{From: now().Add(-10 * epoch), To: now()})
			if len(calls) > 0 {
				all = append(all, f.inquire(pick(dice, calls)))
			}
		}
	})
	f.Cleanup(stop)
	return func() {
		stop()
		for _, asked := range all {
			if asked.code != 0 {
				f.count("histories that failed", 1)
				f.Logf("%.600v", asked.outcome)
				continue
			}
			if one[history](f.T, asked.outcome).To.Before(asked.done.Add(margin)) {
				f.count("histories that end early", 1)
				continue
			}
			f.checkInquiry(asked)
		}
	}
}
