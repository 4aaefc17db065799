package rerun

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/replay/driver"
	"reprise.dev/reprise/internal/replay/pool"
	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/simkernel"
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
	life  *baseline.Life
	log   *log

	runUp  runUp
	unread []*window.Segment
	cursor *window.Cursor
	ahead  []abi.Record // decoded, and from next on still to happen
	next   int
	left   bool // an event has happened that its log does not hold

	process        *driver.Driver
	worker, placed *pool.Worker // who has its turn, and whose core the process is on
	question       *simkernel.Question
	asking         bool   // the question is what the process now asks
	owed           []owed // in order
	offered        []driver.Event
	fields         shownFields
	modelledFrom   uint64           // its first event that the model has answered, or 0
	listens        bool             // the rerun is heard as it goes
	listener       *replay.Listener // from the change on, if so
}

// owed is a write that the process has yet to show, and where its bytes are wanted.
type owed struct {
	seq uint64
	to  *[]byte
}

const (
	// decodeAhead is how many events are decoded at a time. A decoder that is used at every turn is cold at every turn.
	decodeAhead = 64
	// maxQueued bounds the answers that wait for a process.
	maxQueued = 32 << 10
)

func (a *actor) Peek(n int) (*abi.Record, error) {
	if a.next+n < len(a.ahead) {
		return &a.ahead[a.next+n], nil
	}
	a.ahead, a.next = slices.Delete(a.ahead, 0, a.next), 0
	for len(a.ahead) < n+decodeAhead {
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

func (a *actor) ReadAt(b []byte, address int64) (int, error) { return a.process.ReadAt(b, address) }

func (a *actor) Mirrors() (abi.Mirrors, error) { return a.process.Mirrors() }

func (a *actor) Mapped() (tracee.Mapped, error) {
	if _, err := a.Offer(nil, 0); err != nil {
		return tracee.Mapped{}, err
	}
	return a.process.Mapped()
}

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
	a.modelledFrom = cmp.Or(a.modelledFrom, r.Seq)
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
		return a.hearLastPrint(r)
	}
	if a.process == nil || a.process.Queued() > maxQueued {
		if _, err := a.Question(); err != nil {
			return err
		}
	}
	e := driver.Event{Record: r, Payload: payload, Checks: checks}
	if a.left {
		e.Flags = a.pacing(r) | a.fields.flags()
	}
	if a.listener != nil {
		e.Flags |= a.listener.Expect(r, payload)
	}
	if written != nil {
		e.Flags |= abi.Show
		a.owed = append(a.owed, owed{r.Seq, written})
	}
	a.process.Queue(e)
	a.asking = false
	return nil
}

func (a *actor) hearLastPrint(r *abi.Record) error {
	if a.listener == nil {
		return nil
	}
	_, err := a.Question()
	a.listener.LastPrint(r)
	return err
}

// pacing returns the flags of one of the model's answers. It is Paced if the process was in assembly then, live.
func (a *actor) pacing(r *abi.Record) abi.Flags {
	if _, slow := a.life.Tempo.SlowSlice(r.Time); slow {
		return abi.Metered | abi.Paced
	}
	return abi.Metered
}

func (a *actor) Rest() error {
	if len(a.owed) == 0 {
		return nil
	}
	a.pin()
	return a.explain(a.process.Flush(a.ctx))
}

func (a *actor) Question() (*simkernel.Question, error) {
	if a.next < len(a.ahead) && a.ahead[a.next].Seq < a.life.Resumes {
		return newQuestion(a.runUp.questions[a.ahead[a.next].Seq]), nil
	}
	_, err := a.Offer(nil, 0)
	return a.question, err
}

func newQuestion(r abi.Record) *simkernel.Question {
	q := &simkernel.Question{Record: r}
	q.Args, q.Inputs = tracee.Arguments(&q.Record)
	return q
}

