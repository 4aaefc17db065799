package inspect

import (
	"cmp"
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

// More is the kind of a line that is a later part of a body.
const More Kind = "more"

// A Line is an event of a transcript. It has no Links, which would take a second pass; instead,
// the lines that belong together have equal numbers.
type Line struct {
	Message
	// Flow is shared by a message's send and its delivery. It is 0 if the peer is outside, and in an unlinked delivery.
	Flow uint64
	// Call is shared by all the messages of one RPC. With an outside peer, it may be used again later.
	Call uint64
	// Size is the length of what the event said, before any decoding of protobuf.
	Size int
}

// IsHTTP reports whether the line is an HTTP message, or a later part of one.
func (l *Line) IsHTTP() bool { return isHTTP(&l.Record) }

// IsStatus reports whether the line is the status that ends a gRPC call. Its body is then "CODE: TEXT".
func (l *Line) IsStatus() bool { return isStatus(&l.Record) }

func isStatus(r *abi.Record) bool { return isGRPC(r) && uint32(r.Stream) == math.MaxUint32 }

// A Transcript chooses what to transcribe.
type Transcript struct {
	Processes []string // as in a Query
	From, To  int64    // by default, the window's
	Progress  func(done, total uint64)
	Replay    Replayer
	// NoProtobuf leaves empty the bodies of gRPC's messages, but for statuses. NoFlows leaves every Flow and Call 0.
	// Those are most of what a transcript adds to the cost of its replay.
	NoProtobuf, NoFlows bool
}

// Transcribe replays a window, and passes on every event of the usual kinds with what it said.
// A segment's lines come in order, and one at a time, but segments are mixed. So memory stays small.
func (in *Inspector) Transcribe(ctx context.Context, q Transcript, each func(*Line) error) error {
	processes, err := in.Choose(q.Processes)
	if err != nil {
		return err
	}
	t := &transcriber{in: in, each: each, noProtobuf: q.NoProtobuf, noFlows: q.NoFlows, from: in.From, to: in.To}
	if q.From != 0 {
		t.from = q.From
	}
	if q.To != 0 {
		t.to = q.To
	}
	in.willMarkBetween(t.from, t.to)
	chosen := func(s *window.Segment) bool {
		return s.From <= t.to && s.To >= t.from && slices.Contains(processes, s.Process)
	}
	if t.revised, err = in.decodeSeams(ctx, chosen, q.Progress); err != nil {
		return err
	}
	err = q.Replay.run(ctx, in, replay.Options{Only: chosen, Observe: t.observe, Parts: t.part, Progress: q.Progress})
	for _, a := range t.assemblers.Range {
		err = cmp.Or(err, a.(*assembler).finish())
	}
	return err
}

type transcriber struct {
	in         *Inspector
	from, to   int64
	noProtobuf bool
	noFlows    bool
	assemblers sync.Map // by segment
	revised    revisions

	mu   sync.Mutex
	each func(*Line) error
}

func (t *transcriber) assembler(s *window.Segment) *assembler {
	a, ok := t.assemblers.Load(s)
	if !ok {
		a, _ = t.assemblers.LoadOrStore(s, t.in.newAssembler(s, nil, t.pass))
	}
	return a.(*assembler)
}

func (t *transcriber) observe(s *window.Segment, r *abi.Record, said []byte) error {
	return t.assembler(s).observe(r, said, slices.Contains(UsualKinds, KindOf(r)))
}

func (t *transcriber) part(s *window.Segment, of *abi.Record, part []byte) error {
	return t.assembler(s).part(of, part)
}

func (t *transcriber) pass(u *eventContent) error {
	r := &u.record
	if r.Time < t.from && len(u.later) > 0 { // the later parts of a whole body may be in the range
		for _, part := range u.split()[1:] {
			if err := t.pass(&part); err != nil {
				return err
			}
		}
	}
	if r.Time > t.to || r.Time < t.from {
		return nil
	}
	line, err := t.line(u)
	if err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.each(line)
}

func (t *transcriber) line(u *eventContent) (l *Line, err error) {
	l, r := new(Line), &u.record
	l.Size = len(u.said)
	t.revised.apply(u)
	if t.noProtobuf && isGRPC(r) && !isStatus(r) {
		bare := *u
		bare.said, u = nil, &bare
	}
	if l.Message, err = t.in.describeContent(u); u.part {
		l.Kind = More
	}
	if t.noFlows || l.Kind != Send && l.Kind != Deliver {
		return l, err
	}
	if l.Kind == Send && !l.Outside {
		l.Flow = mix(uint64(u.segment.Process.ID), r.Seq)
	} else if send, linked := t.in.links.Sender(u.segment, r); linked {
		l.Flow = mix(uint64(send.Process), send.Seq)
	}
	if r.Kind == abi.Send || r.Kind == abi.Deliver {
		e := t.in.endOf(u.segment, r)
		l.Call = mix(e.conn, e.stream>>32)
	}
	return l, err
}

func mix(numbers ...uint64) uint64 {
	h := fnv.New64a()
	_ = binary.Write(h, binary.LittleEndian, numbers) // a hash takes anything
	return h.Sum64()
}
