package framed

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"
)

const (
	idleTimeout = time.Minute
	mostIdle    = 64
	// retryAfter is how long the fallback is used once a server has declined.
	retryAfter = time.Minute
)

// ErrDeclined says that a server was reached, and gave no connection. It may be of an earlier release.
var ErrDeclined = errors.New("the server does not take framed calls")

// A Transport is a connect.Transport to one server.
type Transport struct {
	// Dial must bound its own time. The connection must be a socket, or lead to one through NetConn methods.
	Dial func() (net.Conn, error)
	// Fallback takes the calls after Dial has failed with ErrDeclined, and those to the Cancellable procedures.
	Fallback connect.Transport
	// Cancellable procedures must stop when their caller gives up. A Server does not notice that.
	Cancellable []string

	mu       sync.Mutex
	idle     []idleConn // the last to be used comes last
	declined time.Time
	closed   bool
}

type idleConn struct {
	net.Conn
	since time.Time
}

// NewClientStream implements connect.Transport.
func (t *Transport) NewClientStream(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
	if slices.Contains(t.Cancellable, spec.Procedure) {
		return t.Fallback.NewClientStream(ctx, spec)
	}
	conn, err := t.take(ctx)
	if errors.Is(err, ErrDeclined) {
		return t.Fallback.NewClientStream(ctx, spec)
	} else if err != nil {
		return nil, unanswered(ctx, err)
	}
	return &clientCall{transport: t, ctx: ctx, conn: conn, procedure: spec.Procedure}, nil
}

// unanswered returns the error of a call on which the server gave no verdict.
func unanswered(ctx context.Context, err error) error {
	code := connect.CodeUnavailable
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		code = connect.CodeDeadlineExceeded
	} else if ctx.Err() != nil {
		code = connect.CodeCanceled
	}
	err = cmp.Or(ctx.Err(), err)
	return connect.NewError(code, err.Error()).WithCause(err)
}

func (t *Transport) take(ctx context.Context) (net.Conn, error) {
	for ctx.Err() == nil {
		conn, err := t.takeIdle()
		switch {
		case err != nil:
			return nil, err
		case conn == nil:
			return t.dial(ctx)
		case isQuiet(conn):
			return conn, nil
		}
		drop(conn)
	}
	return nil, ctx.Err()
}

func (t *Transport) takeIdle() (net.Conn, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.idle) > 0 && time.Since(t.idle[0].since) > idleTimeout {
		drop(t.idle[0].Conn)
		t.idle = slices.Delete(t.idle, 0, 1)
	}
	if n := len(t.idle); n > 0 {
		conn := t.idle[n-1].Conn
		t.idle = slices.Delete(t.idle, n-1, n)
		return conn, nil
	}
	if time.Since(t.declined) < retryAfter {
		return nil, ErrDeclined
	}
	return nil, nil
}

// dial goes on after ctx has ended, so that calls which allow too little time for a handshake succeed in the end.
func (t *Transport) dial(ctx context.Context) (net.Conn, error) {
	type result struct {
		conn net.Conn
		err  error
	}
	dialled := make(chan result)
	go func() {
		conn, err := t.Dial()
		if errors.Is(err, ErrDeclined) {
			t.mu.Lock()
			t.declined = time.Now()
			t.mu.Unlock()
		}
		select {
		case dialled <- result{conn, err}:
		case <-ctx.Done():
			if err == nil {
				t.keep(conn)
			}
		}
	}()
	select {
	case r := <-dialled:
		return r.conn, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (t *Transport) keep(conn net.Conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed || len(t.idle) >= mostIdle {
		drop(conn)
		return
	}
	t.idle = append(t.idle, idleConn{conn, time.Now()})
}

// Close closes the idle connections, and each of the others once its call has ended.
func (t *Transport) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, conn := range t.idle {
		drop(conn.Conn)
	}
	t.idle, t.closed = nil, true
}

func socketOf(conn net.Conn) net.Conn {
	for {
		outer, wraps := conn.(interface{ NetConn() net.Conn })
		if !wraps {
			return conn
		}
		conn = outer.NetConn()
	}
}

// drop closes the socket itself, since TLS could wait to send its last alert.
func drop(conn net.Conn) { _ = socketOf(conn).Close() }

// isQuiet reports whether nothing has come on an idle connection. Only its end could have, as when the server restarts.
func isQuiet(conn net.Conn) (quiet bool) {
	raw, err := socketOf(conn).(syscall.Conn).SyscallConn()
	if err != nil {
		return false
	}
	err = raw.Control(func(fd uintptr) {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		quiet = ready <= 0 // if it was interrupted, the call will find out
	})
	return quiet && err == nil
}

// A clientCall is a connect.ClientStream, for one goroutine. Its Receive makes the whole call.
type clientCall struct {
	transport *Transport
	ctx       context.Context
	conn      net.Conn
	procedure string
	request   proto.Message
	answered  bool
}

func (c *clientCall) SendHeaders() error { return nil }
func (c *clientCall) CloseSend() error   { return nil }

func (c *clientCall) Send(request any) error {
	c.request = request.(proto.Message)
	return nil
}

func (c *clientCall) Receive(answer any) error {
	stop := context.AfterFunc(c.ctx, func() { drop(c.conn) })
	verdict, err := c.exchange(answer.(proto.Message))
	c.answered = stop() && err == nil
	if err != nil {
		return unanswered(c.ctx, err)
	}
	return verdict
}

func (c *clientCall) exchange(answer proto.Message) (verdict, err error) {
	if err := writeFrame(c.conn, byte(len(c.procedure)), c.procedure, c.request); err != nil {
		return nil, err
	}
	code, size, err := readHeader(c.conn)
	if err != nil {
		return nil, err
	}
	var malformed error
	err = readBytes(c.conn, size, func(b []byte) {
		if code == 0 {
			malformed = proto.Unmarshal(b, answer)
		} else {
			verdict = connect.NewError(connect.Code(code), string(b)).WithRemote()
		}
	})
	return verdict, cmp.Or(err, malformed)
}

// Close keeps the connection only after a whole answer, so that a late one is never taken for the next call's.
func (c *clientCall) Close() error {
	switch {
	case c.transport == nil:
	case c.answered:
		c.transport.keep(c.conn)
	default:
		drop(c.conn)
	}
	c.transport = nil
	return nil
}
