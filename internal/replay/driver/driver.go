// Package driver feeds one replayed process its events, and checks all that the process sends back.
//
// Every command that runs a process does so through a Driver: replay, state, step, debug and rerun. They
// differ only in where the events and their payloads come from, and in when they wait for the process.
//
// Events are queued, and the process runs only while the caller waits: in Flush, Confirm, Question or Offer.
// A Driver belongs to one goroutine at a time.
package driver

import (
	"context"
	"errors"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/shim/abi"
)

// An Event is a record, and what a tape adds to it. Queue keeps nothing that it points to.
type Event struct {
	Record  *abi.Record
	Payload []byte    // if not nil, the bytes of a Read, in place of any that the record holds
	Checks  uint64    // how many preemption checks the process passes after this answer; see ChecksBefore
	Flags   abi.Flags // any of abi.Show, abi.ShowParts, abi.Paced and abi.Metered
	// AskFirst has the process show its question to Observer.Question before it takes this answer.
	AskFirst bool
}

// An Observer is told what the process has done, in order. Any function may be nil. What
// it is given is valid only during the call, and an error that it returns ends the wait.
type Observer struct {
	// Followed is called once for each queued event. Shown is set only for one with abi.Show.
	Followed func(seq uint64, shown []byte) error
	// Keys says that Part is also given the parts that are marked abi.KeysOf.
	Keys bool
	// Part is given the rest of a message's body, for events with abi.ShowParts. The record's Data is the method.
	Part func(of *abi.Record, part []byte) error
	// Question is given the question of an event with AskFirst.
	Question func(seq uint64, question *abi.Record)
}

// A Mismatch is an event that the process did not follow. It has followed all those before.
type Mismatch struct {
	Seq      uint64
	Question *abi.Record // what it asked instead; nil if it asked rightly, and then showed other bytes
	Shown    []byte
}

func (m *Mismatch) Error() string { return "the process did not follow its tape" }

var errOutOfTurn = &tracee.Failure{What: "the process spoke out of turn"}

// A Driver is a process, and the events that are on their way through it.
type Driver struct {
	*tracee.Process
	Observer Observer

	checksum func([]byte) uint32
	legacy   *legacyParts // nil unless release 0.1 built the process

	pending []entry // from head on, what the process has yet to confirm, in the order of the tape
	head    int
	owed    int // how many of those the process will reply to

	question abi.Record
	asking   bool    // question is what the process is asking now
	offered  []Event // during Offer, the events that the process has not refused
	scratch  []byte
}

// An entry is one unconfirmed event, or one request for the process's question.
type entry struct {
	seq    uint64
	size   int64
	digest uint32
	reply  reply
}

// A reply is what the process sends back for an entry.
type reply uint8

const (
	noReply       reply = iota
	checkedBytes        // bytes that must have the entry's size and digest
	bodyBytes           // a message's body, which the process alone checks
	position            // nothing of use, but it says how far the process has come; see legacyParts
	earlyQuestion       // for Observer.Question
	lastQuestion        // nothing follows it on the tape
)

// New drives a process that is asking the given question.
// For one that release 0.1 built, message returns its Send or Deliver of a number, or nil if that is not known.
func New(p *tracee.Process, of *format.Process, question abi.Record, message func(seq uint64) (*abi.Record, error)) *Driver {
	d := &Driver{Process: p, checksum: of.Checksum, question: question, asking: true}
	if of.Legacy {
		d.legacy = &legacyParts{lookUp: message, heads: map[uint64]*abi.Record{}}
	}
	return d
}

// Queue adds an event. One that answers no question, such as a Checkpoint, is not sent, but is observed in its turn.
func (d *Driver) Queue(e Event) {
	if !format.IsAnswer(e.Record) {
		d.expect(entry{seq: e.Record.Seq})
		return
	}
	if e.AskFirst {
		d.ask(entry{seq: e.Record.Seq, reply: earlyQuestion})
	}
	r := *e.Record
	r.Checks = e.Checks
	r.Flags |= e.Flags
	if r.Flags&abi.Offloaded != 0 { // the process makes those bytes itself
		if !r.HasBody() {
			r.Data = nil
		}
		r.Flags, r.Body = r.Flags&^abi.Offloaded, nil
	}
	if r.Flags&abi.Spliced != 0 {
		r.Flags, r.Data = r.Flags&^abi.Spliced, nil
	}
	if e.Payload != nil && r.Kind == abi.Read {
		d.scratch = WithPayload(d.scratch, r.Data, e.Payload)
		r.Data = d.scratch
	}
	sent := entry{seq: r.Seq, size: r.Result, digest: r.Digest}
	switch {
	case d.legacy != nil && e.Flags&(abi.Show|abi.ShowParts) == abi.ShowParts:
		r.Flags |= abi.Show
		sent.reply = position
	case e.Flags&abi.Show == 0:
	case r.Kind == abi.Send || r.Kind == abi.Deliver:
		sent.reply = bodyBytes
	default:
		sent.reply = checkedBytes
	}
	if d.legacy != nil {
		d.legacy.queued(&r)
	}
	d.expect(sent)
	d.Process.Queue(&r)
	d.asking = false
}

