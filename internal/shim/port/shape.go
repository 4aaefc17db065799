package port

import (
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A Shape is the memory that one call reads and writes. Its payload is the part whose length
// is the call's result, such as the bytes of a read. Its buffers are everything else.
type Shape struct {
	Traits Traits
	Room   uintptr // the payload's size in bytes, at most MaxPayload
	Long   bool    // it is a plain read or write, and more of its payload lies beyond Room
	Direct bool    // set by the driver: the payload's alignment may matter, as it does with O_DIRECT
	Wild   bool    // an argument points at memory that the call cannot use; it is then not Modelled

	Unusable Buffer // if Wild, the first such memory

	skip             uintptr // bytes of the first part that earlier questions covered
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
	OnPath                       // it takes a path
	vectored
	message
	plain // it is a read or a write, and the payload is all that it moves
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

// Limits on one question. A longer payload is cut short, unless it is Long; larger buffers are not modelled.
const (
	MaxPayload = 1 << 20
	maxBuffer  = 12 << 10
	maxParts   = 1024 // IOV_MAX
)

// Bytes is the buffer's memory.
func (b *Buffer) Bytes() []byte { return kernel.Bytes(b.Addr, b.Size) }

// Buffers lists the call's buffers, in the order of a record's pieces.
func (s *Shape) Buffers() []Buffer { return s.buffers[:s.n] }

// Describe fills the zero Shape s with that of c, in a process whose memory is given.
func (s *Shape) Describe(c *Call, memory *abi.Memory) {
	p := probe{memory: memory}
	if m := modelOf(c, &p); m.params[0].form == absent && m.traits&(Takes|Gives|message) == 0 { // as with clocks and RPC messages
		s.Traits = m.traits
	} else {
		s.describe(c, &m, &p)
	}
	if p.failed {
		*s = Shape{Traits: s.Traits &^ Modelled, Wild: true, Unusable: p.first}
	}
}

func (s *Shape) describe(c *Call, m *model, memory *probe) {
	s.Traits = m.traits
	if s.Traits&message != 0 && memory.usable(c.Args[1], unsafe.Sizeof(kernel.Msghdr{}), false) {
		s.describeMessage(kernel.At[kernel.Msghdr](c.Args[1]))
	}
	for i := range m.params {
		p := &m.params[i]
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
			s.Traits |= OnPath
			size = memory.textSize(addr)
		case counted:
			size *= c.Args[p.by]
		case bounded:
			if size = 0; c.Args[p.by] != 0 && memory.usable(c.Args[p.by], 4, true) {
				size = uintptr(*kernel.At[uint32](c.Args[p.by]))
			}
		}
		s.add(Buffer{addr, size, p.in, p.out, int(p.arg)})
	}
	for _, b := range s.Buffers() {
		memory.usable(b.Addr, b.Size, b.Out)
	}
	if s.Traits&(Takes|Gives) != 0 {
		s.describePayload(c.Done, memory)
	}
}

// describePayload measures the payload, less the bytes that earlier questions covered.
func (s *Shape) describePayload(done uintptr, memory *probe) {
	if s.count > maxParts || !memory.usable(s.vector, 16*s.count, false) {
		memory.failed = true
		return
	}
	for s.count > 0 && done > 0 && done >= s.whole(0).Len {
		done -= s.whole(0).Len
		s.vector, s.count = s.vector+16, s.count-1
	}
	s.skip = done
	for i := uintptr(0); i < s.parts() && !s.Long; i++ {
		v := s.whole(i)
		size := min(v.Len, MaxPayload-s.Room)
		s.Room, s.Long = s.Room+size, size < v.Len
		memory.usable(v.Base, size, s.Traits&Takes != 0)
	}
	s.Long = s.Long && s.Traits&plain != 0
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

func (s *Shape) hasControl() bool {
	for _, b := range s.Buffers() {
		if b.place == inControl {
			return b.Size != 0
		}
	}
	return false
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
	if s.Traits&(vectored|message) != 0 {
		return s.count
	}
	return min(s.capacity, 1)
}

// whole is one part of the payload, however long.
func (s *Shape) whole(i uintptr) kernel.Iovec {
	v := kernel.Iovec{Base: s.single, Len: s.capacity}
	if s.vector != 0 {
		v = *kernel.At[kernel.Iovec](s.vector + 16*i)
	}
	if i == 0 {
		v.Base, v.Len = v.Base+s.skip, v.Len-s.skip
	}
	return v
}

func (s *Shape) part(i uintptr) []byte {
	v := s.whole(i)
	return kernel.Bytes(v.Base, min(v.Len, MaxPayload))
}

// Size is that of the whole payload, up to the most that Linux moves in one call.
func (s *Shape) Size() (size uintptr) {
	const most = 1<<31 - abi.PageSize
	for i := range s.parts() {
		size = min(size+min(s.whole(i).Len, most), most)
	}
	return size
}

// alignedLike is the first address from free on that is as far into its page as the payload is.
// Direct I/O then accepts or refuses a copy of the payload as it would the payload. Several parts
// are joined in the copy, so it is no better aligned than the worst of their addresses and of the joins.
func (s *Shape) alignedLike(free uintptr) uintptr {
	var bits, joined uintptr
	for i := range s.parts() {
		if v := s.whole(i); v.Len != 0 {
			bits, joined = bits|v.Base|joined, joined+v.Len
		}
	}
	return free + (bits-free)%abi.PageSize
}

// Joined is Gather, but returns the payload itself if that is in one part.
func (s *Shape) Joined(room []byte) []byte {
	if s.parts() == 1 {
		return s.part(0)[:len(room)]
	}
	return s.Gather(room)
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
