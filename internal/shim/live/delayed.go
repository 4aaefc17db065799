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

// A delayed datagram is followed by its control messages, its sender's address and its payload.
type delayed struct {
	next  uintptr // of its socket's, in the order in which they are due
	block uintptr
	due   int64  // in the fleet's time
	since uint64 // the event that delayed it

	size                    uint32
	controlSize, sourceSize uint16

	// These are for the record of its read.
	kind               abi.Kind
	flags              abi.Flags
	peer, sent, offset uint64
}

func (h *delayed) parts() (control, source, payload []byte) {
	all := kernel.Bytes(kernel.Addr(h)+unsafe.Sizeof(*h), uintptr(h.controlSize)+uintptr(h.sourceSize)+uintptr(h.size))
	return all[:h.controlSize], all[h.controlSize:][:h.sourceSize], all[h.controlSize+h.sourceSize:]
}

// A delayedBlock heads a mapping that datagrams are put in one after another, and that ends with the last of them.
// It is small, since one long delay keeps the whole of it.
type delayedBlock struct{ size, used, count uintptr }

// delayedBlocks are those of all sockets.
type delayedBlocks struct {
	latest, mapped uintptr
}

// reserve makes sure that the latest block has so many bytes free, and reports whether it could.
func (t *delayedBlocks) reserve(size uintptr) bool {
	if b := kernel.At[delayedBlock](t.latest); b != nil && b.used+size <= b.size {
		return true
	}
	size = (unsafe.Sizeof(delayedBlock{}) + size + abi.PageSize - 1) &^ (abi.PageSize - 1)
	if t.mapped+size > mostDelayed {
		return false
	}
	at := kernel.Call(kernel.SysMmap, 0, size, kernel.ProtRead|kernel.ProtWrite, kernel.MapPrivate|kernel.MapAnonymous, ^uintptr(0), 0)
	if at < 0 {
		return false
	}
	t.latest, t.mapped = uintptr(at), t.mapped+size
	*kernel.At[delayedBlock](t.latest) = delayedBlock{size: size, used: unsafe.Sizeof(delayedBlock{})}
	return true
}

// add copies a datagram to the room that has been reserved.
func (t *delayedBlocks) add(control, source, payload []byte) *delayed {
	b := kernel.At[delayedBlock](t.latest)
	h := kernel.At[delayed](t.latest + b.used)
	h.block, h.controlSize, h.sourceSize, h.size = t.latest, uint16(len(control)), uint16(len(source)), uint32(len(payload))
	toControl, toSource, toPayload := h.parts()
	size := copy(toControl, control) + copy(toSource, source) + copy(toPayload, payload)
	b.used, b.count = (b.used+unsafe.Sizeof(*h)+uintptr(size)+7)&^7, b.count+1
	return h
}

func (t *delayedBlocks) freeIfEmpty(block uintptr) {
	b := kernel.At[delayedBlock](block)
	if b.count > 0 {
		return
	}
	if t.mapped -= b.size; t.latest == block {
		t.latest = 0
	}
	kernel.Call3(kernel.SysMunmap, block, b.size, 0)
}

// setAside takes the next datagram from the kernel, to be read at a time, and reports whether it could.
func (d *netLayer) setAside(s *socket, due int64) bool {
	if s.kind != datagram || !s.watched() || s.polled || s.copied || s.modeSet {
		return false
	}
	p, t := d.peekDatagram(s), &theFlows().delayed
	var m kernel.Msghdr
	var source address
	var control [512]byte
	size := kernel.Call3(kernel.SysRecvmsg, uintptr(s.fd), kernel.Addr(&m), kernel.MsgPeek|kernel.MsgTruncated|kernel.MsgDontWait)
	mayBringFiles := s.family == kernel.FamilyUnix && m.Flags&kernel.MsgControlTruncated != 0
	if size < 0 || size > port.MaxPayload || mayBringFiles || !t.reserve(unsafe.Sizeof(delayed{})+uintptr(len(control)+len(source.bytes))+uintptr(size)) {
		return false
	}
	payload := kernel.Iovec{Base: kernel.Addr(&d.stage.Payload), Len: uintptr(size)} // the answer in hand has none
	m = kernel.Msghdr{
		Name: kernel.Addr(&source.bytes), NameLen: uint32(len(source.bytes)), Iov: kernel.Addr(&payload), IovLen: 1,
		Control: kernel.Addr(&control), ControlLen: uintptr(len(control)),
	}
	if size = kernel.Call3(kernel.SysRecvmsg, uintptr(s.fd), kernel.Addr(&m), kernel.MsgDontWait); size < 0 {
		t.freeIfEmpty(t.latest)
		return false
	}
	h := t.add(control[:m.ControlLen], source.bytes[:m.NameLen], d.stage.Payload[:size])
	h.due, h.since = due, d.log.seq
	d.nameDelayed(s, h, &p)
	s.insertDelayed(h)
	return true
}

func (s *socket) insertDelayed(h *delayed) {
	link := &s.delayed
	if last := kernel.At[delayed](s.lastDelayed); s.delayed != 0 && last.due <= h.due { // as nearly all are
		link = &last.next
	}
	for *link != 0 && kernel.At[delayed](*link).due <= h.due {
		link = &kernel.At[delayed](*link).next
	}
	if h.next, *link = *link, kernel.Addr(h); h.next == 0 {
		s.lastDelayed = kernel.Addr(h)
	}
}

// nameDelayed finds the datagram's write now, since the read of a later one from its sender would drop its tag.
func (d *netLayer) nameDelayed(s *socket, h *delayed, p *peeked) {
	var read port.Call
	var x exchange
	_, _, payload := h.parts()
	read.Op, x.shape.Room, x.payload = kernel.SysRead, uintptr(h.size), spanOf(payload)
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
	control, from, payload := h.parts()
	d.took(x, &d.stage, d.stage.Receive(&x.shape, payload, from, control))
	r.Kind, r.Flags, r.Peer, r.Sent, r.Offset = h.kind, r.Flags|h.flags, h.peer, h.sent, h.offset
	if r.Result == 0 && r.Flags&abi.Tagged == 0 {
		r.Kind, r.Flags = abi.Syscall, r.Flags&^h.flags
	}
	source := addressAt(kernel.Base(from), uintptr(len(from)))
	s.nameUnaskedSource(x, &source)
	if flagsOf(x)&kernel.MsgPeek == 0 {
		s.dropFirstDelayed()
	}
	return true
}

func (s *socket) dropFirstDelayed() {
	h := kernel.At[delayed](s.delayed)
	s.delayed = h.next
	kernel.At[delayedBlock](h.block).count--
	theFlows().delayed.freeIfEmpty(h.block)
}
