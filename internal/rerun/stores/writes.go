package stores

import (
	"cmp"
	"math"
	"slices"
)

// This file pairs the writes of a rerun with those of the recording, and finds which have moved.

// A span is from when an op may first take effect until it surely has.
type span struct{ from, to int64 }

const never = math.MaxInt64

// side is -1 if s is surely before other, 1 if it is surely after, and 0 if they overlap.
func (s span) side(other span) int {
	switch {
	case s.to < other.from:
		return -1
	case s.from > other.to:
		return 1
	}
	return 0
}

// A write is one op as the two runs have it. Either may lack it. Its spans are by run: the recording, then the rerun.
type write struct {
	*op
	held, visible [2]span // from its start to its commit; and its commit
	shift         int64   // how much later it is in the rerun, or never
	swapped       []*write
	twin          *op // as recorded, or nil
}

// lifetime is from a call's request to its first answer.
func lifetime(c *Call) span {
	switch {
	case c == nil:
		return span{never, never}
	case len(c.Reads) == 0:
		return span{c.Sent, never}
	}
	return span{c.Sent, c.Reads[0].Time}
}

// place notes when a write happens in one run.
func (w *write) place(run int, o *op) {
	if run == 0 {
		w.twin = o
	}
	w.visible[run] = lifetime(o.in.end)
	w.held[run] = span{o.call.Sent, w.visible[run].to}
	if o.in.rolledBack {
		w.visible[run] = span{never, never}
	}
}

// pairWrites finds each op's twin, and lists the writes of both runs.
func (c *comparison) pairWrites(rerun []*Call, change int64) {
	absent := [2]span{{never, never}, {never, never}}
	made := map[*op]bool{}
	add := func(w *write) {
		c.all = append(c.all, w)
		if w.op.expires > 0 {
			c.all = append(c.all, w.expiry())
		}
	}
	for _, call := range rerun {
		for i, o := range call.ops {
			if call.Twin != nil && i < len(call.Twin.ops) && call.Twin.ops[i].shape == o.shape && !made[call.Twin.ops[i]] {
				c.twins[o] = call.Twin.ops[i]
			}
			if !c.mayWrite(o) {
				continue
			}
			w := &write{op: o, held: absent, visible: absent, shift: never}
			w.place(1, o)
			if twin := c.twins[o]; twin != nil {
				made[twin] = true
				w.place(0, twin)
				w.shift = w.measureShift()
			}
			add(w)
		}
	}
	for _, call := range c.Recorded {
		for _, o := range call.ops {
			if c.mayWrite(o) && !made[o] {
				w := &write{op: o, held: absent, visible: absent, shift: never}
				w.place(0, o)
				add(w)
			}
		}
	}
	c.all = slices.DeleteFunc(c.all, func(w *write) bool { return w.expires == 0 && max(w.held[0].to, w.held[1].to) < change })
}

// measureShift returns how far the write's start or its commit has moved, whichever is further.
func (w *write) measureShift() int64 {
	start := w.held[1].from - w.held[0].from
	if (w.visible[0].from == never) != (w.visible[1].from == never) {
		return never
	}
	if commit := w.visible[1].from - w.visible[0].from; distance(commit, 0) > distance(start, 0) {
		return commit
	}
	return start
}

// expiry is the removal of a key whose time to live w has set.
func (w *write) expiry() *write {
	e := &write{op: &op{text: "the expiry set by " + w.text, verb: commands, scope: w.scope, writes: true, in: new(transaction)}, shift: w.shift}
	for run, o := range []*op{cmp.Or(w.twin, w.op), w.op} {
		s := w.visible[run]
		e.held[run] = span{min(s.from, never-o.expires) + o.expires, min(s.to, never-o.expires) + o.expires}
	}
	e.visible = e.held
	return e
}

// moved reports whether two ops have moved against each other by more than the model's own error.
func (c *comparison) moved(a, b int64) bool {
	if a == never || b == never {
		return true
	}
	return distance(a, b) > c.tolerance && max(distance(a, 0), distance(b, 0)) > c.tolerance
}

// farShift is a move that is never put down to the model, in µs.
const farShift = 100_000

// Move is how far a request is from its recorded time, less the stalls of its sender in between: an error of a few µs puts it on the other side of one.
func Move(recorded, now, stalled int64) int64 {
	move := distance(recorded, now)
	if move >= farShift {
		return move
	}
	return move - stalled
}

// isDisplaced reports whether a call of the rerun is new, or has moved by more than the model's own error. It may then meet what no
// recording shows: a time to live, a timeout, a clock that a view or a function reads, another client's write, or the start of a stall.
func (c *comparison) isDisplaced(call *Call) bool {
	return call.Twin == nil || Move(call.Twin.Sent, call.Sent, call.StalledBetween) > c.tolerance
}

// has reports whether the write's call or its commit passes a test. An expiry has neither.
func (w *write) has(test func(*Call) bool) bool {
	return w.call != nil && test(w.call) || w.in.end != nil && test(w.in.end)
}

// firstMovedWrite is Server.MovedWrite.
func (c *comparison) firstMovedWrite(change int64) (first int64) {
	for _, w := range c.disturbed {
		at := max(min(w.held[0].from, w.held[1].from), change)
		if w.call != nil && w.writes && (w.shift == never || w.has(c.isDisplaced)) {
			first = min(cmp.Or(first, at), at)
		}
	}
	return first
}

// findSwaps lists the disturbed writes, and those that each has changed places with.
func (c *comparison) findSwaps() {
	for _, w := range c.all {
		if w.shift != 0 || w.held[0] != w.held[1] {
			c.disturbed = append(c.disturbed, w)
		}
		if w.shift == 0 || w.shift == never {
			continue
		}
		for _, other := range c.all {
			swapped := reversed(other.held, w.held) || c.moved(w.shift, other.shift) && changesSides(other.held, w.held) || beginReversed(other.held, w.held)
			if swapped && other != w && other.shift != never && c.mayMeet(w.op, other.op) {
				w.swapped = append(w.swapped, other)
			}
		}
	}
}

// changesSides reports whether a may be on one side of b in the recording, and on the other in the rerun.
func changesSides(a, b [2]span) bool {
	was, is := a[0].side(b[0]), a[1].side(b[1])
	return was != is || was == 0
}

// reversed reports whether it surely is.
func reversed(a, b [2]span) bool { return a[0].side(b[0])*a[1].side(b[1]) < 0 }

// beginReversed reports whether a begins before b in one run, and after it in the other.
func beginReversed(a, b [2]span) bool {
	return cmp.Compare(a[0].from, b[0].from)*cmp.Compare(a[1].from, b[1].from) < 0
}
