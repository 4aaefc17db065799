package check

import (
	"errors"
	"sort"
	"syscall"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A scan is what one pass over a segment keeps: the ends of its messages.
type scan struct {
	counts     Counts
	writes     []write // in order
	reads      []read
	sends      map[message]moment
	deliveries []delivery

	// A client may send before it knows who is at the other end, and so the connection's number.
	// Such sends wait here, by descriptor, for the first event that does know.
	early map[int32][]abi.Record
}

// A moment is an event's place on both clocks.
type moment struct {
	seq        uint64
	time, wall int64
}

type write struct {
	moment
	size uint64
}

// A read is a tagged one.
type read struct {
	moment
	peer               format.ProcessID
	sent, offset, size uint64
	kept, delivery     bool
}

// A message names an RPC message alike at both ends.
type message struct {
	conn, stream uint64
	reply        bool
}

type delivery struct {
	moment
	message
	peer format.ProcessID
}

func (sc *scan) write(seq uint64) (write, bool) {
	i := sort.Search(len(sc.writes), func(i int) bool { return sc.writes[i].seq >= seq })
	if i == len(sc.writes) || sc.writes[i].seq != seq {
		return write{}, false
	}
	return sc.writes[i], true
}

// scanSegment checks all that can be checked of a segment by itself.
func scanSegment(w *window.Window, s *window.Segment) (*scan, error) {
	if err := checkImage(w, s); err != nil {
		return nil, err
	}
	sc := &scan{sends: map[message]moment{}, early: map[int32][]abi.Record{}}
	position := format.Position{Next: s.First}
	c := w.Records(s)
	for c.Next() {
		r := &c.Record
		if err := position.Admits(r); err != nil {
			return nil, wrong(s, r.Seq, "%v", err)
		}
		position.Next, position.Time, position.Exited = r.Seq+1, r.Time, r.Kind == abi.Exit
		switch {
		case r.Kind == abi.Hole:
			return nil, wrong(s, r.Seq, "it is a hole inside a segment: %s", r.Data)
		case r.Seq == s.Checkpoint && r.Kind != abi.Checkpoint:
			return nil, wrong(s, r.Seq, "the manifest says that it is a checkpoint, and it is not")
		case r.Seq == s.First && r.Time != s.From, r.Seq == s.Last && r.Time != s.To:
			return nil, wrong(s, r.Seq, "it does not have the time that the manifest gives it")
		case r.Kind == abi.Read && !hasPayload(r) && (r.Flags&abi.Tagged == 0 || r.Flags&abi.Kept != 0):
			return nil, wrong(s, r.Seq, "it lacks its payload of %d bytes, which no replay can regenerate", r.Result)
		}
		sc.add(r)
	}
	return sc, c.Err()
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
	payload, _, ok := abi.NextPiece(r.Data)
	truncates := r.Op == syscall.SYS_RECVFROM || r.Op == syscall.SYS_RECVMSG
	return ok && r.Flags&abi.Kept != 0 && (int64(len(payload)) == r.Result || truncates && int64(len(payload)) < r.Result)
}

func (sc *scan) add(r *abi.Record) {
	sc.counts.Events++
	if format.IsDelivery(r) {
		sc.counts.Deliveries++
	}
	if len(sc.early) > 0 && (r.Conn != 0 || r.Op == syscall.SYS_CLOSE) {
		for _, send := range sc.early[r.FD] {
			if send.Conn = r.Conn; send.Conn != 0 {
				sc.sends[messageOf(&send)] = momentOf(&send)
			}
		}
		delete(sc.early, r.FD)
	}
	switch {
	case r.Kind == abi.Write:
		sc.writes = append(sc.writes, write{moment: momentOf(r), size: uint64(max(r.Result, 0))})
	case r.Kind == abi.Read && r.Flags&abi.Tagged != 0:
		sc.reads = append(sc.reads, read{
			moment: momentOf(r), peer: format.ProcessID(r.Peer), sent: r.Sent, offset: r.Offset, size: uint64(r.Result),
			kept: r.Flags&abi.Kept != 0, delivery: format.IsDelivery(r),
		})
	case r.Kind == abi.Send && r.Conn != 0:
		sc.sends[messageOf(r)] = momentOf(r)
	case r.Kind == abi.Send && r.Flags&abi.Reply == 0:
		sc.early[r.FD] = append(sc.early[r.FD], *r)
	case r.Kind == abi.Deliver && r.Conn != 0:
		sc.deliveries = append(sc.deliveries, delivery{moment: momentOf(r), message: messageOf(r), peer: format.ProcessID(r.Peer)})
	}
}

func momentOf(r *abi.Record) moment { return moment{seq: r.Seq, time: r.Time, wall: r.Mono + r.Wall} }

func messageOf(r *abi.Record) message {
	return message{conn: r.Conn, stream: r.Stream, reply: r.Flags&abi.Reply != 0}
}
