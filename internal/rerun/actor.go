package rerun

import (
	"bytes"
	"context"
	"fmt"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/replay/puppet"
	"reprise.dev/reprise/internal/rerun/past"
	"reprise.dev/reprise/internal/rerun/world"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// An actor plays one life for the world: it reads the recorded log, drives the real process,
// and writes the new log.
type actor struct {
	ctx   context.Context
	from  *window.Window
	stage *replay.Stage
	core  *core
	life  *past.Life
	log   *log

	unread []*window.Segment
	cursor *window.Cursor
	ahead  []abi.Record

	puppet   *puppet.Puppet
	question *world.Question // nil while answers are queued
}

func (a *actor) Peek(n int) (*abi.Record, error) {
	for len(a.ahead) <= n {
		switch {
		case a.cursor != nil && a.cursor.Next():
			a.ahead = append(a.ahead, a.cursor.Record)
		case a.cursor != nil && a.cursor.Err() != nil:
			return nil, a.cursor.Err()
		case len(a.unread) == 0:
			return nil, nil
		default:
			a.cursor, a.unread = a.from.Records(a.unread[0]), a.unread[1:]
		}
	}
	return &a.ahead[n], nil
}

func (a *actor) Advance() { a.ahead = a.ahead[:copy(a.ahead, a.ahead[1:])] }

func (a *actor) Epoch() int64 { return a.log.epoch() }

func (a *actor) ReadAt(b []byte, address int64) (int, error) { return a.puppet.ReadAt(b, address) }

func (a *actor) Question() (*world.Question, error) {
	if a.question != nil {
		return a.question, nil
	}
	var q abi.Record
	var err error
	if a.puppet == nil {
		if a.puppet, q, err = a.stage.Restore(a.ctx, a.life.Segments[0]); err == nil {
			a.core.admit(a.puppet.Pid())
		}
	} else {
		q, err = a.puppet.Ask(a.ctx, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("rerunning %s: %w", a.life.Process.Name, err)
	}
	if q.Flags&abi.Mismatch != 0 {
		return nil, &replay.Divergence{
			Event: a.life.Process.Event(q.Seq), Process: a.life.Process.Name, ProcessID: a.life.Process.ID,
			Recorded: "the answer that the rerun gave", Replayed: fmt.Sprintf("question %d on descriptor %d, which it does not fit", q.Op, q.FD),
		}
	}
	q.Data = bytes.Clone(q.Data)
	a.question = &world.Question{Record: q}
	a.question.Args, a.question.Inputs = puppet.Arguments(&q)
	return a.question, nil
}

func (a *actor) Happen(r *abi.Record, payload []byte, checks uint64) error {
	if s := a.life.Process.Segment(r.Seq); s != nil && s.First == r.Seq && (r.Kind == abi.Start || r.Kind == abi.Checkpoint) {
		// The process is in step, so its memory is the recorded image.
		contents, err := a.from.Contents(s)
		if err == nil {
			err = a.log.begin(s.Epoch, s.Checkpoint, contents.Image)
		}
		if err != nil {
			return err
		}
	}
	if err := a.log.append(r); err != nil {
		return err
	}
	if r.Kind == abi.Exit {
		return a.finish()
	}
	if r.Kind == abi.Start || r.Kind == abi.Checkpoint || r.Kind == abi.Hole {
		return nil
	}

	// Answers are queued, and the process catches up when the world next needs a question.
	const batch = 1 << 20
	if a.puppet == nil || a.puppet.Queued() > batch {
		if _, err := a.Question(); err != nil {
			return err
		}
	}
	answer := *r
	if answer.Checks = checks; r.Kind == abi.Read {
		_, rest, _ := abi.NextPiece(r.Data)
		answer.Data = make([]byte, abi.PieceOverhead+len(payload), abi.PieceOverhead+len(payload)+len(rest))
		abi.PutPiece(answer.Data, payload)
		answer.Data = append(answer.Data, rest...)
	}
	a.puppet.Queue(&answer)
	a.question = nil
	return nil
}

func (a *actor) Checkpoint(r *abi.Record) error {
	var image bytes.Buffer
	if err := a.puppet.WriteImage(&image, r.Seq); err != nil {
		return err
	}
	pieces, err := format.CutImage(&image, func(chunk []byte) (format.Hash, error) { return a.log.writer.Put(a.ctx, chunk) })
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
