package port

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A Stage is a system call copied out of Go's memory, so that the kernel never touches that
// memory, and so that a worker can make the call while Go runs on and its stacks move.
type Stage struct {
	Nr   uintptr
	Args [6]uintptr
	Msg  kernel.Msghdr

	source struct { // see AskSource
		size, nameLen uint32
		asked, inMsg  bool
		name          [28]byte // of IPv6
	}

	iov     kernel.Iovec
	at      [4]uintptr // where each buffer is staged
	buffers [4 * maxBuffer]byte
	shift   uintptr // where in Payload the payload begins, so that it may end in the page after
	Payload [MaxPayload]byte
	_       [abi.PageSize]byte
}

// Load copies a call onto the stage, all but its payload.
func (st *Stage) Load(c *Call, s *Shape) {
	st.Nr, st.Args, st.shift = uintptr(c.Op), c.Args, 0
	st.source.asked = false
	if c.Flushes {
		// FIEMAP's flag for this reaches an overlay's upper file, and takes no error from the file's next fsync.
		const fiemap, writeBackFirst = 0xc020660b, 1
		*kernel.At[[4]uint64](kernel.Addr(&st.buffers)) = [4]uint64{0, 1, writeBackFirst} // one byte, and room for no extent
		st.Nr, st.Args[1], st.Args[2] = kernel.SysIoctl, fiemap, kernel.Addr(&st.buffers)
	}
	if s.Traits&message != 0 {
		st.Msg = *kernel.At[kernel.Msghdr](c.Args[1])
		st.Msg.Iov, st.Msg.IovLen = kernel.Addr(&st.iov), 1
		st.Args[1] = kernel.Addr(&st.Msg)
	}
	free := kernel.Addr(&st.buffers)
	for i, b := range s.Buffers() {
		at := uintptr(0)
		if b.Addr != 0 {
			at, free = free, free+(b.Size+7)&^7
		}
		switch b.place {
		case inName:
			st.Msg.Name = at
		case inControl:
			st.Msg.Control = at
		case isNameLen:
			at = kernel.Addr(&st.Msg.NameLen)
		case isControlLenAndFlags:
			at = kernel.Addr(&st.Msg.ControlLen)
		default:
			st.Args[b.place] = at
		}
		// Outputs are copied too: the kernel may fill only a part, and the rest must stay.
		st.at[i] = at
		copy(kernel.Bytes(at, b.Size), b.Bytes())
	}
}

// LoadPayload stages the call's own payload, or room for it.
func (st *Stage) LoadPayload(s *Shape) {
	if s.Direct {
		st.shift = s.alignedLike(kernel.Addr(&st.Payload)) - kernel.Addr(&st.Payload)
	}
	if s.Traits&Gives != 0 {
		s.Gather(st.payload(s.Room))
	}
	if s.Traits&(Takes|Gives) != 0 {
		st.SetPayload(s, st.payload(s.Room))
	}
}

func (st *Stage) payload(size uintptr) []byte {
	return kernel.Bytes(kernel.Addr(&st.Payload)+st.shift, size)
}

// LoadLong stages the whole of a Long payload, and returns where a read's bytes will be.
// Those go to room, which must be a page larger than the payload. A write's are not copied, since
// that could take far longer than a slice: the kernel reads them in place, so they must not move.
func (st *Stage) LoadLong(s *Shape, room uintptr) (taken uintptr) {
	switch {
	case s.Traits&Takes != 0:
		taken = s.alignedLike(room)
		st.SetPayload(s, kernel.Bytes(taken, s.Size()))
	case s.Traits&vectored != 0:
		copy(st.Payload[:], kernel.Bytes(s.vector, 16*s.count))
		st.Args[s.payloadArg] = kernel.Addr(&st.Payload)
	}
	return taken
}

// Within reports whether any part of the payload begins between two addresses.
func (s *Shape) Within(start, end uintptr) bool {
	for i := range s.parts() {
		if base := s.whole(i).Base; start <= base && base < end {
			return true
		}
	}
	return false
}

// SetPayload points the staged call at b in place of its own payload.
func (st *Stage) SetPayload(s *Shape, b []byte) {
	st.iov = kernel.Iovec{Base: kernel.Base(b), Len: uintptr(len(b))}
	switch {
	case s.Traits&message != 0:
	case s.Traits&vectored != 0:
		st.Args[s.payloadArg], st.Args[s.sizeArg] = kernel.Addr(&st.iov), 1
	default:
		st.Args[s.payloadArg], st.Args[s.sizeArg] = st.iov.Base, st.iov.Len/s.unit
	}
}

