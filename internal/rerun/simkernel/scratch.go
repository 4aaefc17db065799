package simkernel

import (
	"cmp"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A Copy is a real server, or a model of one, that answers in an outside server's place. Even a process that is in step is answered by it, and
// leaves its log if the answer is not the recorded one. The world calls it only from deferred operations, and so in order of time.
type Copy interface {
	// Attach returns the line of a recorded connection, or of a new one if the opening is nil.
	Attach(p *window.Process, o *baseline.Opening, deliver func(Reply)) Line
	// CatchUp brings it to the change, once the recorded connections are attached.
	CatchUp()
	// Next is when it next has something to do, or math.MaxInt64.
	Next() int64
	// Advance does all that is due by a time. It reports false if the server has failed.
	Advance(now int64) bool
	// MovedWrite is when, before the rerun's end, a write was first made at another time or in only one run; or 0.
	// IsPrivate says that no unrecorded client can see it.
	MovedWrite(until int64) (at int64, isPrivate bool)
}

// A Line is one connection to a Copy.
type Line interface {
	// Follow takes a write that is made in step, and Write one that is not.
	Follow(seq uint64)
	Write(b []byte, write *abi.Record)
	// Leave says that the process leaves its log at an event.
	Leave(seq uint64, now int64)
	Close(now int64)
}

// A Reply is what a Copy sends.
type Reply struct {
	At    int64
	Bytes []byte
	// AsRecorded says that the log has this reply, in the reads that are Recorded.
	AsRecorded bool
	Recorded   []baseline.Input
	End        bool
	// Guess says why the real server may have answered otherwise, or is "".
	Guess, Remedy string
	Asked         uint64 // the write whose answer that is about, or 0
	// OtherAt, if not 0, is when it comes in an alternative run.
	OtherAt int64
	// WasKeptBack says that its request was early, and reached the copy at its recorded time. In an alternative run it does not wait.
	WasKeptBack bool
	// HasOtherOrder says that the backup does not give the order of its rows. An alternative run has another.
	HasOtherOrder bool
	// Condition is what must hold of the real server for this to be its answer, though no backup can show that; or "".
	Condition string
	// Staging is the same for what the model did to restore the incident after a restart, which the controls share.
	Staging string
	// MayTimeOut says that a timeout which the backup lacks would have come first.
	MayTimeOut bool
}

// copied is an outsider's part in this file.
type copied struct {
	copy   Copy
	wakeAt int64  // the time of the earliest deferred operation that advances it
	noCopy string // why the copy that was offered cannot be used
}

// UseScratch is UseCopy for a real server, which the outcome lists.
func (w *World) UseScratch(address string, c Copy) {
	if w.outside[address] != nil {
		w.outcome.Scratch = append(w.outcome.Scratch, ScratchUse{Address: address, Used: true})
		w.UseCopy(address, c)
	}
}

// UseCopy has a copy answer for the server at an address. It must be called between RunUp and Run.
func (w *World) UseCopy(address string, c Copy) {
	o := w.outside[address]
	if o == nil {
		return
	}
	o.copy, o.wakeAt = c, never
	for _, t := range o.talks {
		t.attach(t.script)
		// What the run-up listed was about the order of the recorded answers, which the copy has checked.
		p := t.socket.owner
		p.doubts = slices.DeleteFunc(p.doubts, func(d *Doubt) bool { return d.Peer == address && !d.Decisive })
	}
	c.CatchUp()
	w.awaitCopy(o)
}

// DoWithoutCopy says why the server at an address gives its recorded answers, though a copy was offered.
func (w *World) DoWithoutCopy(address, why string) {
	w.outcome.Scratch = append(w.outcome.Scratch, ScratchUse{Address: address, Why: why})
	if o := w.outside[address]; o != nil {
		o.noCopy = why
	}
}

// A ScratchUse says whether a rerun used the copy of a store.
type ScratchUse struct {
	Address string `json:"address"`
	Used    bool   `json:"used"`
	Why     string `json:"why,omitempty"` // not
}

// awaitCopy adds the deferred operation for the next thing that a copy has to do.
func (w *World) awaitCopy(o *outsider) {
	at := o.copy.Next()
	if at >= o.wakeAt {
		return
	}
	o.wakeAt = at
	// It comes after the processes' deferred operations of the same time.
	w.add(deferredOp{time: at, process: len(w.processes) - 1, seq: never, do: func() {
		if o.wakeAt != at {
			return
		}
		o.wakeAt = never
		if !o.copy.Advance(at) {
			w.until = at
		}
		w.awaitCopy(o)
	}})
}

// attach gives the talk a line, if its server has a copy.
func (t *talk) attach(recorded *baseline.Opening) bool {
	if t.with.copy != nil {
		t.line = t.with.copy.Attach(t.socket.owner.Process, recorded, t.takeReply)
	}
	return t.line != nil
}

func (t *talk) hasCopy() bool { return t != nil && t.line != nil }

// tellCopy does something on the line, in its turn.
func (t *talk) tellCopy(now int64, do func()) {
	p := t.socket.owner
	p.deferredOp(now, func() {
		do()
		p.world.awaitCopy(t.with)
	})
}

func (t *talk) sayToCopy(b []byte, write abi.Record, now int64) {
	b = slices.Clone(b)
	t.tellCopy(now, func() {
		t.noteCallToCopy(b, &write)
		t.line.Write(b, &write)
	})
}

func (t *talk) leaveCopy(seq uint64) {
	p := t.socket.owner
	now := p.departure.Time.UnixMicro()
	earliest := max(p.last.Time, now-p.Tempo.Pace(now)) // of the events that the model will answer
	t.tellCopy(min(earliest, now), func() { t.line.Leave(seq, now) })
}

func (t *talk) hangUpOnCopy() {
	now := t.socket.owner.last.Time
	t.tellCopy(now, func() { t.line.Close(now) })
}

// followWithCopy applies a recorded read or write.
func (t *talk) followWithCopy(r *abi.Record, q *Question) {
	if seq := r.Seq; r.Kind == abi.Write {
		t.tellCopy(r.Time, func() { t.line.Follow(seq) })
	} else {
		t.socket.take(t.socket.expected(r), int(r.Result), peeks(q))
	}
}

func (t *talk) takeReply(r Reply) {
	s, p := t.socket, t.socket.owner
	t.awaitsCopy = t.awaitsCopy && len(r.Bytes) == 0
	p.world.outcome.VariesByWork = p.world.outcome.VariesByWork || r.OtherAt != 0
	if r.WasKeptBack {
		p.approximate(t.with.address, "a request that was a little early was taken to arrive at its recorded time, when its key is first seen to be absent")
		p.varies = true
	}
	if r.HasOtherOrder {
		p.approximate(t.with.address, "rows that no ORDER BY tells apart came in the copy's order, which a dump does not give")
		p.varies = true
	}
	if r.OtherAt != 0 && p.world.Alternative {
		r.At = r.OtherAt
	}
	p.world.presumeOf(p, r.Condition)
	p.world.presume(r.Staging)
	p.world.outcome.Unseen.Timeouts = p.world.outcome.Unseen.Timeouts || r.MayTimeOut
	for i := range r.Recorded {
		if in := &r.Recorded[i]; in.Seq >= p.Resumes {
			s.receive(s.replayed(in, max(in.Time, r.At)))
		}
	}
	if len(r.Bytes) > 0 {
		s.receive(&frame{at: r.At, bytes: r.Bytes, epoch: -1})
	}
	if r.End {
		s.receive(&frame{at: r.At, end: true, recorded: r.AsRecorded})
	}
	if r.Guess != "" && !s.closed {
		t.noteGuess(r)
	}
	// The reply may come of another process's request, such as a commit that frees a lock.
	p.world.floor = min(p.world.floor, p.world.agenda[p.index].due)
}

// noteGuess lists a process's first guess at a copy's answer, and its first in the story.
func (t *talk) noteGuess(r Reply) {
	p := t.socket.owner
	if slices.ContainsFunc(p.doubts, func(d *Doubt) bool {
		isEnough := d.Decisive && (strings.Contains(d.Why, p.world.Story) || !strings.Contains(r.Guess, p.world.Story))
		return isEnough && d.Peer == t.with.address && !d.Time.After(window.Time(r.At))
	}) {
		return
	}
	d := p.doubt(cmp.Or(r.Asked, p.seq), t.with.address, r.Guess)
	d.dateBy(r.At)
	d.Remedy = r.Remedy
}
