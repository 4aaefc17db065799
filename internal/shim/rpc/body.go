package rpc

import (
	"context"
	"os"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
)

// Through NAT or a proxy, only its header names the sender of an HTTP message. So a partition holds the rest of its
// body here, as the application reads it, and not in the socket.

// bodyRecheck is how long a body passes before the port is asked again. Most are read within this time, and so cost no event.
const bodyRecheck = 5 * time.Millisecond

// shortBody is the greatest size, in bytes, of a body that is sure to be sent along with its head.
const shortBody = 4 << 10

// incoming is the state of the body that arrives by a stream.
type incoming struct {
	ctx      context.Context // nil unless a header named the sender
	askAfter int64           // by nanotime
	readBy   int64           // likewise; when the server's ReadTimeout passes, or 0
	closed   Latch
	err      error // why a hold was given up, which loses the bytes that were held
}

// expectBody follows the delivery of an HTTP message. A held body is given up when ctx ends.
func (s *Stream) expectBody(ctx context.Context) {
	if s.tags.peer == nil {
		return
	}
	now := nanotime()
	s.body.ctx, s.body.askAfter = ctx, now+int64(bodyRecheck)
	if s.timeouts.read > 0 {
		s.body.readBy = now + int64(s.timeouts.read)
	}
}

// Pass is given the outcome of each read of a message's body, shows the bytes, and returns the outcome for the application.
func (m Message) Pass(p []byte, n int, err error) (int, error) {
	if m.stream != nil && m.traits&abi.Outgoing == 0 {
		if gaveUp := m.stream.awaitBody(); gaveUp != nil {
			return 0, gaveUp
		}
	}
	if 0 < n && n <= len(p) {
		m.Show(p[:n])
	}
	return n, err
}

// awaitBody returns once no partition holds the body.
func (s *Stream) awaitBody() error {
	b := &s.body
	for b.ctx != nil && b.err == nil && nanotime() >= b.askAfter {
		event, f := s.socket.tell(s.message(abi.OpDeliver, abi.BodyPlace, nil))
		if event != 0 {
			b.askAfter = nanotime() + int64(bodyRecheck)
			break
		}
		b.err = s.holdBody(f)
	}
	return b.err
}

func (s *Stream) holdBody(f firing) error {
	b := &s.body
	ctx, cancel := context.WithCancelCause(b.ctx)
	defer cancel(nil)
	defer context.AfterFunc(b.closed.Context(), func() { cancel(os.ErrClosed) })()
	if b.readBy != 0 {
		defer time.AfterFunc(time.Duration(b.readBy-nanotime()), func() { cancel(os.ErrDeadlineExceeded) }).Stop()
	}
	if s.wait(ctx, f.event, time.Duration(f.verdict)) != nil {
		return context.Cause(ctx)
	}
	return nil
}
