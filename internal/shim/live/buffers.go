package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
	"reprise.dev/reprise/internal/shim/tag"
)

// staged is bytes on their way between the kernel and the process. It has a buffer only
// while there are some, so that a thousand quiet connections cost no more than one.
type staged struct {
	buffer     int32 // its number, or 0
	start, end int
}

const (
	bufferSize = tag.MaxFrame + abi.PageSize
	maxBuffers = 2*maxSockets + 1

	warmBuffers = 8   // spare ones that keep their memory
	trimEvery   = 1e6 // µs
)

// buffers lends buffers, the one that was used last first.
type buffers struct {
	made      int32
	spare     int32
	cold      int32 // so many of the spare ones have no memory
	trimmedAt int64
	list      [maxBuffers]int32
}

func theBuffers() *buffers { return &kernel.At[driver](port.State).buffers }

func bufferAt(n int32) *[bufferSize]byte {
	return kernel.At[[bufferSize]byte](buffersAt + uintptr(n)*bufferSize)
}

func (s *staged) waiting() bool { return s.start < s.end }

func (s *staged) bytes() []byte { return bufferAt(s.buffer)[s.start:s.end] }

// room moves the bytes to the front of a buffer, and returns the rest of it.
func (s *staged) room() []byte {
	if b := theBuffers(); s.buffer == 0 && b.spare > 0 {
		b.spare--
		s.buffer, b.cold = b.list[b.spare], min(b.cold, b.spare)
	} else if s.buffer == 0 {
		b.made++
		s.buffer = b.made
	}
	s.start, s.end = 0, copy(bufferAt(s.buffer)[:], s.bytes())
	return bufferAt(s.buffer)[s.end:]
}

// skip drops n bytes. They stay where they are until the next call of room, or of trim.
func (s *staged) skip(n int) {
	if s.start += n; s.start == s.end && s.buffer != 0 {
		b := theBuffers()
		b.list[b.spare] = s.buffer
		b.spare++
		*s = staged{}
	}
}

func (s *staged) clear() { s.skip(s.end - s.start) }

// trim gives back, now and then, the memory that a burst has left behind.
func (d *driver) trim() {
	const most = 32 // at a time, so that this is no stall
	b := &d.buffers
	if d.clock.mono-b.trimmedAt < trimEvery {
		return
	}
	n := 0
	for ; n < most && b.cold < b.spare-warmBuffers; n++ {
		kernel.Call3(kernel.SysMadvise, kernel.Addr(bufferAt(b.list[b.cold])), bufferSize, kernel.MadvDontNeed)
		b.cold++
	}
	if n == 0 && !d.workers.trim() {
		b.trimmedAt = d.clock.mono
	}
}
