package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/tracee"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// ErrNoMemory is wrapped by the error for a question about the memory of a process at the messages level.
var ErrNoMemory = errors.New("its memory is unknown, and it cannot be replayed")

func noMemory(w *window.Window, s *window.Segment, seq uint64) error {
	cause := ""
	if c := w.RecordsFrom(s, s.Checkpoint); c.Next() {
		cause = " (its checkpoint was lost)"
		if c.Record.Kind == abi.Fallback {
			cause = " (" + string(c.Record.Cause()) + ")"
		}
	}
	return fmt.Errorf("at %v, %s was recorded at the messages level%s: %w; `reprise events`, `find` and `why` show its messages and output",
		s.Process.Event(seq), s.Process.Name, cause, ErrNoMemory)
}

// endsInSuspension reports whether a goroutine kept the thread after a segment's last event, until the watchdog interrupted it.
// A window that lacks the next segment cannot tell.
func endsInSuspension(w *window.Window, s *window.Segment) bool {
	all := s.Process.Segments
	i := slices.Index(all, s) + 1
	if i == 0 || i == len(all) || all[i].IsExact() || all[i].First != s.Last+1 {
		return false
	}
	c := w.Records(all[i])
	return c.Next() && c.Record.Kind == abi.Fallback && strings.HasPrefix(string(c.Record.Cause()), abi.Suspended)
}

// divideByLevel returns the goals that are to be replayed, and those that are to be read.
func divideByLevel(goals []goal) (exact, stored []goal) {
	for _, g := range goals {
		if g.segment.IsExact() {
			exact = append(exact, g)
		} else {
			stored = append(stored, g)
		}
	}
	return exact, stored
}

// readStored fills in the outcome of a segment at the messages level from its log, which holds every payload.
func (s *session) readStored(ctx context.Context, segment *window.Segment, o *outcome) error {
	c := s.window.Records(segment)
	for c.Next() && ctx.Err() == nil {
		if err := o.observeStored(s.window, segment, &c.Record); err != nil {
			return err
		}
	}
	if done := s.done.Add(o.Stored); s.options.Progress != nil {
		s.options.Progress(done, s.total)
	}
	return errors.Join(c.Err(), ctx.Err())
}

// observeStored accounts for an event whose bytes are in its record.
func (o *outcome) observeStored(w *window.Window, segment *window.Segment, r *abi.Record) error {
	o.Stored++
	if r.Kind == abi.Part {
		o.Events++
		return o.observePart(segment, r)
	}
	bytes, ok := storedBytes(r)
	if !ok {
		return &window.Damaged{What: segment.Process.Event(r.Seq).String(), Why: "it is at the messages level, and lacks the bytes that it describes"}
	}
	if r.Kind == abi.Write {
		o.recorded.add(r.Seq, r.Result, r.Digest)
		o.regenerated.add(r.Seq, r.Result, r.Digest)
	}
	return o.note(w, segment, r, bytes)
}

// storedBytes returns the bytes that an Observer gets with a record, and whether that agrees with the record.
func storedBytes(r *abi.Record) (bytes []byte, ok bool) {
	switch {
	case format.IsLastPrint(r):
		return r.Data, true
	case r.Kind == abi.Write || r.Kind == abi.Output:
		return r.Data, int64(len(r.Data)) == r.Result && tracee.Checksum(r.Data) == r.Digest
	case r.Kind == abi.Read:
		return format.StoredBytes(r), !needsWrite(r)
	}
	return r.Body, true
}

// observePart hands on a stored part of a message as a tape would have returned it.
func (o *outcome) observePart(segment *window.Segment, r *abi.Record) error {
	if o.parts == nil || r.Offset == abi.NotesOf && !o.notes {
		return nil
	}
	of, part := format.ShownPart(r, r.Seq-1)
	return o.parts(segment, &of, part)
}
