// Package puppet is one replayed process, seen from the other end of its tape.
//
// A puppet is the service's own binary in a sandbox, restored from an image. It moves only
// when it is given answers. One can be driven in lockstep, with Queue and Ask; or many at
// once, by polling each one's FD and calling Flush and Receive, which never wait.
//
// A puppet belongs to one goroutine at a time.
package puppet

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/replay/sandbox"
	"reprise.dev/reprise/internal/shim/abi"
)

// A Puppet is one replayed process.
type Puppet struct {
	// Patience is how long Ask lets the process run or sleep without a word.
	Patience time.Duration

	pid    int
	tape   int
	header abi.Image
	ended  error // how, once it has been waited for
	cpu    time.Duration

	out  []byte // the tape, of which sent bytes have gone
	sent int
	in   []byte     // the start of a record from the process
	last abi.Record // here so that Receive does not allocate

	moved      bool // since the last Watch
	stillSince time.Duration
	asleep     time.Duration
}

// DefaultPatience is far longer than any recorded process goes between two questions.
const DefaultPatience = 20 * time.Second

// Start makes a process from an image, and returns it with the question that it is asking.
// If the image and the binary are at fault, the error wraps ErrUnfit.
func Start(ctx context.Context, b *Binary, image io.Reader) (*Puppet, abi.Record, error) {
	p := &Puppet{Patience: DefaultPatience, moved: true, out: make([]byte, binary.Size(abi.Image{}))}
	if _, err := io.ReadFull(image, p.out); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, abi.Record{}, fmt.Errorf("%w: the image ends within its header", ErrUnfit)
	} else if err != nil {
		return nil, abi.Record{}, err
	}
	_, _ = binary.Decode(p.out, binary.LittleEndian, &p.header) // the size is right
	if err := errors.Join(p.fits(b), CheckFeatures(p.header.Features)); err != nil {
		return nil, abi.Record{}, err
	}
	if err := p.spawn(b); err != nil {
		return nil, abi.Record{}, err
	}
	question, err := p.restore(ctx, image)
	if err != nil {
		p.Close()
		if _, failed := errors.AsType[*Failure](err); failed {
			err = fmt.Errorf("%w: as it took the image, %v", ErrUnfit, err)
		}
		return nil, abi.Record{}, err
	}
	return p, question, nil
}

// Began reports whether the process was made from the image of a given checkpoint.
func (p *Puppet) Began(process, seq uint64) bool {
	return p.header.Process == process && p.header.Seq == seq
}

func (p *Puppet) fits(b *Binary) error {
	switch {
	case p.header.Magic != abi.ImageMagic:
		return fmt.Errorf("%w: this is not an image that this version of Reprise can read", ErrUnfit)
	case p.header.Text != uint64(b.text):
		return fmt.Errorf("%w: wrong binary: the image was taken of one with checksum %08x, and this has %08x",
			ErrUnfit, p.header.Text, b.text)
	}
	return nil
}

func (p *Puppet) spawn(b *Binary) error {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("making a tape: %w; raise the limit on open files (ulimit -n)", err)
	}
	defer unix.Close(pair[1])
	p.tape = pair[0]
	p.pid, err = sandbox.Start(sandbox.Spec{
		Program: b.file, Env: abi.EnvTape + "=1", Channel: pair[1], As: abi.TapeFD, Syscalls: abi.TapeSyscalls[:],
	})
	if err != nil {
		_ = unix.Close(p.tape)
	}
	return err
}

func (p *Puppet) restore(ctx context.Context, image io.Reader) (abi.Record, error) {
	early := func(*abi.Record) error { return &Failure{"the process spoke before it was asked"} }
	for p.Queued() > 0 {
		if err := p.exchange(ctx, func() bool { return p.Queued() == 0 }, early); err != nil {
			return abi.Record{}, err
		}
		p.out = slices.Grow(p.out, 128<<10)
		n, err := io.ReadAtLeast(image, p.out[:cap(p.out)], 1)
		if err != nil && err != io.EOF {
			return abi.Record{}, err
		}
		p.out = p.out[:n]
	}
	p.out = nil // most tapes never need so much room
	return p.Ask(ctx, early)
}

// Pid is the process's id on this machine.
func (p *Puppet) Pid() int { return p.pid }

// Close kills the process and waits for it. It may be called more than once.
func (p *Puppet) Close() {
	if p.tape >= 0 {
		_ = p.died()
		_ = unix.Close(p.tape)
		p.tape = -1
	}
}
