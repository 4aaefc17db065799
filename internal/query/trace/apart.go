package trace

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/klauspost/compress/zstd"

	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A window that has only logs cannot be replayed. Its segments are replayed where their images are, and each segmentLog is sent
// without the records of its events, which the window has. It is a zstd frame of varints:
//
//	| the batches of notes, counted | for each step, 0 and a part's record, or 1 + how far its event is from the last | its bytes | its identifiers |
//
// An identifier is 0 and its eight bytes the first time, and afterwards 1 + its place among those.

// An Elsewhere replays segments on other machines.
type Elsewhere interface {
	// Heard returns what Listen gave for each of some segments of a window.
	Heard(ctx context.Context, w *window.Window, segments []*window.Segment) ([][]byte, error)
	// Receivers is window.FindReceivers.
	Receivers(context.Context, []window.Candidate, []window.Relayed) ([][]window.Receiver, error)
	// HasSearched reports whether a search has replayed a segment, so that Heard is quick.
	HasSearched(*window.Segment) bool
}

// Listen returns options that also hear what a trace needs of some segments. Once their replay has ended, heard encodes that.
func Listen(o replay.Options, segments []*window.Segment) (_ replay.Options, heard func(*window.Segment) []byte) {
	o, logs := listen(o, segments)
	return o, func(s *window.Segment) []byte {
		logs[s].dropLoneIdentifiers(s)
		return logs[s].encode()
	}
}

const largestLog = 2 << 30

var (
	logEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithLowerEncoderMem(true))
	logDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(largestLog), zstd.WithDecoderConcurrency(0))
)

func (l *segmentLog) encode() []byte {
	var b, record []byte
	piece := func(p []byte) { b = append(binary.AppendUvarint(b, uint64(len(p))), p...) }
	b = binary.AppendUvarint(b, uint64(len(l.notes)))
	for _, batch := range l.notes {
		piece(batch)
	}
	var last uint64
	places := map[identifier]uint64{}
	for i := range l.steps {
		s := &l.steps[i]
		if s.Kind == 0 {
			record = slices.Grow(record[:0], abi.MaxOverhead+len(s.Data))
			b = append(b, 0)
			piece(record[:s.Put(record[:cap(record)])])
		} else {
			b, last = binary.AppendUvarint(b, 1+s.Seq-last), s.Seq
		}
		piece(s.bytes)
		b = binary.AppendUvarint(b, uint64(len(s.identifiers)))
		for _, id := range s.identifiers {
			if b = binary.AppendUvarint(b, places[id]); places[id] == 0 {
				b, places[id] = binary.LittleEndian.AppendUint64(b, uint64(id)), uint64(len(places)+1)
			}
		}
	}
	return logEncoder.EncodeAll(b, nil)
}

var errUnreadableLog = errors.New("what a worker heard of a segment cannot be read; delete the window's cache folder")

// A logReader reads varints. Once it has failed, everything reads as zero.
type logReader struct {
	rest   []byte
	failed bool
}

func (r *logReader) number() uint64 {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.rest, r.failed = nil, true
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

func (r *logReader) take(n uint64) (b []byte) {
	if n > uint64(len(r.rest)) {
		r.rest, r.failed = nil, true
		return nil
	}
	b, r.rest = r.rest[:n:n], r.rest[n:]
	return b
}

func (r *logReader) piece() []byte { return r.take(r.number()) }

// decodeLog joins an encoded log with its segment's records. It leaves out the events that are beyond the window's cut.
func decodeLog(encoded []byte, w *window.Window, s *window.Segment) (*segmentLog, error) {
	plain, err := logDecoder.DecodeAll(encoded, nil)
	r, l := &logReader{rest: plain, failed: err != nil}, new(segmentLog)
	for n := r.number(); n > 0 && !r.failed; n-- {
		l.notes = append(l.notes, r.piece())
	}
	var last uint64
	var known []identifier
	for c := w.Records(s); len(r.rest) > 0 && !r.failed; {
		var e step
		if distance := r.number(); distance == 0 {
			var size int
			e.Record, size = abi.Parse(r.piece())
			r.failed = r.failed || size <= 0 || e.Kind != 0
		} else if last += distance - 1; last > s.Last {
			break
		} else {
			for c.Next() && c.Record.Seq < last {
			}
			e.Record, r.failed = withoutPayload(c.Record), r.failed || c.Record.Seq != last
			if c.Err() != nil {
				return nil, c.Err()
			}
		}
		e.bytes = r.piece()
		for n := r.number(); n > 0 && !r.failed; n-- {
			place := r.number()
			if place == 0 {
				if id := r.take(8); id != nil {
					known = append(known, identifier(binary.LittleEndian.Uint64(id)))
				}
				place = uint64(len(known))
			}
			if r.failed = r.failed || place > uint64(len(known)); !r.failed {
				e.identifiers = append(e.identifiers, known[place-1])
			}
		}
		l.steps = append(l.steps, e)
	}
	if r.failed {
		return nil, errUnreadableLog
	}
	return l, nil
}

// loadElsewhere is Load for a window that has only logs.
func (t *Tracer) loadElsewhere(ctx context.Context, segments []*window.Segment) error {
	if t.elsewhere == nil {
		return errors.New("the window has only the logs of its processes, and cannot be traced here")
	}
	logs := map[*window.Segment]*segmentLog{}
	segments = slices.DeleteFunc(slices.Clone(segments), func(s *window.Segment) bool {
		if s.Last > s.Checkpoint || t.elsewhere.HasSearched(s) {
			return false
		}
		logs[s] = newSegmentLog()
		for c := t.in.Records(s); c.Next(); { // a checkpoint has no bytes, and its damage is met by every other reader
			logs[s].observe(&c.Record, nil)
		}
		return true
	})
	heard, err := t.elsewhere.Heard(ctx, t.in.Window, segments)
	if err != nil {
		return err
	}
	decoded, errs := make([]*segmentLog, len(segments)), make([]error, len(segments))
	parallel.For(len(segments), func(i int) { decoded[i], errs[i] = decodeLog(heard[i], t.in.Window, segments[i]) })
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	for i, s := range segments {
		logs[s] = decoded[i]
	}
	t.add(logs)
	return nil
}
