package live

import (
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// A datagram that a fault delays must not hold up those behind it. So the driver takes it from the kernel, with its sender's
// address and its control messages, and answers a later read with it.
//
// Only the driver then knows of it, so the driver must be able to wake the socket's only reader. Otherwise, or if the process
// holds too many, the datagram stays at the head of the kernel's queue.

// mostDelayed bounds the memory of a process's delayed datagrams, in bytes.
const mostDelayed = 4 << 20

// A delayed datagram heads a mapping of its own, and its payload follows it. A socket's are linked in the order in which they are due.
type delayed struct {
	next    uintptr
	mapped  uintptr // the size of the mapping
	due     int64   // in the fleet's time
	since   uint64  // the event that delayed it
	size    uintptr
	source  address
	control [512]byte
	used    uintptr // of control

	// These are for the record of its read.
	kind               abi.Kind
	flags              abi.Flags
	peer, sent, offset uint64
}

func (h *delayed) payload() []byte { return kernel.Bytes(kernel.Addr(h)+unsafe.Sizeof(*h), h.size) }

// setAside takes the next datagram from the kernel, to be read at a time, and reports whether it could.
func (d *netLayer) setAside(s *socket, due int64) bool {
	if s.kind != datagram || !s.watched() || s.polled || s.copied || s.modeSet {
		return false
	}
	p := d.peekDatagram(s)
	var m kernel.Msghdr
	size := kernel.Call3(kernel.SysRecvmsg, uintptr(s.fd), kernel.Addr(&m), kernel.MsgPeek|kernel.MsgTruncated|kernel.MsgDontWait)
	mayBringFiles := s.family == kernel.FamilyUnix && m.Flags&kernel.MsgControlTruncated != 0
	mapped := (unsafe.Sizeof(delayed{}) + uintptr(size) + abi.PageSize - 1) &^ (abi.PageSize - 1)
	if size < 0 || mayBringFiles || theFlows().delayed+mapped > mostDelayed {
		return false
	}
	at := kernel.Call(kernel.SysMmap, 0, mapped, kernel.ProtRead|kernel.ProtWrite, kernel.MapPrivate|kernel.MapAnonymous, ^uintptr(0), 0)
	if at < 0 {
		return false
	}
	h := kernel.At[delayed](uintptr(at))
	h.mapped, h.due, h.since, h.size = mapped, due, d.log.seq, uintptr(size)
	theFlows().delayed += mapped
	if !h.receive(s) {
		h.free()
		return false
	}
	d.nameDelayed(s, h, &p)
	link := &s.delayed
	for *link != 0 && kernel.At[delayed](*link).due <= due {
		link = &kernel.At[delayed](*link).next
	}
	h.next, *link = *link, uintptr(at)
	return true
}

func (h *delayed) receive(s *socket) bool {
	vector := kernel.Iovec{Base: kernel.Base(h.payload()), Len: h.size}
	m := kernel.Msghdr{
		Name: kernel.Addr(&h.source.bytes), NameLen: uint32(len(h.source.bytes)), Iov: kernel.Addr(&vector), IovLen: 1,
		Control: kernel.Addr(&h.control), ControlLen: uintptr(len(h.control)),
	}
	size := kernel.Call3(kernel.SysRecvmsg, uintptr(s.fd), kernel.Addr(&m), kernel.MsgDontWait)
	h.size, h.source.size, h.used = uintptr(max(size, 0)), m.NameLen, m.ControlLen
	return size >= 0
}

// nameDelayed finds the datagram's write now, since the read of a later one from its sender would drop its tag.
func (d *netLayer) nameDelayed(s *socket, h *delayed, p *peeked) {
	var read port.Call
	var x exchange
	read.Op, x.shape.Room, x.payload = kernel.SysRead, h.size, spanOf(h.payload())
	x.call = kernel.At[port.Call](kernel.Addr(&read)) // this stack never moves
	r := &x.record
	r.Kind, r.Result = abi.Syscall, int64(h.size)
	d.nameDatagram(&x, s, p, false)
	if h.kind, h.flags, h.peer, h.sent, h.offset = r.Kind, r.Flags, r.Peer, r.Sent, r.Offset; r.Kind == abi.Read {
		h.flags |= abi.Kept // its epoch may be over when it is read
	}
}

// readDelayed answers a read with a delayed datagram, if one is due. Otherwise it arranges a Wakeup for the first.
func (d *netLayer) readDelayed(x *exchange, s *socket) bool {
	if s.delayed == 0 {
		return false
	}
	h, r := kernel.At[delayed](s.delayed), &x.record
	if h.due > d.clock.fleet() && h.since >= d.faults.cleared {
		d.holdUntil(s, h.due)
		return false
	}
	if flagsOf(x)&kernel.MsgErrorQueue != 0 || x.shape.Room == 0 && (x.call.Op == kernel.SysRead || x.call.Op == kernel.SysReadv) {
		return false
	}
	d.loadPayload(x, &d.stage)
	d.took(x, &d.stage, d.stage.Receive(&x.shape, h.payload(), h.source.bytes[:h.source.size], h.control[:h.used]))
	r.Kind, r.Flags, r.Peer, r.Sent, r.Offset = h.kind, r.Flags|h.flags, h.peer, h.sent, h.offset
	if r.Result == 0 && r.Flags&abi.Tagged == 0 {
		r.Kind, r.Flags = abi.Syscall, r.Flags&^h.flags
	}
	s.nameUnaskedSource(x, &h.source)
	if flagsOf(x)&kernel.MsgPeek == 0 {
		s.dropFirstDelayed()
	}
	return true
}

func (s *socket) dropFirstDelayed() {
	h := kernel.At[delayed](s.delayed)
	s.delayed = h.next
	h.free()
}

func (h *delayed) free() {
	theFlows().delayed -= h.mapped
	kernel.Call3(kernel.SysMunmap, kernel.Addr(h), h.mapped, 0)
}
