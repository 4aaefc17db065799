package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A write to a stream is recorded before it is made, and its record cannot be amended after a pause in the call.
// So the driver asks the kernel for no more than it expects it to take.

// bufferOvershoot bounds how far beyond a socket's free buffer one write goes, unless the peer reads meanwhile.
const bufferOvershoot = 64 << 10

// room is how many bytes a stream is all but sure to take. Half of its buffer is left for the kernel's overhead.
// It also returns how much of the buffer is in use.
func (s *socket) room() (room, used uintptr) {
	const allocated, capacity, queued = 2, 3, 5
	var memory [6]uint32
	size := uint32(len(kernel.BytesOf(&memory)))
	kernel.Call(kernel.SysGetsockopt, uintptr(s.fd), kernel.SolSocket, kernel.SoMemoryInfo, kernel.Addr(&memory), kernel.Addr(&size), 0)
	used = uintptr(max(memory[allocated], memory[queued]))
	return uintptr(max(0, int64(memory[capacity])-int64(used)) / 2), used
}

// A credit is what room last returned, less the most that the writes since then can have used.
type credit struct {
	room, used uintptr
	until      int64 // monotonic; the kernel may shrink a buffer when it is short of memory
}

// roomFor is room before a write of some size. It asks the kernel only if the credit may not cover that.
func (s *socket) roomFor(size uintptr, now int64) (room, used uintptr) {
	const lasts = 10_000 // µs
	c, cost := &s.credit, (size/leastSegment+1)*(leastSegment+segmentOverhead)/2
	// How tags are coded between machines depends on whether bytes are in flight, which only the kernel knows.
	if !s.isOwnStream() || s.family == kernel.FamilyUnix || s.tagged && !s.overLoopback() || now >= c.until || cost > c.room {
		c.room, c.used = s.room()
		c.until = now + lasts
	}
	room, used = c.room, c.used
	c.room, c.used = room-min(room, cost), used+size
	return room, used
}

// isFull reports whether a write to a stream that has no room must wait, and has no error to give.
// Polling also makes TCP wake the process when there is room.
func (s *socket) isFull() bool {
	if kernel.Poll(int64(s.fd), kernel.PollOut, 0) != 0 {
		return false
	}
	// No poll shows that a Unix stream is shut for writing. A write from a nil address does, and cannot send anything.
	const flags = kernel.MsgDontWait | kernel.MsgNoSignal
	return s.family != kernel.FamilyUnix || kernel.Call(kernel.SysSendto, uintptr(s.fd), 0, 1, flags, 0, 0) != -kernel.EPIPE
}

// expectedSize is how many bytes of a write to ask for. room and used are what socket.room gave.
func (d *logLayer) expectedSize(x *exchange, s *socket, room, used uintptr) uintptr {
	size := x.shape.Room
	switch {
	case s.packets, room == 0 && used == 0: // the kernel does not tell of its buffer
	case s.family == kernel.FamilyUnix:
		size = min(size, unixRoom(2*room+used, used))
	case x.call.IsDivisible(&x.shape):
		size = min(size, max(room, abi.PageSize))
		if !s.segmentsFit(size, room) { // a buffer with any room takes one more segment
			segment := s.segmentSize()
			size = min(size, max(2*room/(segment+segmentOverhead), 1)*segment)
		}
	}
	return size
}

// unixRoom is how many bytes a Unix stream takes. It is never too low, since callers there count on whole writes.
// Linux adds one part after another while any of the buffer is free.
func unixRoom(capacity, used uintptr) uintptr {
	const largestPart, reserved, leastOverhead = 36544, 64, 576 // bytes
	part := min(capacity/2-reserved, largestPart)
	return ((capacity-used)/(part+leastOverhead) + 1) * part
}
