package format

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
)

// A Position is how far a process's log has come. The zero Position is before its Start.
type Position struct {
	Next    uint64 // the number that the next event must have
	Time    int64  // that of the last event
	Segment uint64 // as in a Run
	Epoch   int64
	Exited  bool

	Level       Level  `json:",omitempty"` // these too are as in a Run
	Cause       string `json:",omitempty"`
	Provisional bool   `json:",omitempty"`
}

// Add moves p past r, and extends runs to describe it. If r cannot come next in a log, Add says
// why and changes nothing.
func (p *Position) Add(runs []Run, r *abi.Record) ([]Run, error) {
	if err := p.Admits(r); err != nil {
		return runs, err
	}
	run := Run{First: p.Next, From: r.Time}
	switch r.Kind {
	case abi.Checkpoint:
		p.Segment, p.Epoch, p.Level, p.Cause = r.Seq, r.Result, LevelExact, ""
	case abi.Fallback:
		p.Segment, p.Epoch, p.Level, p.Cause = r.Seq, r.Result, LevelMessages, string(r.Cause())
	case abi.Hole:
		p.Segment, p.Epoch, p.Level, p.Cause = 0, 0, LevelExact, ""
		run.From = min(r.Result, r.Time)
		run.Hole = &Hole{First: r.Sent, Last: r.Seq, From: run.From, To: r.Time, Cause: string(r.Data), Code: CodeOf(string(r.Data))}
	}
	if len(runs) == 0 || r.BeginsSegment() || r.Kind == abi.Hole {
		run.Segment, run.Epoch, run.Level, run.Cause = p.Segment, p.Epoch, p.Level, p.Cause
		runs = append(runs, run)
	}
	last := &runs[len(runs)-1]
	if r.BeginsSegment() || r.Kind == abi.Hole || IsAnswer(r) && p.Provisional {
		p.Provisional = r.Flags&abi.Provisional != 0
	}
	last.Last, last.To, last.Provisional = r.Seq, r.Time, p.Provisional
	last.Tally.Add(r)
	if r.Kind == abi.Read && r.Flags&abi.Tagged != 0 {
		last.hear(r)
	}
	if r.Kind == abi.Deliver && r.Flags&(abi.Headed|abi.Tagged) == abi.Headed {
		senders := &last.Callers
		if r.Flags&abi.Reply != 0 {
			senders = &last.Answerers
		}
		if i, found := slices.BinarySearch(*senders, ProcessID(r.Peer)); !found {
			*senders = slices.Insert(*senders, i, ProcessID(r.Peer))
		}
	}
	p.Next, p.Time, p.Exited = r.Seq+1, r.Time, r.Kind == abi.Exit
	return runs, nil
}

// Admits says why r cannot come next in a log, if it cannot.
func (p *Position) Admits(r *abi.Record) error {
	first := r.Seq
	if r.Kind == abi.Hole {
		first = r.Sent
	}
	switch {
	case r.Kind < abi.Start || r.Kind > abi.Fallback && r.Kind != abi.Part:
		return malformed("log: event %d is of the unknown kind %d", r.Seq, r.Kind)
	case p.Exited:
		return malformed("log: event %d comes after the exit", r.Seq)
	case first != p.Next || r.Seq < first || r.Seq+1 == 0:
		return malformed("log: event %d comes where %d should", first, p.Next)
	case r.Time < p.Time:
		return malformed("log: event %d is stamped %d µs before the one before it", r.Seq, p.Time-r.Time)
	case (r.Kind == abi.Start) != (r.Seq == 0) && r.Kind != abi.Hole:
		return malformed("log: the start must be event 0, and event %d is of kind %d", r.Seq, r.Kind)
	}
	return nil
}

func (run *Run) hear(r *abi.Record) {
	h := run.heardFrom(ProcessID(r.Peer))
	h.Highest = max(h.Highest, r.Sent)
	if r.Flags&abi.Kept == 0 {
		h.need(r.Sent)
	}
}

func (run *Run) heardFrom(sender ProcessID) *Heard {
	i, found := slices.BinarySearchFunc(run.Heard, sender, func(h Heard, id ProcessID) int { return cmp.Compare(h.Sender, id) })
	if !found {
		run.Heard = slices.Insert(run.Heard, i, Heard{Sender: sender})
	}
	return &run.Heard[i]
}

func (h *Heard) need(seq uint64) {
	if h.LastNeeded == 0 || seq < h.FirstNeeded {
		h.FirstNeeded = seq
	}
	h.LastNeeded = max(h.LastNeeded, seq)
}

// IsAnswer reports whether a replay gives an event to the process, as the answer to a question.
func IsAnswer(r *abi.Record) bool {
	return r.Flags&abi.AtMessages == 0 && r.Kind != abi.Start && !r.BeginsSegment() && r.Kind != abi.Hole && (r.Kind != abi.Exit || r.Op == abi.OpExit) && !IsLastPrint(r)
}

// IsLastPrint reports whether an event is an Output that the agent added for a process that died during the write.
func IsLastPrint(r *abi.Record) bool {
	return r.Kind == abi.Output && r.Flags&(abi.Kept|abi.AtMessages) == abi.Kept
}
