package check

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/links"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// ends are the ends of one process's messages. What it gave out is read by everyone's matchers,
// and what it took in by its own.
type ends struct {
	now, before []write // of this slice and the last, in order
	reads       []read
}

// A moment is an event's place on both clocks.
type moment struct {
	seq        uint64
	time, wall int64
}

// A write is a Write or a Send.
type write struct {
	moment
	size uint64
	rpc  bool
}

// A read is a Read or a Deliver that is linked to its write. Only a read's tag gives the offset and the size.
type read struct {
	moment
	peer                format.ProcessID
	sent, offset, size  uint64
	kept, delivery, rpc bool
}

// turn begins a slice, in the memory of the one before last.
func (e *ends) turn() { e.before, e.now = e.now, e.before[:0] }

func isWrite(r *abi.Record) bool { return r.Kind == abi.Write || r.Kind == abi.Send }

// addRead notes a cursor's Record. A cached payload counts as kept.
func (e *ends) addRead(c *window.Cursor, from links.Link) {
	r := &c.Record
	got := read{moment: momentOf(r), peer: from.Process, sent: from.Seq, kept: true, delivery: format.IsDelivery(r), rpc: r.Kind == abi.Deliver}
	if r.Kind == abi.Read && from.Evidence == links.ByTag {
		got.offset, got.size, got.kept = r.Offset, uint64(r.Result), r.Flags&abi.Kept != 0
	}
	if !got.kept {
		_, got.kept = c.CachedPayload()
	}
	e.reads = append(e.reads, got)
}

// write returns a write of the last two slices.
func (e *ends) write(seq uint64) (write, bool) {
	if len(e.now) > 0 && e.now[0].seq <= seq {
		return findWrite(e.now, seq)
	}
	return findWrite(e.before, seq)
}

func findWrite(writes []write, seq uint64) (write, bool) {
	i, found := slices.BinarySearchFunc(writes, seq, func(w write, seq uint64) int { return cmp.Compare(w.seq, seq) })
	if !found {
		return write{}, false
	}
	return writes[i], true
}

func momentOf(r *abi.Record) moment { return moment{seq: r.Seq, time: r.Time, wall: r.Mono + r.Wall} }

func writeOf(r *abi.Record) write {
	return write{moment: momentOf(r), size: uint64(max(r.Result, 0)), rpc: r.Kind == abi.Send}
}
