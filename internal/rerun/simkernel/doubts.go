package simkernel

import (
	"slices"
	"sort"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// This file lists what the model could not know. A guess is an answer that the world might not have given, and is decisive: no
// verdict that it may have reached is believed. An approximation is a detail of timing that was taken from the recording, and
// controls test whether it matters.
//
// Every assumption passes through list, so that none is left out of the derived window.

// A Doubt is a guess or an unanswered question, as it is being counted.
type Doubt struct {
	window.Doubt
	// StallEnded is when a recorded stall ended, if the doubt's first occurrence is about one.
	StallEnded time.Time `json:"stall_ended,omitzero"`

	time        int64
	unanswered  bool
	varied      bool    // see Guess
	isChosen    bool    // likewise
	isOfRequest bool    // likewise
	overdue     Overdue // likewise
}

type doubtKey struct{ process, peer, why string }

// A Guess is the first event of a life that has one decisive doubt.
type Guess struct {
	window.Doubt
	Life format.ProcessID
	// Varied says that Options.Alternative makes the other choice, so that a second run shows whether this one matters.
	// If IsChosen is set too, it is of a Choice, and Unseen.Ways does that instead.
	Varied, IsChosen bool
	// IsOfRequest says that its first event is an RPC's request, or the write of one.
	IsOfRequest bool
	// Overdue is set if the guess is that a proxy went on waiting for that one request.
	Overdue Overdue
}

// assume notes that the next event's answer is a guess.
func (p *process) assume(peer, why string) { p.doubt(p.seq, peer, why) }

// approximate notes that the next event's timing, or a like detail, is taken from the recording. Control runs show whether such details matter.
func (p *process) approximate(peer, why string) { p.list(p.seq, peer, why) }

// approximateStall is approximate for the recorded stall that ended at a time.
func (p *process) approximateStall(ended int64, why string) {
	if d := p.list(p.seq, "its host", why); d.Count == 1 {
		d.StallEnded = window.Time(ended)
	}
}

func (p *process) cannotAnswer(peer, why string) { p.doubt(p.seq, peer, why).unanswered = true }

// doubt notes that an event's answer is a guess, so that what follows from it may be false.
func (p *process) doubt(seq uint64, peer, why string) *Doubt {
	d := p.list(seq, peer, why)
	d.Decisive, p.guessed = true, p.guessed+1
	return d
}

// dateBy gives the doubt a time, unless it has an earlier one.
func (d *Doubt) dateBy(micros int64) {
	if at := window.Time(micros); d.Time.IsZero() || at.Before(d.Time) {
		d.Time = at
	}
}

// list counts an assumption. Every one that the model makes passes through it, and so is stored in the derived window.
func (p *process) list(seq uint64, peer, why string) *Doubt {
	key := doubtKey{peer: peer, why: why}
	d := p.doubted[key]
	if d == nil {
		d = &Doubt{Doubt: window.Doubt{Process: p.Process.Name, Peer: peer, Why: why, First: p.Process.Event(seq)}, time: p.last.Time}
		p.doubted[key], p.doubts = d, append(p.doubts, d)
	} else if seq < d.First.Seq {
		d.First = p.Process.Event(seq)
	}
	d.Count++
	return d
}

// An eventTime is when a process had come to an event.
type eventTime struct {
	seq  uint64
	time int64
}

// noteTime keeps the times of enough events that a doubt which is found later can be dated, to within 0.1 ms.
func (p *process) noteTime(r *abi.Record) {
	const grain = 100 // µs
	if n := len(p.times); p.world.changed && (n == 0 || r.Time-p.times[n-1].time > grain) {
		p.times = append(p.times, eventTime{r.Seq, r.Time})
	}
}

// timeOf returns the time of an event, or a little less. Of one that is yet to come, it is the rerun's end.
func (p *process) timeOf(seq uint64) int64 {
	i := sort.Search(len(p.times), func(i int) bool { return p.times[i].seq > seq })
	switch {
	case seq >= p.seq && !p.dead:
		return p.world.until
	case i == 0:
		return p.world.changedAt
	}
	return p.times[i-1].time
}

// seqAt returns the last event that is known to be before a time.
func (p *process) seqAt(time int64) uint64 {
	if len(p.times) == 0 {
		return p.seq
	}
	i := sort.Search(len(p.times), func(i int) bool { return p.times[i].time >= time })
	return p.times[max(i-1, 0)].seq
}

// guesses dates the process's doubts, and returns the decisive ones.
func (p *process) guesses() (all []Guess) {
	for _, d := range p.doubts {
		if d.Time.IsZero() {
			d.Time = window.Time(p.timeOf(d.First.Seq))
		}
		if d.Decisive {
			all = append(all, p.guessOf(d))
		}
	}
	return all
}

func (p *process) guessOf(d *Doubt) Guess {
	return Guess{d.Doubt, p.Process.ID, d.varied, d.isChosen, d.isOfRequest, d.overdue}
}

// A Condition is a premise about what one process held or was told, which no control can test.
type Condition struct{ Process, Premise string }

// presumeOf is presume for such a premise.
func (w *World) presumeOf(p *process, premise string) {
	c := Condition{p.Process.Name, premise}
	if w.presume(premise); premise != "" && !slices.Contains(w.outcome.Conditions, c) {
		w.outcome.Conditions = append(w.outcome.Conditions, c)
	}
}

// presume adds one of the outcome's Premises, unless it is "".
func (w *World) presume(premise string) {
	if premise != "" && !slices.Contains(w.outcome.Premises, premise) {
		w.outcome.Premises = append(w.outcome.Premises, premise)
	}
}
