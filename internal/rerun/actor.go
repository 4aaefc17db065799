package rerun

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/replay/puppet"
	"reprise.dev/reprise/internal/rerun/past"
	"reprise.dev/reprise/internal/rerun/world"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// An actor plays one life for the world: it reads the recorded log, drives the real process,
// and writes the new log. Answers are queued, and the process catches up only when the world
// needs a question or some bytes of it.
type actor struct {
	ctx   context.Context
	from  *window.Window
	stage *replay.Stage
	life  *past.Life
	log   *log

	runUp  runUp
	unread []*window.Segment
	cursor *window.Cursor
	ahead  []abi.Record // decoded, and from next on still to happen
	next   int
	left   bool // an event has happened that its log does not hold

	puppet         *puppet.Puppet
	worker, placed *worker // who has its turn, and whose core the process is on
	question       *world.Question
	asking         bool       // the question is what the process now asks
	refused        bool       // an answer did not fit
	misfit         abi.Record // its Seq, and what the process asked instead
	owed           []owed
	scratch        []byte
}

// owed is a write that the process has yet to show.
type owed struct {
	seq    uint64
	size   int64
	digest uint32
	to     *[]byte
}

const (
	// foresight is how many events are decoded at a time. A decoder that is used at every turn is cold at every turn.
	foresight = 64
	// maxQueued bounds the answers that wait for a process.
	maxQueued = 32 << 10
)

func (a *actor) Peek(n int) (*abi.Record, error) {
	if a.next+n < len(a.ahead) {
		return &a.ahead[a.next+n], nil
	}
	a.ahead, a.next = slices.Delete(a.ahead, 0, a.next), 0
	for len(a.ahead) < n+foresight {
		switch {
		case a.cursor != nil && a.cursor.Next():
			a.ahead = append(a.ahead, a.cursor.Record)
		case a.cursor != nil && a.cursor.Err() != nil:
			return nil, a.cursor.Err()
		case len(a.unread) > 0:
			a.cursor, a.unread = a.from.Records(a.unread[0]), a.unread[1:]
		case n < len(a.ahead):
			return &a.ahead[n], nil
		default:
			return nil, nil
		}
	}
	return &a.ahead[n], nil
}

func (a *actor) Epoch() int64 { return a.log.epoch() }

func (a *actor) ReadAt(b []byte, address int64) (int, error) { return a.puppet.ReadAt(b, address) }

func (a *actor) Mirrors() (abi.Mirrors, error) { return a.puppet.Mirrors() }

func (a *actor) Follow(payload []byte, checks uint64, written *[]byte) error {
	r := &a.ahead[a.next]
	a.next++
	if err := a.log.follow(r); err != nil {
		return err
	}
	if r.Seq >= a.life.Resumes {
		return a.answer(r, payload, checks, written)
	} else if written != nil {
		*written = a.runUp.writes[r.Seq]
	}
	return nil
}

func (a *actor) Happen(r *abi.Record, payload []byte, checks uint64) error {
	a.cursor, a.ahead, a.unread, a.runUp, a.left = nil, nil, nil, runUp{}, true
	if err := a.log.append(r); err != nil {
		return err
	}
	return a.answer(r, payload, checks, nil)
}

// answer queues an event for the process, if it is an answer.
func (a *actor) answer(r *abi.Record, payload []byte, checks uint64, written *[]byte) error {
	switch r.Kind {
	case abi.Exit:
		return a.finish()
	case abi.Start, abi.Checkpoint, abi.Hole:
		return nil
	}
	if format.IsLastPrint(r) {
		return nil
	}
	if a.puppet == nil || a.puppet.Queued() > maxQueued {
		if _, err := a.Question(); err != nil {
			return err
		}
	}
	answer := *r
	if answer.Checks = checks; r.Kind == abi.Read {
		a.scratch = withPayload(a.scratch, r.Data, payload)
		answer.Data = a.scratch
	}
	if a.left {
		answer.Flags |= a.pacing(r)
	}
	if written != nil {
		answer.Flags |= abi.Show
		a.owed = append(a.owed, owed{r.Seq, r.Result, r.Digest, written})
	}
	a.puppet.Queue(&answer)
	a.asking = false
	return nil
}

// pacing returns abi.Paced if the process was in assembly, live, at the time of an answer.
func (a *actor) pacing(r *abi.Record) abi.Flags {
	if _, slow := a.life.Tempo.SlowSlice(r.Time); slow {
		return abi.Paced
	}
	return 0
}

func (a *actor) Rest() error {
	if len(a.owed) == 0 {
		return nil
	}
	err := a.exchange(func() bool { return len(a.owed) == 0 || a.refused })
	if err == nil && a.refused {
		return a.diverged(&a.misfit)
	}
	return err
}