func (a *actor) Offer(events []abi.Record, checks uint64) (taken int, err error) {
	if a.asking {
		return 0, nil
	}
	if a.process == nil {
		p, err := a.stage.Restore(a.ctx, a.life.Segments[0])
		if err != nil {
			return 0, a.explain(err)
		}
		a.drive(p)
		events = nil
	}
	flags := a.fields.flags()
	if a.listener != nil {
		flags |= replay.ListenerFlags
	}
	a.offered = a.offered[:0]
	for i := range events {
		a.modelledFrom = cmp.Or(a.modelledFrom, events[i].Seq)
		a.offered = append(a.offered, driver.Event{Record: &events[i], Checks: checks, Flags: a.pacing(&events[i]) | flags})
	}
	a.pin()
	taken, question, err := a.process.Offer(a.ctx, a.offered)
	if err != nil {
		return 0, a.explain(err)
	}
	a.question, a.asking = newQuestion(*question), true
	a.question.Fields = a.fields
	for i := range taken {
		if err := a.log.append(&events[i]); err != nil {
			return 0, err
		}
	}
	return taken, nil
}

// drive gives the actor its process.
func (a *actor) drive(p *driver.Driver) {
	a.process, a.fields = p, newShownFields(a.life)
	p.Observer.Part = func(of *abi.Record, part []byte) error {
		if a.listener != nil {
			a.listener.Part(of, part)
		}
		if a.modelledFrom != 0 && of.Sent >= a.modelledFrom {
			a.fields.hear(of, part)
		}
		return nil
	}
	p.Observer.Followed = func(seq uint64, shown []byte) error {
		if a.listener != nil {
			a.listener.Followed(seq, shown)
		}
		if len(a.owed) > 0 && a.owed[0].seq == seq {
			*a.owed[0].to = bytes.Clone(shown)
			a.owed = slices.Delete(a.owed, 0, 1)
		}
		return nil
	}
}

// pin moves the process to the core of the worker that has its turn.
func (a *actor) pin() {
	if a.placed != a.worker {
		a.placed = a.worker
		a.worker.Pin(a.process.Pid())
	}
}

// explain says which process an error of the driver's is about.
func (a *actor) explain(err error) error {
	m := driver.AsMismatch(err)
	switch {
	case err == nil:
		return nil
	case m == nil:
		return fmt.Errorf("rerunning %s: %w", a.life.Process.Name, err)
	}
	replayed := "a write of other bytes"
	if q := m.Question; q != nil {
		replayed = fmt.Sprintf("question %d on descriptor %d, which it does not fit", q.Op, q.FD)
	}
	return &replay.Divergence{
		Event: a.life.Process.Event(m.Seq), Process: a.life.Process.Name, ProcessID: a.life.Process.ID,
		Recorded: "the answer that the rerun gave", Replayed: replayed,
	}
}

var imageBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// image stores the process's memory as the checkpoint numbered seq.
func (a *actor) image(seq uint64, put func([]byte) (format.Hash, error)) ([]format.Hash, error) {
	if _, err := a.Question(); err != nil {
		return nil, err
	}
	return storeImage(a.process, seq, put)
}

func storeImage(p *driver.Driver, seq uint64, put func([]byte) (format.Hash, error)) ([]format.Hash, error) {
	image := imageBuffers.Get().(*bytes.Buffer)
	defer imageBuffers.Put(image)
	image.Reset()
	if err := p.WriteImage(image, seq); err != nil {
		return nil, err
	}
	return format.CutImage(image, put)
}

func (a *actor) Checkpoint(r *abi.Record) error {
	pieces, err := a.image(r.Seq, func(chunk []byte) (format.Hash, error) { return a.log.writer.Put(a.ctx, chunk) })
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
	if a.process != nil {
		_, err = a.Question()
	}
	a.close()
	return err
}

func (a *actor) close() {
	if a.process != nil {
		a.process.Close()
		a.process = nil
	}
}
