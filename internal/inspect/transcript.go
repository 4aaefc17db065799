package inspect

import (
	"context"
	"encoding/binary"
	"hash/fnv"
	"math"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// More is the kind of a line that carries on a body, long after its message began.
const More Kind = "more"

// A Line is an event of a transcript. It has no Links, which would take a second pass; instead,
// the lines that belong together have equal numbers.
type Line struct {
	Message
	// Flow is shared by a message's send and its delivery. It is 0 if the peer is outside.
	Flow uint64
	// Call is shared by all the messages of one RPC. With an outside peer, it may be used again later.
	Call uint64
	// Item says that the message is a later one of a stream, and not its call's request or reply.
	Item bool
	// Earlier marks output from before the transcript's From.
	Earlier bool
}

// A Transcript chooses what to transcribe.
type Transcript struct {
	Processes []string // as in a Query
	From, To  int64    // by default, the window's
	Progress  func(done, total uint64)
	// EarlierOutput adds what the replayed segments printed before From, for a reader that must know where lines begin.
	EarlierOutput bool
}

// held is how many lines of a segment wait for the rest of their bodies.
const held = 64

// Transcribe replays a window, and passes on every event of the usual kinds with what it said.
// A segment's lines come in order, and one at a time, but segments are mixed. So memory stays small.
func (in *Inspector) Transcribe(ctx context.Context, q Transcript, each func(*Line) error) error {
	processes, err := in.Choose(q.Processes)
	if err != nil {
		return err
	}
	t := &transcriber{in: in, each: each, from: in.From, to: in.To, earlierOutput: q.EarlierOutput}
	if q.From != 0 {
		t.from = q.From
	}
	if q.To != 0 {
		t.to = q.To
	}
	_, err = replay.Run(ctx, in.Window, replay.Options{
		Only: func(s *window.Segment) bool {
			return s.From <= t.to && s.To >= t.from && slices.Contains(processes, s.Process)
		},
		Observe: t.observe, Parts: t.part, Progress: q.Progress,
	})
	for _, waiting := range t.waiting.Range {
		if err == nil {
			err = t.release(waiting.(*[]draft), 0)
		}
	}
	return err
}

type transcriber struct {
	in       *Inspector
	from, to int64
	waiting  sync.Map // for each segment, its latest *[]draft

	earlierOutput bool

	mu   sync.Mutex
	each func(*Line) error
}

type draft struct {
	segment *window.Segment
	record  abi.Record
	said    []byte
	trace   string
	more    bool
}

func (t *transcriber) drafts(s *window.Segment) *[]draft {
	d, ok := t.waiting.Load(s)
	if !ok {
		d, _ = t.waiting.LoadOrStore(s, new([]draft))
	}
	return d.(*[]draft)
}

func (t *transcriber) observe(s *window.Segment, r *abi.Record, said []byte) error {
	drafts := t.drafts(s)
	begun := r.Time >= t.from || t.earlierOutput && r.Kind == abi.Output
	if begun && r.Time <= t.to && slices.Contains(UsualKinds, KindOf(r)) {
		d := draft{segment: s, record: *r, said: slices.Clone(said)}
		d.record.Data = slices.Clone(r.Data)
		*drafts = append(*drafts, d)
	}
	if r.Seq == s.Last {
		return t.release(drafts, 1)
	}
	return t.release(drafts, held)
}

func (t *transcriber) part(s *window.Segment, event uint64, part []byte) error {
	drafts, isTrace := t.drafts(s), event&abi.TraceOf != 0
	event &^= abi.TraceOf
	for i := len(*drafts) - 1; i >= 0; i-- {
		switch d := &(*drafts)[i]; {
		case d.record.Seq != event:
		case isTrace:
			d.trace = string(part)
			return nil
		case len(d.said) < maxBody:
			d.said = append(d.said, part...)
			return nil
		}
	}
	if isTrace || s.Process.Segment(event) == nil {
		return nil
	}
	e, err := t.in.Event(s.Process.Event(event))
	if err != nil || e.Record.Time < t.from || e.Record.Time > t.to {
		return err
	}
	*drafts = append(*drafts, draft{segment: e.Segment, record: e.Record, said: slices.Clone(part), more: true})
	return t.release(drafts, held)
}

// release passes on all but the latest few drafts.
func (t *transcriber) release(drafts *[]draft, keep int) error {
	for len(*drafts) > keep {
		line, err := t.line(&(*drafts)[0])
		if err != nil {
			return err
		}
		(*drafts)[0], *drafts = draft{}, (*drafts)[1:]
		t.mu.Lock()
		err = t.each(line)
		t.mu.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *transcriber) line(d *draft) (l *Line, err error) {
	l, r := new(Line), &d.record
	l.Earlier = r.Time < t.from
	if d.more {
		l.Event, l.Body = t.in.Describe(d.segment, r), new(readable(d.said))
		l.Kind = More
		return l, nil
	}
	if l.Message, err = t.in.message(d.segment, r, d.said); l.Kind != Send && l.Kind != Deliver {
		return l, err
	}
	l.Traceparent = d.trace
	e := endOf(d.segment, r)
	if l.Peer != Outside {
		l.Flow = mix(e.conn, e.stream, uint64(r.Flags&abi.Reply))
	}
	if r.Kind == abi.Send || r.Kind == abi.Deliver {
		place := uint32(r.Stream)
		l.Call, l.Item = mix(e.conn, e.stream>>32), place != 0 && place != math.MaxUint32
	}
	return l, err
}

func mix(numbers ...uint64) uint64 {
	h := fnv.New64a()
	_ = binary.Write(h, binary.LittleEndian, numbers) // a hash takes anything
	return h.Sum64()
}
