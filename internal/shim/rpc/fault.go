package rpc

import (
	"context"
	"errors"
	"sync"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
)

// ErrRefused is what an injected error gives in place of a message.
var ErrRefused = errors.New(abi.RefusedText)

// A firing is the event in which a fault fired on a message, and that event's Result.
type firing struct {
	event   uint64
	verdict int64
	left    time.Duration // until the fault expires, or 0 if it never does
}

// A loss is what an injected drop or reset gives in place of a message. The call hangs until the
// fault ends, so that a caller with no deadline is still set free.
type loss struct {
	event uint64
	lasts time.Duration
}

func (loss) Error() string { return "reprise: an injected fault lost a message of this call" }

// Suffer waits out err if it is a loss, and returns the error that the call ends in.
func (s *Stream) Suffer(ctx context.Context, err error) error {
	if l, ok := err.(loss); ok {
		if gaveUp := s.wait(ctx, l.event, l.lasts); gaveUp != nil {
			return gaveUp
		}
	}
	return err
}

// wait lasts for a time, unless the fault that fired in an event is cleared. It fails if ctx ends first,
// or the client's time for a reply is up.
func (s *Stream) wait(ctx context.Context, event uint64, d time.Duration) (err error) {
	if deadline := s.replyBy.Load(); deadline != nil {
		if left := time.Until(*deadline); left < d {
			d, err = left, errTimeout
		}
	}
	timer := time.NewTimer(d)
	defer timer.Stop()
	var released chan struct{}
	if d > recheck {
		released = make(chan struct{})
		defer onClear(event, func() { close(released) })()
	}
	select {
	case <-timer.C:
		return err
	case <-released:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// recheck is how often the port is asked whether faults have been cleared, while any is holding something.
const recheck = 200 * time.Millisecond

// holds are what faults have begun and not finished. One goroutine polls for them all, so that the log grows no faster with their number.
var holds struct {
	sync.Mutex
	release map[uint64]func() // by the event that began each
	polling bool
}

// onClear has release called if the fault that fired in an event is cleared before stop is called.
func onClear(event uint64, release func()) (stop func()) {
	holds.Lock()
	defer holds.Unlock()
	if !holds.polling {
		holds.polling, holds.release = true, map[uint64]func(){}
		go pollClears()
	}
	holds.release[event] = release
	return func() {
		holds.Lock()
		defer holds.Unlock()
		delete(holds.release, event)
	}
}

func pollClears() {
	for polling := true; polling; {
		time.Sleep(recheck)
		before := uint64(cleared())
		holds.Lock()
		for event, release := range holds.release {
			if event < before {
				delete(holds.release, event)
				release()
			}
		}
		polling = len(holds.release) > 0
		holds.polling = polling
		holds.Unlock()
	}
}

// hold keeps a message from the application for as long as a delay says. It is held again if a rerun delays what a live fault had.
func (s *Stream) hold(ctx context.Context, f firing, again bool) error {
	d := time.Duration(f.verdict)
	if waited := s.queue.beginHold(); !again {
		d -= waited
	}
	defer s.queue.endHold()
	if s.side == Server {
		return s.holdRequest(f, d)
	}
	return s.wait(ctx, f.event, d)
}

// Open asks whether a fault fails a call with a stream of requests. It comes before the call's handler, which does not wait for a message.
func (s *Stream) Open() error {
	if s == nil {
		return nil
	}
	s.opened = true
	m := s.message(abi.OpDeliver, abi.OpeningPlace, nil)
	m.flags |= abi.Opening
	if _, f := s.socket.tell(m); f.verdict == abi.Refused {
		return ErrRefused
	}
	return nil
}

// Refusal is why an HTTP request must not reach its handler, or nil.
func (s *Stream) Refusal() error {
	if s == nil {
		return nil
	}
	return s.refusal
}

// NeverRepeat says that the stream's request cannot be handed over twice.
func (s *Stream) NeverRepeat() {
	if s != nil {
		s.once = true
	}
}

// Repeat reports, once, that the request just delivered must be handed over a second time.
func (s *Stream) Repeat() bool {
	if s == nil || !s.repeat {
		return false
	}
	s.repeat = false
	return true
}

// RepeatContext returns the context of a duplicate's run. It has the values of the first run's, and ends
// with the fault, or just after: a request that was duplicated at the last moment still gets its second run.
func (s *Stream) RepeatContext(first context.Context) (context.Context, context.CancelFunc) {
	_, left := abi.SplitVerdict(s.repeated.verdict)
	ctx, cancel := context.WithCancel(context.WithoutCancel(first))
	timer, stop := time.AfterFunc(time.Duration(left)+recheck, cancel), onClear(s.repeated.event, func() { time.AfterFunc(recheck, cancel) })
	return ctx, func() {
		timer.Stop()
		stop()
		cancel()
	}
}
