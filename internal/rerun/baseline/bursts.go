package baseline

import (
	"sort"

	"reprise.dev/reprise/internal/shim/abi"
)

// A Burst is the work that a process does from one wait to the next.
//
// Most are over in a fraction of a millisecond, and a rerun's are some µs off the recorded ones. So time alone does not say which
// of their steps a stall held up. If it was the reading of the clock that sets a timer, all that follows depends on it.
type Burst struct {
	woke        int64
	seq         uint64 // of the event that ended the wait
	preemptions uint64
}

// place is where an event comes in the burst. Preemptions do not count, since a rerun makes others.
func (b *Burst) place(seq uint64) uint64 { return seq - b.seq - b.preemptions }

// Pass takes note of an event.
func (b *Burst) Pass(r *abi.Record) {
	switch r.Op {
	case abi.OpWait:
		*b = Burst{woke: r.Time, seq: r.Seq}
	case abi.OpPreempt:
		b.preemptions++
	}
}

// A longStep is a long step at a known place in a burst.
type longStep struct {
	woke, until int64
	place       uint64
}

// noteLongStep is told how long the step to r took.
func (t *Tempo) noteLongStep(r *abi.Record, took int64) {
	const (
		long = sameTime / 2
		// Past these, the process is busy or computing, and a place says less than a time does.
		steps, preemptions = 64, 4
	)
	if place := t.burst.place(r.Seq); took > long && place <= steps && t.burst.preemptions <= preemptions {
		t.longSteps = append(t.longSteps, longStep{t.burst.woke, r.Time, place})
	}
}

// HeldUntil is when an event came, if a long step led to its place in a recorded burst that began at about the same time. Otherwise it is 0.
func (t *Tempo) HeldUntil(b Burst, seq uint64) (until int64) {
	i := sort.Search(len(t.longSteps), func(i int) bool { return t.longSteps[i].woke >= b.woke-sameTime })
	for _, h := range t.longSteps[i:] {
		if h.woke > b.woke+sameTime {
			break
		}
		if h.place == b.place(seq) {
			until = h.until
		}
	}
	return until
}

// LastLongStep is when the last long step ended, in a recorded burst that began at about the same time. It is 0 if there was none.
func (t *Tempo) LastLongStep(b Burst) int64 {
	i := sort.Search(len(t.longSteps), func(i int) bool { return t.longSteps[i].woke > b.woke+sameTime })
	if i == 0 || t.longSteps[i-1].woke < b.woke-sameTime {
		return 0
	}
	return t.longSteps[i-1].until
}

// LongBursts returns the bursts between two times in which a process stood still in the middle of its work, for at least some µs.
func (t *Tempo) LongBursts(from, to, least int64) (all []Stall) {
	for _, s := range t.longSteps {
		if from <= s.until && s.woke <= to && s.until-s.woke >= least && t.Stalled(s.woke, s.until) >= least {
			all = append(all, Stall{s.woke, s.until})
		}
	}
	return all
}
