// Package tracee is one replayed process, seen from the other end of its tape.
//
// A process is the service's own binary in a sandbox, restored from an image. It moves only
// when it is given answers. This package carries records to and from it; package driver says which.
//
// A process belongs to one goroutine at a time.
package tracee

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/sandbox"
	"reprise.dev/reprise/internal/shim/abi"
)

// A Process is one replayed process.
type Process struct {
	// HangTimeout is how long the process may run or sleep before it responds.
	HangTimeout time.Duration

	pid    int
	tape   int
	header abi.Image
	ended  error // how, once it has been waited for
	cpu    time.Duration

	out  buffer     // the tape
	in   buffer     // the start of a record from the process
	last abi.Record // here so that receive does not allocate

	moved      bool // since the last watch
	stillSince time.Duration
	asleep     time.Duration
}

// DefaultHangTimeout is far longer than any recorded process goes between two questions.
const DefaultHangTimeout = 20 * time.Second

// Start makes a process from an image, and returns it with the question that it is asking.
// If the image and the binary are at fault, the error wraps ErrUnfit.
func Start(ctx context.Context, b *Binary, image io.Reader) (*Process, abi.Record, error) {
	p := &Process{HangTimeout: DefaultHangTimeout, moved: true}
	// The image goes on the tape as it is read. Were it cut short, the process would wait for ever.
	pages, err := format.NewImageReader(io.TeeReader(image, &p.out))
	if err != nil {
		return nil, abi.Record{}, unfit(err)
	}
	p.header = pages.Header
	if p.header.Text != uint64(b.text) {
		return nil, abi.Record{}, fmt.Errorf("%w: wrong binary: the image was taken of one with checksum %08x, and this has %08x",
			ErrUnfit, p.header.Text, b.text)
	}
	if err := CheckFeatures(p.header.Features); err != nil {
		return nil, abi.Record{}, err
	}
	if err := p.spawn(b, sandbox.Spec{}); err != nil {
		return nil, abi.Record{}, err
	}
	question, err := p.restore(ctx, pages)
	if err != nil {
		p.Close()
		return nil, abi.Record{}, unfit(err)
	}
	return p, question, nil
}

// Began reports whether the process was made from the image of a given checkpoint.
func (p *Process) Began(process, seq uint64) bool {
	return p.header.Process == process && p.header.Seq == seq
}

// unfit marks the errors of a restore that are the image's fault.
func unfit(err error) error {
	if _, failed := errors.AsType[*Failure](err); failed || errors.Is(err, format.ErrMalformed) {
		return fmt.Errorf("%w: %v", ErrUnfit, err)
	}
	return err
}

func (p *Process) spawn(b *Binary, spec sandbox.Spec) error {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("making a tape: %w; raise the limit on open files (ulimit -n)", err)
	}
	defer unix.Close(pair[1])
	p.tape = pair[0]
	err = unix.SetsockoptTimeval(p.tape, unix.SOL_SOCKET, unix.SO_RCVTIMEO, new(unix.NsecToTimeval(int64(tick))))
	if err == nil {
		spec.Program, spec.Channel, spec.As, spec.Syscalls = b.file, pair[1], abi.TapeFD, abi.TapeSyscalls[:]
		spec.Env = append([]string{abi.EnvTape + "=1"}, spec.Env...)
		p.pid, err = sandbox.Start(spec)
	}
	if err != nil {
		_ = unix.Close(p.tape)
		return err
	}
	Yield(p.pid)
	return nil
}

// Yield has a process, or the calling thread if pid is 0, wait for whoever wakes it to give up the
// core. A hand-off is then one switch, and not three. It is only a hint.
func Yield(pid int) {
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // cannot fail for oneself
	_ = unix.SchedSetAttr(pid, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: int32(20 - priority)}, 0)
}

// Defer gives a process the lowest priority of its class. It is only a hint.
func Defer(pid int) { _ = unix.Setpriority(unix.PRIO_PROCESS, pid, 19) }

func (p *Process) restore(ctx context.Context, pages *format.ImageReader) (abi.Record, error) {
	early := func(*abi.Record) error { return &Failure{"the process spoke before it was asked"} }
	for done := false; !done; {
		_, _, err := pages.Next()
		if done = err == io.EOF; done || err == nil {
			err = p.Exchange(ctx, func() bool { return true }, early)
		}
		if err != nil {
			return abi.Record{}, err
		}
	}
	var question abi.Record
	asked := false
	p.Queue(&abi.Record{Op: abi.OpAsk})
	err := p.Exchange(ctx, func() bool { return asked }, func(r *abi.Record) error {
		if r.Kind != 0 || r.IsShownPart() {
			return early(r)
		}
		question, asked = *r, true
		question.Data = slices.Clone(r.Data)
		return nil
	})
	return question, err
}

// Pid is the process's id on this machine.
func (p *Process) Pid() int { return p.pid }

// Abandon ends the tape, on which the process exits. A debugger may still be tracing it, so it is not waited for.
func (p *Process) Abandon() {
	if p.ended == nil {
		p.ended = errors.New("the process was left to a debugger")
	}
	p.Close()
}

// Close kills the process and waits for it. It may be called more than once.
func (p *Process) Close() {
	if p.tape >= 0 {
		_ = p.died()
		_ = unix.Close(p.tape)
		p.tape = -1
	}
}
