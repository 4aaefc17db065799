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

	iov     kernel.Iovec
	at      [4]uintptr // where each buffer is staged
	buffers [4 * maxBuffer]byte
	Payload [MaxPayload]byte
}

// Load copies a call onto the stage, all but its payload.
func (st *Stage) Load(c *Call, s *Shape) {
	st.Nr, st.Args = uintptr(c.Op), c.Args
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
	if s.Traits&Gives != 0 {
		s.Gather(st.Payload[:s.Room])
	}
	if s.Traits&(Takes|Gives) != 0 {
		st.SetPayload(s, st.Payload[:s.Room])
	}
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

// Run makes the staged call.
func (st *Stage) Run() int64 {
	a := &st.Args
	return kernel.Call(st.Nr, a[0], a[1], a[2], a[3], a[4], a[5])
}

// Taken is the payload that the staged call brought in, given its result.
func (st *Stage) Taken(s *Shape, result int64) []byte {
	if s.Traits&Takes == 0 || result <= 0 {
		return nil
	}
	return st.Payload[:min(uintptr(result)*s.unit, s.Room)]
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
