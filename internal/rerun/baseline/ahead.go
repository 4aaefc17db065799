package baseline

import (
	"maps"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/window"
)

// readAhead learns the rest of the files that were being read as the life's last segment ended. A rerun that
// ends just before a checkpoint may be a little ahead of the recording, and ask for bytes that were read after it.
func (st *lifeScan) readAhead(w *window.Window) error {
	reading, files := map[int32]*Opening{}, map[int32]abi.FileID{}
	for fd, o := range st.open {
		if files[fd] = o.File; o.Type == abi.File && !o.Written && o.descriptors == 1 && o.OpenedAt >= st.from && o.Opened != 0 {
			reading[fd] = o
		}
	}
	next := st.Segments[len(st.Segments)-1].Next
	if next == nil || len(reading) == 0 {
		return nil
	}
	c := w.Records(next)
	for len(reading) > 0 && c.Next() && c.Record.Time <= st.until {
		r := &c.Record
		switch o := reading[r.FD]; {
		case r.Kind != abi.Read && r.Kind != abi.Write && r.Kind != abi.Syscall && r.Kind != abi.Pending:
		case r.Op == kernel.SysClose:
			delete(reading, r.FD)
			delete(files, r.FD)
		case r.Op == kernel.SysDup || r.Op == kernel.SysDup2 || r.Op == kernel.SysDup3: // a descriptor may now be another file's
			return c.Err()
		case IsWrite(r.Op) || r.Op == kernel.SysFtruncate: // later reads would show a change that the rerun has not made
			maps.DeleteFunc(reading, func(_ int32, o *Opening) bool { return o.File == files[r.FD] })
		case r.Kind == abi.Pending || r.Result < 0:
		case IsOpen(r.Op):
			files[int32(r.Result)] = abi.FileID(r.Offset)
		case o != nil && r.Op == kernel.SysLseek:
			o.position = r.Result
		case o != nil && IsRead(r.Op):
			o.readUnknown(r)
		}
	}
	return c.Err()
}

// readUnknown is read for a file, where what has been learnt already stands.
func (o *Opening) readUnknown(r *abi.Record) {
	at := o.advance(r)
	o.fill(at, inputOf(r).Payload)
	if r.Result == 0 && o.KnownSize < 0 && (at == o.Size || o.Size == 0) { // a file of /proc has no size until it is read
		o.KnownSize = at
	}
}
