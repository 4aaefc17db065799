package check

import (
	"errors"
	"math"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/window"
)

// A scan reads one process's log, checks all that can be checked of that by itself, and keeps the
// ends of its latest messages.
type scan struct {
	window   *window.Window
	process  *window.Process
	segments []*window.Segment // the first is being read
	cursor   *window.Cursor    // nil before a segment's first record; else its Record is the next
	position format.Position
	parts    []window.Part // the first is being read
	part     window.Part   // what has been read of it
	links    *links.Table

	counts Counts
	unread []format.EventID // its first write that mayBeReadEarlier, if any
	ends
}

// due returns when the next event is, as far as is known.
func (sc *scan) due() int64 {
	switch {
	case len(sc.segments) == 0:
		return math.MaxInt64
	case sc.cursor == nil:
		return min(sc.segments[0].From, math.MaxInt64-1)
	}
	return min(sc.cursor.Record.Time, math.MaxInt64-1)
}

// advance reads a slice: the events up to a time.
func (sc *scan) advance(through int64) error {
	sc.turn()
	for len(sc.segments) > 0 && sc.due() <= through {
		s := sc.segments[0]
		if sc.cursor == nil {
			if err := sc.begin(s); err != nil {
				return err
			}
		} else if err := sc.take(s, &sc.cursor.Record); err != nil {
			return err
		}
		if !sc.cursor.Next() {
			if err := sc.cursor.Err(); err != nil {
				return err
			}
			sc.segments, sc.cursor = sc.segments[1:], nil
		}
	}
	return nil
}

func (sc *scan) begin(s *window.Segment) error {
	contents, err := sc.window.Contents(s)
	if err != nil {
		return err
	}
	sc.cursor, sc.parts, sc.position = sc.window.Records(s).WithAllTags(), contents.Logs, format.Position{Next: s.First}
	if !s.IsExact() {
		return nil
	}
	return checkImage(sc.window, s)
}

func (sc *scan) take(s *window.Segment, r *abi.Record) error {
	if err := sc.position.Admits(r); err != nil {
		return wrong(s, r.Seq, "%v", err)
	}
	sc.position.Next, sc.position.Time, sc.position.Exited = r.Seq+1, r.Time, r.Kind == abi.Exit
	switch {
	case r.Kind == abi.Hole:
		return wrong(s, r.Seq, "it is a hole inside a segment: %s", r.Data)
	case r.Seq == s.Checkpoint && !mayBegin(s, r):
		return wrong(s, r.Seq, "the manifest says that it is a checkpoint, and it is not")
	case r.Seq == s.First && r.Time != s.From, r.Seq == s.Last && r.Time != s.To:
		return wrong(s, r.Seq, "it does not have the time that the manifest gives it")
	case r.Kind == abi.Read && !hasPayload(r) && (r.Flags&abi.Tagged == 0 || r.Flags&abi.Kept != 0):
		return wrong(s, r.Seq, "it lacks its payload of %d bytes, which no replay can regenerate", r.Result)
	}
	sc.counts.Events++
	if sc.unread == nil && sc.mayBeReadEarlier(s, r) {
		sc.unread = []format.EventID{sc.process.Event(r.Seq)}
	}
	if isWrite(r) {
		sc.now = append(sc.now, writeOf(r))
	} else if from, linked := sc.links.Sender(s, r); linked {
		sc.addRead(sc.cursor, from)
	} else if _, returns := format.Outside(r); returns {
		sc.counts.Inputs++
	}
	if sc.part.Add(r); r.Seq == sc.parts[0].Last {
		// Searches go by what the table says, and decode little else.
		got, told := sc.part, sc.parts[0]
		if s.Process.Legacy { // no reader goes by these
			got.Leaves, got.Returns = told.Leaves, told.Returns
		}
		if got.To != told.To || got.Tally != told.Tally || !slices.Equal(got.Heard, told.Heard) {
			return wrong(s, r.Seq, "the part of the log that it ends is not as its table says")
		}
		sc.counts.Deliveries += got.Deliveries
		sc.parts, sc.part = sc.parts[1:], window.Part{Heard: got.Heard[:0]}
	}
	return nil
}

// mayBegin reports whether a record can begin a segment of that level.
func mayBegin(s *window.Segment, r *abi.Record) bool {
	if r.Kind == abi.Checkpoint {
		return s.IsExact() || r.Flags&abi.Provisional != 0
	}
	return r.Kind == abi.Fallback && !s.IsExact()
}

func checkImage(w *window.Window, s *window.Segment) error {
	image, err := format.NewImageReader(w.Image(s))
	switch {
	case errors.Is(err, format.ErrMalformed):
		return wrong(s, s.Checkpoint, "%v", err)
	case err != nil:
		return err
	case image.Header.Process != uint64(s.Process.ID) || image.Header.Seq != s.Checkpoint:
		return wrong(s, s.Checkpoint, "its image is that of another checkpoint")
	}
	return nil
}

// hasPayload reports whether a read holds the bytes that it took. Only the calls that take flags
// can report a datagram as longer than that.
func hasPayload(r *abi.Record) bool {
	if _, spliced := format.SpliceOf(r); spliced { // a replay checks the rest
		return true
	}
	payload, _, ok := abi.NextPiece(r.Data)
	truncates := r.Op == kernel.SysRecvfrom || r.Op == kernel.SysRecvmsg
	return ok && r.Flags&abi.Kept != 0 && (int64(len(payload)) == r.Result || truncates && int64(len(payload)) < r.Result)
}
