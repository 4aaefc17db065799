package puppet

import (
	"context"
	"errors"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// Queue adds a record to the tape, for Flush to send. It copies Data.
func (p *Puppet) Queue(r *abi.Record) {
	p.out = slices.Grow(p.out, abi.MaxOverhead+len(r.Data))
	p.out = p.out[:len(p.out)+r.Put(p.out[len(p.out):cap(p.out)])]
}

// Queued is how many bytes of the tape have not been sent.
func (p *Puppet) Queued() int { return len(p.out) - p.sent }

// FD is the descriptor to poll: readable for Receive, and writable for Flush.
func (p *Puppet) FD() int { return p.tape }

// Flush sends as much of the tape as the process has room for, without waiting.
func (p *Puppet) Flush() {
	if p.Queued() == 0 {
		return
	}
	n, errno := transfer(unix.SYS_SENDTO, p.tape, p.out[p.sent:])
	switch errno {
	case 0:
		p.sent += n
		p.moved = true
	case unix.EAGAIN:
	default: // it has died, which Receive reports after its last words
		p.sent = len(p.out)
	}
	if p.sent >= len(p.out)/2 {
		p.out, p.sent = p.out[:copy(p.out, p.out[p.sent:])], 0
	}
}

// Receive passes on each record that the process has sent, without waiting for any: bytes that
// were shown, or a question, which has no Kind. A record and its Data are valid only during the
// call. If the process is gone or talks nonsense, the error is a *Failure.
func (p *Puppet) Receive(each func(*abi.Record) error) error {
	p.in = slices.Grow(p.in, 16<<10)
	n, errno := transfer(unix.SYS_RECVFROM, p.tape, p.in[len(p.in):cap(p.in)])
	if errno == unix.EAGAIN {
		return nil
	}
	if errno != 0 || n == 0 {
		return p.died()
	}
	p.moved = true
	p.in = p.in[:len(p.in)+n]
	rest := p.in
	defer func() { p.in = p.in[:copy(p.in, rest)] }()
	for {
		var size int
		if p.last, size = abi.Parse(rest); size < 0 {
			return &Failure{"the process sent something that is not a record"}
		} else if size == 0 {
			return nil
		}
		rest = rest[size:]
		if err := each(&p.last); err != nil {
			return err
		}
	}
}

// transfer never blocks, so the Go scheduler need not hear of it. It is made once a hand-off.
func transfer(call uintptr, fd int, b []byte) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)),
		unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	return int(n), errno
}

// Ask sends all that is queued, and waits until the process has followed it and is at the port
// with a new question. Its memory is then its state at that event. Bytes shown on the way go to
// shown, which may be nil. If an answer did not fit, the question returned is the one that
// it failed to answer, with Mismatch and that answer's Seq; the process is still asking it.
func (p *Puppet) Ask(ctx context.Context, shown func(*abi.Record) error) (question abi.Record, err error) {
	p.Queue(&abi.Record{Op: abi.OpAsk})
	answered := false
	err = p.exchange(ctx, func() bool { return answered }, func(r *abi.Record) error {
		if r.Kind != 0 || r.Op == abi.OpBody {
			if shown == nil {
				return nil
			}
			return shown(r)
		}
		if question.Flags&abi.Mismatch == 0 {
			question = *r
			question.Data = slices.Clone(r.Data)
		}
		answered = r.Flags&abi.Mismatch == 0
		return nil
	})
	return question, err
}

// exchange sends and receives until done.
func (p *Puppet) exchange(ctx context.Context, done func() bool, each func(*abi.Record) error) error {
	for p.Flush(); !done(); p.Flush() {
		fds := [1]unix.PollFd{{Fd: int32(p.tape), Events: unix.POLLIN}}
		if p.Queued() > 0 {
			fds[0].Events |= unix.POLLOUT
		}
		n, err := unix.Poll(fds[:], int(Tick/time.Millisecond))
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, unix.EINTR):
			continue
		case err != nil:
			return err
		case n == 0:
			err = p.Watch(p.Patience)
		default:
			err = p.Receive(each)
		}
		if err != nil {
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
