package rpc

import (
	"context"
	"errors"
	"time"
)

// ErrRefused is what an injected error gives in place of a message.
var ErrRefused = errors.New("reprise: an injected fault failed this call")

// A Loss is what an injected drop or reset gives in place of a message. The call hangs for this
// long, so that a caller with no deadline is still set free when the fault expires.
type Loss time.Duration

func (Loss) Error() string { return "reprise: an injected fault lost a message of this call" }

// Suffer waits out err if it is a Loss, and returns the error that the call ends in.
func Suffer(ctx context.Context, err error) error {
	if loss, ok := err.(Loss); ok && wait(ctx, time.Duration(loss)) != nil {
		return ctx.Err()
	}
	return err
}

func wait(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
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
