package port

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A Shape is the memory that one call reads and writes. Its payload is the part whose length
// is the call's result, such as the bytes of a read. Its buffers are everything else.
type Shape struct {
	Traits Traits
	Room   uintptr // the payload's size in bytes, at most MaxPayload

	unit             uintptr // bytes of payload for each one of the result
	payloadArg       int
	sizeArg          int
	vector, count    uintptr // the payload is count Iovecs here, or else
	single, capacity uintptr // this one buffer

	n       int
	buffers [4]Buffer
}

// Traits are what is known of a call.
type Traits uint16

// The traits.
const (
	Modelled  Traits = 1 << iota // its Shape is complete, so it can be replayed
	OnFD                         // its first argument is a descriptor
	Takes                        // it brings a payload in
	Gives                        // it sends a payload out
	Waits                        // it may take long
	WaitsOnFD                    // it may take long if its descriptor blocks
	Identity                     // it changes who the calling thread is
	vectored
	message
)

// A Buffer is memory that a call reads, writes, or both.
type Buffer struct {
	Addr, Size uintptr
	In, Out    bool
	place      int // where the kernel finds it: an argument, or one of these
}

const (
	inName = 6 + iota
	inControl
	isNameLen
	isControlLenAndFlags
)

// Limits on a call. A longer payload is cut short; larger buffers are not modelled.
const (
	MaxPayload = 1 << 20
	maxBuffer  = 12 << 10
)

// Bytes is the buffer's memory.
func (b *Buffer) Bytes() []byte { return kernel.Bytes(b.Addr, b.Size) }

// Buffers lists the call's buffers, in the order of a record's pieces.
func (s *Shape) Buffers() []Buffer { return s.buffers[:s.n] }

// Describe fills the zero Shape s with that of c.
func (s *Shape) Describe(c *Call) {
	m := modelOf(c)
	s.Traits = m.traits
	if s.Traits&message != 0 {
		s.describeMessage(kernel.At[kernel.Msghdr](c.Args[1]))
	}
	for _, p := range m.params {
		addr, size := c.Args[p.arg], uintptr(p.size)
		switch p.form {
		case absent:
			continue
		case payload:
			s.payloadArg, s.sizeArg, s.unit = int(p.arg), int(p.by), size
			if s.Traits&vectored != 0 {
				s.vector, s.count = addr, c.Args[p.by]
			} else {
				s.single, s.capacity = addr, c.Args[p.by]*size
			}
			continue
		case text:
			size = uintptr(len(kernel.CString(addr))) + 1
		case counted:
			size *= c.Args[p.by]
		case bounded:
			if size = 0; c.Args[p.by] != 0 {
				size = uintptr(*kernel.At[uint32](c.Args[p.by]))
			}
		}
		s.add(Buffer{addr, size, p.in, p.out, int(p.arg)})
	}
	for i := uintptr(0); i < s.parts() && s.Room < MaxPayload; i++ {
		s.Room = min(s.Room+uintptr(len(s.part(i))), MaxPayload)
	}
}

func (s *Shape) describeMessage(m *kernel.Msghdr) {
	s.vector, s.count, s.unit = m.Iov, m.IovLen, 1
	takes := s.Traits&Takes != 0
	s.add(Buffer{m.Name, uintptr(m.NameLen), !takes, takes, inName})
	s.add(Buffer{m.Control, m.ControlLen, !takes, takes, inControl})
	if takes {
		s.add(Buffer{kernel.Addr(&m.NameLen), 4, false, true, isNameLen})
		s.add(Buffer{kernel.Addr(&m.ControlLen), 12, false, true, isControlLenAndFlags})
	}
}

func (s *Shape) add(b Buffer) {
	if b.Addr == 0 {
		b.Size = 0
	}
	if b.Size > maxBuffer {
		s.Traits &^= Modelled
		b.Size = 0
	}
	s.buffers[s.n] = b
	s.n++
}

func (s *Shape) parts() uintptr {
	if s.vector != 0 {
		return s.count
	}
	return min(s.single, 1)
}

func (s *Shape) part(i uintptr) []byte {
	v := kernel.Iovec{Base: s.single, Len: s.capacity}
	if s.vector != 0 {
		v = *kernel.At[kernel.Iovec](s.vector + 16*i)
	}
	if v.Base == 0 {
		return nil
	}
	return kernel.Bytes(v.Base, min(v.Len, MaxPayload))
}

// Gather copies as much as fits of the payload that the call gives into b, and returns it.
func (s *Shape) Gather(b []byte) []byte {
	n := 0
	for i := uintptr(0); i < s.parts() && n < len(b); i++ {
		n += copy(b[n:], s.part(i))
	}
	return b[:n]
}

// Split parts a record's Data into the payload and the remaining pieces that it brings in.
func (s *Shape) Split(r *abi.Record) (payload, pieces []byte, ok bool) {
	switch {
	case r.Kind == abi.Poll:
		return r.Data, nil, true
	case r.Op == abi.OpSend || r.Op == abi.OpDeliver || r.Kind == abi.Fault:
		return nil, nil, true
	case s.Traits&Takes != 0:
		return abi.NextPiece(r.Data)
	}
	return nil, r.Data, true
}