// Flush waits for the bytes and the questions that the queued events are to show. Later events may stay unconfirmed.
// The error is a *Mismatch if the process does not follow an event, and a *tracee.Failure if it dies or stalls.
func (d *Driver) Flush(ctx context.Context) error {
	return d.Exchange(ctx, func() bool { return d.owed == 0 }, d.receive)
}

// Confirm waits until the process has followed every queued event.
func (d *Driver) Confirm(ctx context.Context) error {
	if d.head < len(d.pending) {
		d.ask(entry{reply: lastQuestion})
	}
	return d.Flush(ctx)
}

// Question is Confirm, and returns what the process asks next. Its memory is then its state at that event.
func (d *Driver) Question(ctx context.Context) (*abi.Record, error) {
	if !d.asking || d.head < len(d.pending) {
		d.ask(entry{reply: lastQuestion})
		if err := d.Flush(ctx); err != nil {
			return nil, err
		}
	}
	return &d.question, nil
}

// Offer is Question, after some answers that may not fit. It returns how many of them the process took.
func (d *Driver) Offer(ctx context.Context, events []Event) (taken int, question *abi.Record, err error) {
	for _, e := range events {
		d.Queue(e)
	}
	d.offered = events
	question, err = d.Question(ctx)
	taken = len(d.offered)
	d.offered = nil
	return taken, question, err
}

func (d *Driver) ask(e entry) {
	d.expect(e)
	d.Process.Queue(&abi.Record{Op: abi.OpAsk})
}

func (d *Driver) expect(e entry) {
	if d.head > len(d.pending)/2 {
		d.pending = append(d.pending[:0], d.pending[d.head:]...)
		d.head = 0
	}
	d.pending = append(d.pending, e)
	if e.reply != noReply {
		d.owed++
	}
}

// receive takes one record from the process. Any record confirms the events that came before it.
func (d *Driver) receive(r *abi.Record) error {
	switch {
	case r.IsShownPart():
		return d.receivePart(r)
	case r.Flags&abi.Mismatch != 0:
		return d.receiveMismatch(r)
	}
	if err := d.confirmBefore(^uint64(0)); err != nil {
		return err
	}
	if d.head == len(d.pending) {
		return errOutOfTurn
	}
	e := d.pending[d.head]
	d.head++
	d.owed--
	if isQuestion := e.reply >= earlyQuestion; isQuestion != (r.Kind == 0) || !isQuestion && r.Seq != e.seq {
		return errOutOfTurn
	}
	switch e.reply {
	case lastQuestion:
		d.question, d.asking = cloned(r), true
		return nil
	case earlyQuestion:
		if d.Observer.Question != nil {
			d.Observer.Question(e.seq, new(cloned(r)))
		}
		return nil
	case position:
		return d.followed(e.seq, nil)
	case checkedBytes:
		// The process has checked this itself, but a verdict must not rest on its word.
		if int64(len(r.Data)) != e.size || d.checksum(r.Data) != e.digest {
			return &Mismatch{Seq: e.seq, Shown: slices.Clone(r.Data)}
		}
	}
	return d.followed(e.seq, r.Data)
}

func (d *Driver) receivePart(r *abi.Record) error {
	if d.Observer.Part == nil {
		return errOutOfTurn
	}
	if d.legacy != nil {
		return d.legacy.pass(r, d.Observer.Part)
	}
	if err := d.confirmBefore(r.Sent + 1); err != nil {
		return err
	}
	of := *r
	part, rest, _ := abi.NextPiece(r.Data)
	of.Data, _, _ = abi.NextPiece(rest)
	if r.Seq == abi.KeysOf && !d.Observer.Keys {
		return nil
	}
	return d.Observer.Part(&of, part)
}

func (d *Driver) receiveMismatch(r *abi.Record) error {
	if err := d.confirmBefore(r.Seq); err != nil {
		return err
	}
	if d.head == len(d.pending) || d.pending[d.head].seq != r.Seq || d.pending[d.head].reply >= earlyQuestion {
		return errOutOfTurn
	}
	taken := slices.IndexFunc(d.offered, func(e Event) bool { return e.Record.Seq == r.Seq })
	if taken < 0 {
		return &Mismatch{Seq: r.Seq, Question: new(cloned(r))}
	}
	// The process skips the rest of the tape, up to the last entry, which asks for its question.
	d.offered = d.offered[:taken]
	d.head, d.owed = len(d.pending)-1, 1
	return nil
}

// confirmBefore observes the events before seq, up to the first that has a reply.
func (d *Driver) confirmBefore(seq uint64) error {
	for d.head < len(d.pending) && d.pending[d.head].reply == noReply && d.pending[d.head].seq < seq {
		d.head++
		if err := d.followed(d.pending[d.head-1].seq, nil); err != nil {
			return err
		}
	}
	return nil
}

func (d *Driver) followed(seq uint64, shown []byte) error {
	if d.Observer.Followed == nil {
		return nil
	}
	return d.Observer.Followed(seq, shown)
}

func cloned(r *abi.Record) abi.Record {
	c := *r
	c.Data = slices.Clone(r.Data)
	return c
}

// AsMismatch returns the Mismatch that an error is, or nil.
func AsMismatch(err error) *Mismatch {
	m, _ := errors.AsType[*Mismatch](err)
	return m
}