func (a *actor) Question() (*world.Question, error) {
	if a.next < len(a.ahead) && a.ahead[a.next].Seq < a.life.Resumes {
		return newQuestion(a.runUp.questions[a.ahead[a.next].Seq]), nil
	}
	_, err := a.Offer(nil, 0)
	return a.question, err
}

func newQuestion(r abi.Record) *world.Question {
	q := &world.Question{Record: r}
	q.Args, q.Inputs = puppet.Arguments(&q.Record)
	return q
}

func (a *actor) Offer(events []abi.Record, checks uint64) (taken int, err error) {
	if a.asking {
		return 0, nil
	} else if a.puppet == nil {
		return 0, a.restore()
	}
	for _, r := range events {
		r.Checks, r.Flags = checks, r.Flags|a.pacing(&r)
		a.puppet.Queue(&r)
	}
	a.puppet.Queue(&abi.Record{Op: abi.OpAsk})
	if err := a.exchange(func() bool { return a.asking }); err != nil {
		return 0, err
	}
	if taken = len(events); a.refused {
		if taken = slices.IndexFunc(events, func(r abi.Record) bool { return r.Seq == a.misfit.Seq }); taken < 0 {
			return 0, a.diverged(&a.misfit)
		}
		a.refused = false
	}
	for i := range taken {
		if err := a.log.append(&events[i]); err != nil {
			return 0, err
		}
	}
	return taken, nil
}

func (a *actor) restore() error {
	p, q, err := a.stage.Restore(a.ctx, a.life.Segments[0])
	if err != nil {
		return fmt.Errorf("rerunning %s: %w", a.life.Process.Name, err)
	}
	a.puppet = p
	return a.hear(&q)
}

func (a *actor) exchange(done func() bool) error {
	if a.placed != a.worker {
		a.placed = a.worker
		place(a.puppet.Pid(), a.worker.core)
	}
	if err := a.puppet.Exchange(a.ctx, done, a.hear); err != nil {
		return fmt.Errorf("rerunning %s: %w", a.life.Process.Name, err)
	}
	return nil
}

// hear takes one record from the process.
func (a *actor) hear(r *abi.Record) error {
	switch {
	case r.Flags&abi.Mismatch != 0:
		a.refused, a.misfit = true, *r
	case r.Kind == 0:
		q := *r
		q.Data = bytes.Clone(r.Data)
		a.question, a.asking = newQuestion(q), true
	case len(a.owed) > 0 && a.owed[0].seq == r.Seq && a.owed[0].size == int64(len(r.Data)) && a.owed[0].digest == puppet.Checksum(r.Data):
		*a.owed[0].to = bytes.Clone(r.Data)
		a.owed = slices.Delete(a.owed, 0, 1)
	default:
		return a.diverged(r)
	}
	return nil
}

func (a *actor) diverged(q *abi.Record) error {
	return &replay.Divergence{
		Event: a.life.Process.Event(q.Seq), Process: a.life.Process.Name, ProcessID: a.life.Process.ID,
		Recorded: "the answer that the rerun gave", Replayed: fmt.Sprintf("question %d on descriptor %d, which it does not fit", q.Op, q.FD),
	}
}

// withPayload puts in room the Data of a read, with another payload.
func withPayload(room, data, payload []byte) []byte {
	_, rest, _ := abi.NextPiece(data)
	room = slices.Grow(room[:0], abi.PieceOverhead+len(payload))[:abi.PieceOverhead+len(payload)]
	abi.PutPiece(room, payload)
	return append(room, rest...)
}

var imageBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// image stores the process's memory as the checkpoint numbered seq.
func (a *actor) image(ctx context.Context, seq uint64, to *window.Writer) ([]format.Hash, error) {
	if _, err := a.Question(); err != nil {
		return nil, err
	}
	image := imageBuffers.Get().(*bytes.Buffer)
	defer imageBuffers.Put(image)
	image.Reset()
	if err := a.puppet.WriteImage(image, seq); err != nil {
		return nil, err
	}
	return format.CutImage(image, func(chunk []byte) (format.Hash, error) { return to.Put(ctx, chunk) })
}

func (a *actor) Checkpoint(r *abi.Record) error {
	pieces, err := a.image(a.ctx, r.Seq, a.log.writer)
	if err == nil {
		err = a.log.begin(max(r.Result, a.log.epoch()), r.Seq, pieces)
	}
	if err != nil {
		return err
	}
	return a.log.append(r)
}

// finish makes sure that the process has taken every answer, and ends it.
func (a *actor) finish() (err error) {
	if a.puppet != nil {
		_, err = a.Question()
	}
	a.close()
	return err
}

func (a *actor) close() {
	if a.puppet != nil {
		a.puppet.Close()
		a.puppet = nil
	}
}
