package rerun

import (
	"cmp"
	"context"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A log is one life's part of the derived window, as it is being written. What the process did in
// step is not written again: the new window names the recorded chunks.
type log struct {
	ctx      context.Context
	from     *window.Window
	writer   *window.Writer
	process  *window.Process
	segments []*window.Segment
	recorded *window.Segment // what the current segment has followed, until flush names its chunks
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

func (l *log) extend(r *abi.Record) {
	s := l.current()
	if s.From == 0 {
		s.First, s.From = r.Seq, r.Time
	}
	s.Last, s.To = r.Seq, r.Time
}

// follow adds a recorded event.
func (l *log) follow(r *abi.Record) error {
	if l.recorded == nil || r.Seq > l.recorded.Last {
		// The process is in step, so its memory is the recorded image.
		s := l.process.Segment(r.Seq)
		contents, err := l.from.Contents(s)
		if err = cmp.Or(err, l.begin(s.Epoch, s.Checkpoint, contents.Image)); err != nil {
			return err
		}
		l.recorded = s
	}
	l.extend(r)
	return nil
}

// append adds an event that was not recorded.
func (l *log) append(r *abi.Record) error {
	if err := l.adopt(); err != nil {
		return err
	}
	const chunkSize = 256 << 10 // thousands are being written at once
	l.extend(r)
	if l.encode(r); l.chunk.Size() < chunkSize {
		return nil
	}
	return l.flush()
}

func (l *log) encode(r *abi.Record) {
	l.part.Add(r)
	l.chunk.Append(l.process.ID, r)
}

// adopt names the recorded chunks that have been followed to their ends, and copies the rest of what was followed.
func (l *log) adopt() error {
	recorded := l.recorded
	if recorded == nil {
		return nil
	}
	l.recorded = nil
	contents, err := l.from.Contents(recorded)
	if err != nil {
		return err
	}
	s := l.current()
	n := contents.Holding(s.Last + 1)
	s.Logs = contents.Logs[:n:n]
	c := l.from.Read(recorded, contents.Logs[n:], contents.Begins(recorded, n))
	for seq := contents.Begins(recorded, n); seq <= s.Last && c.Next(); seq++ {
		l.encode(new(standAlone(l.from, c)))
	}
	return c.Err()
}

func (l *log) flush() error {
	if err := l.adopt(); err != nil {
		return err
	}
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
