package collect

import (
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A Cache keeps the frames that a Collector makes. Its methods must not wait for a disk.
type Cache interface {
	// Add takes the frame of the events from one time through another, and returns its name, or zero.
	// It keeps no reference to the frame.
	Add(frame *format.Frame, from, to int64) format.Hash
	// Miss is Add for a frame that could not be made whole.
	Miss(frame *format.Frame, from, to int64)
	// Flushed is told of each summary that has been committed, after its frames.
	Flushed(*format.Summary)
}

// maxFrame bounds the collector's memory. A run with more bytes is not cached.
const maxFrame = abi.CacheSize

// A framer joins one process's events with the entries of its cache's ring, and makes a frame of each run.
//
// The parts that precede an event go in the frame of the event before. If an earlier flush took that event,
// they begin the next frame, or make one with no events.
type framer struct {
	cache   Cache // nil while there is no process, or it has no such ring
	entries hostdir.CacheReader
	skip    bool // the flush has no time for frames

	frame    format.Frame
	from, to int64
	whole    bool
	data     []byte
}

// beginFrames starts on the events that follow a mark.
func (f *flush) beginFrames(id format.ProcessID) {
	k, ring, m := &f.framer, f.rings[id], f.marks[id]
	k.cache = nil
	if f.config.Cache == nil || ring == nil || !k.entries.Open(ring) {
		return
	}
	v := f.views[id]
	k.cache, k.skip = f.config.Cache, f.underPressure || v.Head-v.Tail > v.Size/4
	k.begin(id, m.Next, m.Time)
}

// isUnderPressure reports whether some log's ring is so full that a slower flush could make a hole.
func (f *flush) isUnderPressure() bool {
	for id, v := range f.views {
		if m := f.marks[id]; v.alive && !m.Damaged && v.Head-v.Tail > v.Size/2 {
			return true
		}
	}
	return false
}

// endFrames closes the process's last frame, and notes how far its ring may be released.
func (f *flush) endFrames(id format.ProcessID) {
	k, m := &f.framer, f.marks[id]
	if k.cache == nil {
		return
	}
	k.addParts(m.Next)
	k.end(f.runs[id])
	f.cached[id] = k.entries.Position
	k.cache = nil
}

// shrink gives back the memory that a burst took.
func (k *framer) shrink() {
	if cap(k.frame.Records) > maxFrame/4 {
		k.frame.Records = nil
	}
}

func (k *framer) begin(id format.ProcessID, first uint64, time int64) {
	k.frame = format.Frame{Process: id, First: first, Last: first - 1, Records: k.frame.Records[:0]}
	k.from, k.to, k.whole = time, time, !k.skip
}

// end hands the frame to the cache. If it has events, they are those of the last of the runs.
func (k *framer) end(runs []format.Run) {
	run := &format.Run{From: k.from, To: k.to}
	if k.frame.Last+1 != k.frame.First {
		run = &runs[len(runs)-1]
		if run.Segment == 0 || run.Level != format.LevelExact {
			return
		}
	} else if len(k.frame.Records) == 0 {
		return
	}
	if k.whole && k.entries.LostThrough < k.frame.First {
		run.Frame = k.cache.Add(&k.frame, run.From, run.To)
	} else {
		k.cache.Miss(&k.frame, run.From, run.To)
	}
}

// add is told of each event, once it is in the last of the runs.
func (k *framer) add(runs []format.Run, r *abi.Record) {
	if k.cache == nil {
		return
	}
	k.addParts(r.Seq)
	run := &runs[len(runs)-1]
	if r.BeginsSegment() || r.Kind == abi.Hole {
		k.end(runs[:len(runs)-1])
		k.begin(k.frame.Process, run.First, run.From)
	}
	k.frame.Last = r.Seq
	if run.Segment == 0 || run.Level != format.LevelExact {
		return
	}
	switch {
	case r.PassesThroughCache():
		k.addEntry(r)
	case r.Kind == abi.Read, r.Kind == abi.Output, format.IsBlockingRead(r):
		k.append(r, r.Data, nil)
	case r.Kind == abi.Write, r.Op == kernel.SysClose: // a search places the parts of bodies by these
		k.append(r, nil, nil)
	}
}

// addEntry adds an event whose bytes are next in the ring.
func (k *framer) addEntry(r *abi.Record) {
	if e, ok := k.entries.Peek(); !ok || e.Seq != r.Seq {
		k.whole = false
		return
	}
	b := k.entries.Take()
	switch {
	case r.Kind == abi.Read:
		k.append(r, k.pieces(b), nil)
	case r.Kind == abi.Send || r.Kind == abi.Deliver:
		k.append(r, r.Data, b)
	case 0 <= r.Result && r.Result <= int64(len(b)): // the kernel may have taken less than was recorded at first
		k.append(r, b[:r.Result], nil)
	default:
		k.whole = false
	}
}

// addParts adds the parts that were shown before an event. It passes over the entries of earlier events, such as a write that failed.
func (k *framer) addParts(before uint64) {
	for {
		e, ok := k.entries.Peek()
		if !ok || e.Seq > before || e.Seq == before && e.IsPart == 0 {
			return
		}
		if b := k.entries.Take(); e.Seq == before {
			k.addPart(before-1, b)
		}
	}
}

func (k *framer) addPart(after uint64, b []byte) {
	var p abi.CachePart
	b = b[copy(kernel.BytesOf(&p), b):]
	if p.MethodSize > uint64(len(b)) {
		k.whole = false
		return
	}
	r := abi.Record{
		Kind: abi.Part, Op: abi.OpBody, Seq: after,
		Flags: p.Flags, Offset: p.Offset, Result: p.Result, FD: p.FD, Stream: p.Stream, Peer: p.Peer, Conn: p.Conn,
	}
	k.append(&r, k.pieces(b[p.MethodSize:], b[:p.MethodSize]), nil)
}

// pieces returns the Data of a record with these pieces, which lasts until the next call.
func (k *framer) pieces(pieces ...[]byte) []byte {
	if k.data == nil {
		k.data = make([]byte, abi.MaxData+2*abi.PieceOverhead)
	}
	size := 0
	for _, piece := range pieces {
		size += abi.PutPiece(k.data[size:], piece)
	}
	return k.data[:size]
}

func (k *framer) append(r *abi.Record, data, body []byte) {
	k.whole = k.whole && len(k.frame.Records) <= maxFrame && len(data)+len(body) <= abi.MaxData
	if k.whole {
		cached := *r
		cached.Flags |= abi.AtMessages
		cached.Data, cached.Body, cached.Checks = data, body, 0
		k.frame.Add(&cached)
	}
}