// AskSource has a staged read of an internet socket bring its sender's address, if it does not already. Its payload must be staged.
func (st *Stage) AskSource() {
	s, a := &st.source, &st.Args
	s.size, s.inMsg = uint32(len(s.name)), st.Nr == kernel.SysRecvmsg
	clear(s.name[:])
	switch {
	case (st.Nr == kernel.SysRead || st.Nr == kernel.SysReadv) && st.iov.Len > 0: // unlike these, a recvfrom with no room takes a datagram
		st.Nr, *a = kernel.SysRecvfrom, [6]uintptr{a[0], st.iov.Base, st.iov.Len, 0, kernel.Addr(&s.name), kernel.Addr(&s.size)}
	case st.Nr == kernel.SysRecvfrom && a[4] == 0:
		a[4], a[5] = kernel.Addr(&s.name), kernel.Addr(&s.size)
	case s.inMsg && st.Msg.Name == 0:
		s.nameLen, st.Msg.Name, st.Msg.NameLen = st.Msg.NameLen, kernel.Addr(&s.name), s.size
	default:
		return
	}
	s.asked = true
}

// TakeSource returns that address, or nothing, and leaves the call's outputs as they would have been. It comes before Pieces.
func (st *Stage) TakeSource() []byte {
	s := &st.source
	if !s.asked {
		return nil
	}
	if s.asked = false; s.inMsg {
		st.Msg.Name, st.Msg.NameLen = 0, s.nameLen
	}
	return s.name[:]
}

// Run makes the staged call.
func (st *Stage) Run() int64 {
	a := &st.Args
	return kernel.Pass(st.Nr, a[0], a[1], a[2], a[3], a[4], a[5])
}

// Receive does what Run would for a staged read, if the kernel had this datagram next.
func (st *Stage) Receive(s *Shape, payload, source, control []byte) int64 {
	taken := copy(st.payload(s.Room), payload)
	var name, nameLen, flags uintptr
	switch st.Nr {
	case kernel.SysRecvfrom:
		flags, name, nameLen = st.Args[3], st.Args[4], st.Args[5]
	case kernel.SysRecvmsg:
		flags, name, nameLen = st.Args[2], st.Msg.Name, kernel.Addr(&st.Msg.NameLen)
		const closeOnExec = 0x40000000 // MSG_CMSG_CLOEXEC, which Linux gives back
		st.Msg.Flags = uint32(flags & closeOnExec)
		if taken < len(payload) {
			st.Msg.Flags |= kernel.MsgTruncated
		}
		st.receiveControl(control)
	}
	if name != 0 && nameLen != 0 {
		room := kernel.At[uint32](nameLen)
		copy(kernel.Bytes(name, uintptr(*room)), source)
		*room = uint32(len(source))
	}
	if flags&kernel.MsgTruncated != 0 {
		return int64(len(payload))
	}
	return int64(taken)
}

// receiveControl copies control messages as Linux does: the last may be cut short, if there is room for its header.
func (st *Stage) receiveControl(control []byte) {
	const header = 16
	m := &st.Msg
	room := m.ControlLen
	if m.ControlLen = 0; m.Control == 0 {
		room = 0
	}
	for len(control) >= header {
		size, left := *kernel.At[uintptr](kernel.Base(control)), room-m.ControlLen
		if left < size {
			m.Flags |= kernel.MsgControlTruncated
		}
		if left < header {
			return
		}
		to, padded := m.Control+m.ControlLen, (size+7)&^7
		copy(kernel.Bytes(to, min(size, left)), control)
		*kernel.At[uintptr](to) = min(size, left)
		m.ControlLen += min(padded, left)
		control = control[min(padded, uintptr(len(control))):]
	}
}

// Taken is the payload that the staged call brought in, given its result.
func (st *Stage) Taken(s *Shape, result int64) []byte {
	if s.Traits&Takes == 0 || result <= 0 {
		return nil
	}
	return st.payload(min(uintptr(result)*s.unit, s.Room))
}

// Pieces writes the staged call's other outputs to b, and returns them.
func (st *Stage) Pieces(s *Shape, b []byte) []byte {
	n := 0
	for i, buffer := range s.Buffers() {
		if buffer.Out {
			n += abi.PutPiece(b[n:], kernel.Bytes(st.at[i], buffer.Size))
		}
	}
	return b[:n]
}
