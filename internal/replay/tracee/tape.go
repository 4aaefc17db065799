package tracee

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// buffers are lent to a process only while bytes are on their way, so that thousands of processes need
// only a few, and those stay in the cache.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// A buffer is bytes on their way to or from a process.
type buffer struct {
	b    []byte
	lent *[]byte
}

// room returns space for at least n more bytes.
func (b *buffer) room(n int) []byte {
	if b.lent == nil {
		b.lent = buffers.Get().(*[]byte)
		b.b = (*b.lent)[:0]
	}
	if cap(b.b)-len(b.b) < n {
		b.b = slices.Grow(b.b, n)
		*b.lent = b.b
	}
	return b.b[len(b.b):cap(b.b)]
}

// add takes in n bytes that were put in the room.
func (b *buffer) add(n int) { b.b = b.b[:len(b.b)+n] }

// drop removes the first n bytes.
func (b *buffer) drop(n int) {
	if b.b = b.b[n:]; len(b.b) == 0 && b.lent != nil {
		buffers.Put(b.lent)
		*b = buffer{}
	}
}

// Write takes raw bytes for the tape.
func (b *buffer) Write(p []byte) (int, error) {
	b.add(copy(b.room(len(p)), p))
	return len(p), nil
}

// Queue adds a record to the tape, for Exchange to send. It copies Data.
func (p *Process) Queue(r *abi.Record) { p.out.add(r.Put(p.out.room(abi.MaxOverhead + len(r.Data)))) }

// Queued is how many bytes of the tape have not been sent.
func (p *Process) Queued() int { return len(p.out.b) }

// flush sends as much of the tape as the process has room for, without waiting.
func (p *Process) flush() {
	if p.Queued() == 0 {
		return
	}
	switch n, errno := transfer(unix.SYS_SENDTO, p.tape, p.out.b, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL); errno {
	case 0:
		p.out.drop(n)
		p.moved = true
	case unix.EAGAIN:
	default: // it has died, which receive reports after its last words
		p.out.drop(p.Queued())
	}
}

// receive passes on the records that the process has sent, and reports whether any bytes came.
func (p *Process) receive(flags uintptr, each func(*abi.Record) error) (heard bool, err error) {
	n, errno := transfer(unix.SYS_RECVFROM, p.tape, p.in.room(32<<10), flags)
	if errno == unix.EAGAIN || errno == unix.EINTR {
		return false, nil
	}
	if errno != 0 || n == 0 {
		return false, p.died()
	}
	p.moved = true
	for p.in.add(n); err == nil; p.in.drop(n) {
		if p.last, n = abi.Parse(p.in.b); n < 0 {
			return true, &Failure{"the process sent something that is not a record"}
		} else if n == 0 {
			break
		}
		err = each(&p.last)
	}
	return true, err
}

// transfer does not tell the Go scheduler, even when it waits: the caller is lending its core to
// the process, and the runtime's signal still interrupts it, since the socket has a timeout.
func transfer(call uintptr, fd int, b []byte, flags uintptr) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), flags, 0, 0)
	return int(n), errno
}

// Exchange sends what is queued, and passes on each record that comes back, until done: bytes that
// were shown, or a question, which has no Kind. A record and its Data are valid only during the
// call. If the process is gone, stalls or talks nonsense, the error is a *Failure.
func (p *Process) Exchange(ctx context.Context, done func() bool, each func(*abi.Record) error) error {
	var watched time.Time
	for p.flush(); p.Queued() > 0 || !done(); p.flush() {
		var flags uintptr
		if p.Queued() > 0 {
			fds := [1]unix.PollFd{{Fd: int32(p.tape), Events: unix.POLLIN | unix.POLLOUT}}
			if _, err := unix.Poll(fds[:], int(tick/time.Millisecond)); err != nil && !errors.Is(err, unix.EINTR) {
				return err
			}
			flags = unix.MSG_DONTWAIT
		}
		heard, err := p.receive(flags, each)
		if err == nil && !heard && time.Since(watched) >= tick {
			watched, err = time.Now(), p.watch()
		}
		if err = cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
	}
	return nil
}

// Arguments splits the Data of a question into the call's arguments and its inputs.
func Arguments(question *abi.Record) (args [6]uint64, inputs [][]byte) {
	first, rest, ok := abi.NextPiece(question.Data)
	copy(unsafe.Slice((*byte)(unsafe.Pointer(&args)), unsafe.Sizeof(args)), first)
	for ok && len(rest) > 0 {
		var piece []byte
		if piece, rest, ok = abi.NextPiece(rest); ok {
			inputs = append(inputs, piece)
		}
	}
	return args, inputs
}
