package check

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/window"
)

// A scan reads one segment's log, checks all that can be checked of that by itself, and lists the ends of its messages.
type scan struct {
	window   *window.Window
	links    *links.Table
	cursor   *window.Cursor
	position format.Position
	parts    []window.Part // the first is being read
	part     window.Part   // what has been read of it

	tally
	given         []given
	writes, sends list // of that part
	naming        *links.Sends
	taken         map[format.ProcessID]*list
}

func scanSegment(ctx context.Context, w *window.Window, table *links.Table, s *window.Segment) (*ends, tally, error) {
	contents, err := w.Contents(s)
	if err == nil && s.IsExact() {
		err = checkImage(w, s)
	}
	sc := &scan{window: w, links: table, cursor: w.Records(s).WithAllTags(), position: format.Position{Next: s.First}, parts: contents.Logs, taken: map[format.ProcessID]*list{}}
	for err == nil && sc.cursor.Next() {
		if sc.naming == nil {
			sc.naming, err = table.Sends(s, sc.sends.putSend), ctx.Err()
		}
		err = cmp.Or(err, sc.take(s, &sc.cursor.Record))
	}
	e := &ends{Given: sc.given, Taken: make(map[format.ProcessID][]byte, len(sc.taken))}
	for sender, reads := range sc.taken {
		e.Taken[sender] = reads.b
	}
	return e, sc.tally, cmp.Or(err, sc.cursor.Err())
}

// takeEnd lists a record that is one end of a message, or counts one that is an input from outside.
func (sc *scan) takeEnd(s *window.Segment, r *abi.Record) {
	if sc.naming.Take(r); r.Kind == abi.Write || r.Kind == abi.Send {
		sc.writes.putWrite(r)
		return
	}
	from, linked := sc.links.Cause(s, r)
	if !linked && r.Kind != abi.Deliver {
		if _, returns := format.Outside(r); returns {
			sc.Inputs++
		}
		return
	}
	got := read{moment: momentOf(r), sent: from.Seq, kept: true, delivery: format.IsDelivery(r), rpc: r.Kind == abi.Deliver}
	if !linked {
		sought, isSought := sc.links.Seek(s, r)
		if _, got.returns = format.Outside(r); !isSought {
			sc.Inputs += uint64(bits(got.returns))
			return
		}
		from.Process, got.names, got.tagged = sought.Sender, sought.Names, sought.Tagged
	}
	if r.Kind == abi.Read && from.Evidence == links.ByTag {
		got.offset, got.size, got.kept = r.Offset, uint64(r.Result), r.Flags&abi.Kept != 0
	}
	if !got.kept { // a cached payload counts as kept
		_, got.kept = sc.cursor.CachedPayload()
	}
	if sc.taken[from.Process] == nil {
		sc.taken[from.Process] = new(list)
	}
	sc.taken[from.Process].putRead(&got)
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
	sc.Events++
	if sc.mayBeReadEarlier(s, r) {
		sc.noteUnread(s, r)
	}
	sc.takeEnd(s, r)
	if sc.part.Add(r); r.Seq == sc.parts[0].Last {
		// Searches go by what the table says, and decode little else.
		got, told := sc.part, sc.parts[0]
		if s.Process.Legacy { // no reader goes by these
			got.Leaves, got.Returns = told.Leaves, told.Returns
		}
		if got.To != told.To || got.Tally != told.Tally || !slices.Equal(got.Heard, told.Heard) {
			return wrong(s, r.Seq, "the part of the log that it ends is not as its table says")
		}
		sc.Deliveries += got.Deliveries
		sc.given = append(sc.given, given{told.Last, told.To, bytes.Clone(sc.writes.b), bytes.Clone(sc.sends.b)})
		sc.writes, sc.sends, sc.naming = list{b: sc.writes.b[:0]}, list{b: sc.sends.b[:0]}, nil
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
