package rpc

import (
	"context"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
)

// A gRPC server runs its tap, its stats handler, its stream interceptors and a streaming handler as soon as a call's
// header has come. So the delay of such a call's first request is decided and served at the header.

// A head is what became of the question about a call's abi.HeadPlace.
type head struct {
	asked  bool
	fault  firing // or zero
	fired  time.Time
	passed int64 // by nanotime
}

// HeadIsLate reports whether a fault holds the call. It does not block, so a connection's reader may ask.
func (s *Stream) HeadIsLate() bool {
	if s == nil {
		return false
	}
	if !s.head.asked {
		s.head.asked = true
		_, s.head.fault = s.socket.tell(s.message(abi.OpDeliver, abi.HeadPlace, nil))
	}
	return s.head.fault != firing{}
}

// HoldHead waits for as long as a fault holds the call. It fails if the server closes to the call meanwhile.
func (s *Stream) HoldHead() error {
	if s.HeadIsLate() {
		again := s.message(abi.OpDeliver, abi.HeadPlace, nil)
		again.flags |= abi.Collect
		for f := s.head.fault; f != (firing{}); _, f = s.socket.tell(again) {
			s.head.fault, s.head.fired = f, time.Now()
			if err := s.hold(context.Background(), f, true); err != nil {
				return err
			}
		}
	}
	s.head.passed = nanotime()
	return nil
}

// followsHead reports whether the first request counts as one message with the call's head. The first item of a stream
// does not if it is taken much later.
func (s *Stream) followsHead() bool {
	const muchLater = time.Second
	return s.head.asked && (!s.opened || time.Duration(nanotime()-s.head.passed) < muchLater)
}

// holdBehindHead makes the first item of a stream as late as its head was, though it came after that.
func (s *Stream) holdBehindHead(ctx context.Context) error {
	f := s.head.fault
	if !s.opened || f == (firing{}) {
		return nil
	}
	d := time.Duration(f.verdict) - s.queue.beginHold()
	defer s.queue.endHold()
	if f.left != 0 {
		d = min(d, time.Until(s.head.fired.Add(f.left)))
	}
	return s.wait(ctx, f.event, d)
}
