package replay

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/driver"
	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A Divergence is the first event at which a replay left its recording.
type Divergence struct {
	Event    format.EventID `json:"event"`
	Process  string         `json:"process"`
	Recorded string         `json:"recorded"`
	Replayed string         `json:"replayed"`
	Memory   *Difference    `json:"memory,omitempty"` // set if nothing differed but memory
	// Offloaded says that the segment had offloaded a goroutine by then, so the likely cause is a data race.
	Offloaded bool `json:"offloaded,omitempty"`

	// These place the event in the stored order.
	Time      time.Time        `json:"time,omitzero"`
	ProcessID format.ProcessID `json:"process_id"`
}

func newDivergence(p *window.Process, at *abi.Record, replayed string) *Divergence {
	return &Divergence{
		Event: p.Event(at.Seq), Process: p.Name, Recorded: describe(at), Replayed: replayed, Time: window.Time(at.Time), ProcessID: p.ID,
	}
}

// mismatched describes a recorded event that the process did not follow.
func mismatched(p *window.Process, at *abi.Record, m *driver.Mismatch) *Divergence {
	if m.Question == nil {
		return newDivergence(p, at, describeBytes(p, at.FD, m.Shown))
	}
	return newDivergence(p, at, describeQuestion(m.Question, at))
}

func (d *Divergence) Error() string {
	s := fmt.Sprintf("the replay diverged at %v\n  recorded: %s\n  replayed: %s", d.Event, d.Recorded, d.Replayed)
	if m := d.Memory; m != nil {
		s += fmt.Sprintf("\n  Every event matched. The difference arose between %v and %v, and is %d bytes in all.", m.After, m.Before, m.Bytes)
	}
	if d.Offloaded {
		s += "\n  Its goroutines had run on several cores, so it probably has a data race; `go test -race` may find it." +
			"\n  Other segments do not depend on this one, and `reprise events`, `find` and `why` still show its messages and output."
	}
	return s
}

// before reports whether d comes before e in the stored order, or e is nil.
func (d *Divergence) before(e *Divergence) bool {
	return e == nil || cmp.Or(d.Time.Compare(e.Time), cmp.Compare(d.ProcessID, e.ProcessID), cmp.Compare(d.Event.Seq, e.Event.Seq)) < 0
}

// describe says what the process asked in a recorded event.
func describe(r *abi.Record) string {
	switch r.Kind {
	case abi.Write, abi.Output:
		return fmt.Sprintf("a write of %d bytes to descriptor %d, with checksum %08x", r.Result, r.FD, r.Digest)
	case abi.Read:
		return fmt.Sprintf("a read of %d bytes from descriptor %d", r.Result, r.FD)
	case abi.Send, abi.Deliver:
		return fmt.Sprintf("%s: %q on descriptor %d, stream %d, with checksum %08x", name(r.Op), r.Data, r.FD, r.Stream>>32, r.Digest)
	case abi.Start:
		return "the process's start"
	case abi.Checkpoint:
		return "a checkpoint"
	case abi.Exit:
		return fmt.Sprintf("the process's end, with status %d", r.Result)
	}
	return describeCall(r)
}

func describeCall(r *abi.Record) string {
	s := name(r.Op)
	if r.FD > 0 {
		s += fmt.Sprintf(" on descriptor %d", r.FD)
	}
	if r.Digest != 0 {
		s += fmt.Sprintf(", with checksum %08x", r.Digest)
	}
	return s
}

// describeQuestion says what the process asked in place of a recorded event.
func describeQuestion(q, recorded *abi.Record) string {
	s := describeCall(q)
	if _, inputs := tracee.Arguments(q); len(inputs) > 0 {
		s += ": " + excerpt(bytes.Join(inputs, []byte(" ")))
	}
	if q.Op == recorded.Op && q.FD == recorded.FD && q.Digest == recorded.Digest && (q.Stream == recorded.Stream || recorded.HasEnvelope()) {
		s += ", but the recorded answer does not fit it"
	}
	return s
}

func describeBytes(p *window.Process, fd int32, b []byte) string {
	return fmt.Sprintf("a write of %d bytes to descriptor %d, with checksum %08x: %s", len(b), fd, p.Checksum(b), excerpt(b))
}

func excerpt(b []byte) string {
	const most = 200
	if len(b) > most {
		return fmt.Sprintf("%q and %d bytes more", b[:most], len(b)-most)
	}
	return fmt.Sprintf("%q", b)
}

// name puts a question in words.
func name(op abi.Op) string {
	if s, ok := questions[op]; ok {
		return s
	}
	if call := abi.CallName(op); call != "" {
		return "a call of " + call
	}
	return fmt.Sprintf("system call %d", op)
}

var questions = map[abi.Op]string{
	abi.OpClock: "a reading of the clock", abi.OpTimer: "a timer firing", abi.OpWait: "a wait for something to do",
	abi.OpCleared: "a check for cleared faults", abi.OpPings: "a client's excess of pings",
	abi.OpPreempt: "a preemption", abi.OpWatch: "the start of polling", abi.OpUnwatch: "the end of polling",
	abi.OpInstruction: "a question to the processor", abi.OpExit: "an exit", abi.OpSend: "a message sent",
	abi.OpDeliver: "a message delivered", abi.OpGuess: "a guess about a held request", abi.OpTag: "the making of a tag",
	abi.OpBody: "a part of a message's body",
}
