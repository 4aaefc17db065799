package diff

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/window"
)

// The model moves every message a little, so it can turn a close race by itself. A control has it answer the
// same processes from the same times as the rerun did, with no change. What differs there too may be no effect of the change.

// Control runs that control, if b is a rerun of a and anything is listed, and fills in the report's WithoutChange.
// If it cannot be run, Uncontrolled says why.
func (r *Report) Control(ctx context.Context, a, b *inspect.Inspector) error {
	own, _, _ := strings.Cut(b.Derived, "; which is ")
	last := max(r.Output.lastListed(), r.Replies.lastListed())
	if last == 0 || !strings.Contains(own, fmt.Sprintf("in window %.12s", a.Hash)) {
		return nil
	}
	control, err := r.runControl(ctx, a, last)
	if err != nil {
		r.Uncontrolled = err.Error()
		return ctx.Err()
	}
	r.Output.mark(&control.Output)
	r.Replies.mark(&control.Replies)
	return nil
}

// runControl compares a window with its control, until a little after a time.
func (r *Report) runControl(ctx context.Context, a *inspect.Inspector, last int64) (*Report, error) {
	const aftermath = time.Second
	change := rerun.Change{At: a.To, Label: "no change", Departures: map[format.ProcessID]int64{}}
	for _, p := range r.Spread {
		at := p.stamp.Time
		if p.Was != nil {
			at = min(at, p.Was.Record.Time)
		}
		change.Departures[format.ProcessID(p.stamp.Process)], change.At = at, min(change.At, at)
	}
	dir, err := os.MkdirTemp("", "reprise-control-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	began := window.Time(change.At)
	follow := min(window.Time(last).Sub(began)+aftermath, r.To.Sub(began))
	if _, err := rerun.Run(ctx, a.Window, change, dir, rerun.Options{For: max(follow, time.Microsecond)}); err != nil {
		return nil, err
	}
	w, err := window.Open(dir)
	if err != nil {
		return nil, err
	}
	return Compare(ctx, a, inspect.New(w), true, nil)
}

// lastListed is the time of the last message that is listed, or 0.
func (c *Changes) lastListed() (last int64) {
	for side := range 2 {
		for _, m := range c.listed(side) {
			last = max(last, m.Record.Time)
		}
	}
	return last
}

// mark notes what a control changes too.
func (c *Changes) mark(control *Changes) {
	lost, added := map[format.EventID]bool{}, map[string]int{}
	for _, m := range control.listed(0) {
		lost[m.ID] = true
	}
	for i := range control.New {
		added[timelessKey(&control.New[i])]++
	}
	for _, m := range slices.DeleteFunc(c.listed(0), func(m *inspect.Message) bool { return !lost[m.ID] }) {
		c.WithoutChange.Was = append(c.WithoutChange.Was, m.ID)
	}
	for i := range c.New {
		if key := timelessKey(&c.New[i]); added[key] > 0 {
			added[key]--
			c.WithoutChange.Is = append(c.WithoutChange.Is, c.New[i].ID)
		}
	}
}
