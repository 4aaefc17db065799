package rerun

import (
	"context"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A log is one life's part of the derived window, as it is being written.
type log struct {
	ctx      context.Context
	writer   *window.Writer
	process  format.ProcessID
	segments []*window.Segment
	chunk    format.LogWriter
	part     window.Part // what is in chunk
}

func (l *log) current() *window.Segment { return l.segments[len(l.segments)-1] }

func (l *log) epoch() int64 { return l.current().Epoch }

// begin starts a segment with the next record.
func (l *log) begin(epoch int64, checkpoint uint64, image []format.Hash) error {
	err := l.flush()
	l.segments = append(l.segments, &window.Segment{Epoch: epoch, Checkpoint: checkpoint, Contents: window.Contents{Image: image}})
	return err
}

func (l *log) append(r *abi.Record) error {
	const chunkSize = 1 << 20
	s := l.current()
	if s.From == 0 {
		s.First, s.From = r.Seq, r.Time
	}
	s.Last, s.To = r.Seq, r.Time
	l.part.Add(r)
	if l.chunk.Append(l.process, r); l.chunk.Size() < chunkSize {
		return nil
	}
	return l.flush()
}

func (l *log) flush() error {
	chunk := l.chunk.Finish()
	if chunk == nil {
		return nil
	}
	h, err := l.writer.Put(l.ctx, chunk)
	s := l.current()
	l.part.Chunk = h
	s.Logs, l.part = append(s.Logs, l.part), window.Part{}
	return err
}
