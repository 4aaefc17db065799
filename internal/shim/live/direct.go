package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
	"reprise.dev/reprise/internal/shim/tag"
)

// On all cores, threads take turns in the driver, under the runtime's lock. So the driver has the asker make a
// slow call itself, with the lock released, and ask again with the result. A write is still recorded before it is
// made: its record is abi.Unsettled until then, and other events may follow it in the log meanwhile.

// directWrites are those that have been recorded, and are being made. When the table is full, the driver makes the write.
type directWrites [256]directWrite

type directWrite struct {
	asker  uintptr // 0 if this entry is free
	size   int64
	seq    uint64
	result uintptr // the address of the record's Result in the ring, or 0 if the record was lost

	// These are for a stream.
	socket int32
	conn   uint64
	tag    tag.Tag // its Size is 0 if none was sent
	sure   bool
}

func (all *directWrites) of(asker uintptr) *directWrite {
	for i := range all {
		if all[i].asker == asker {
			return &all[i]
		}
	}
	return nil
}

// leaveToAsker has a process on all cores make x on the asker's own thread, and reports whether it could.
func (x *exchange) leaveToAsker() bool {
	if !x.call.Direct || x.seat != 0 {
		return false
	}
	x.record.Kind, x.record.Result = abi.Pending, port.OwnThread
	return true
}

// recordDirectWrite records a write of as many bytes as the Result of x, which the caller must then leave to the asker.
// It returns nil, and does nothing, if the asker cannot make that write.
func (d *driver) recordDirectWrite(x *exchange) *directWrite {
	c, r := x.call, &x.record
	if !c.Direct || x.seat != 0 || c.Op != kernel.SysWrite && uintptr(r.Result) != x.shape.Size() {
		return nil
	}
	w := d.directWrites.of(0)
	if w == nil {
		return nil
	}
	if c.Op == kernel.SysWrite {
		c.Args[2] = uintptr(r.Result)
	}
	d.log.unsettled = true
	d.record(x)
	d.log.unsettled = false
	*w = directWrite{asker: c.Asker, size: r.Result, seq: r.Seq}
	if !d.log.lost {
		w.result = d.log.lastResult()
	}
	return w
}

// collectDirect answers the second asking of a call that the asker has made.
func (d *driver) collectDirect(x *exchange) {
	result := x.call.Result
	x.record.Result = result
	d.noteDescriptor(x)
	d.noteBrokenPipe(x, result)
	if w := d.directWrites.of(x.call.Asker); w != nil {
		d.skip(x)
		d.settleDirect(w, result)
		w.asker = 0
	}
}

// settleDirect puts the result of a write in its record. If the agent has taken a record that is wrong, a hole begins.
func (d *driver) settleDirect(w *directWrite, result int64) {
	if w.result == 0 {
		return
	}
	// The agent may free the part of the ring that it has taken.
	if kernel.Load(&ring().TakenThrough) < w.seq {
		kernel.Swap(kernel.At[uint64](w.result), uint64(w.size|abi.Unsettled), uint64(result))
	}
	if result != w.size && kernel.Load(&ring().TakenThrough) >= w.seq {
		d.loseStoppedWrite()
	}
}
