package framed

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
)

// A Server answers the calls on a connection.
type Server struct {
	Calls *connect.Server
	// Admit may delay or refuse a call, before any of its message is read. Done is called once it is answered.
	Admit func(ctx context.Context, procedure string, size int64) (done func(), err error)
	// Decode must keep no reference to the bytes.
	Decode func([]byte, proto.Message) error
	// Timeout bounds a call, and then the writing of its answer.
	Timeout time.Duration
}

// Serve closes the connection and returns once ctx ends, or the caller fails or falls silent.
func (s *Server) Serve(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })() // the caller sees any failure for itself
	for s.serveOne(ctx, conn) == nil {
	}
}

func (s *Server) serveOne(ctx context.Context, conn net.Conn) error {
	_ = conn.SetReadDeadline(time.Now().Add(2 * idleTimeout)) // so that the caller is the one to close; this fails only if it has
	length, size, err := readHeader(conn)
	if err != nil {
		return err
	}
	var procedure string
	if err := readBytes(conn, int(length), func(b []byte) { procedure = string(b) }); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	_ = conn.SetReadDeadline(time.Now().Add(s.Timeout))
	call := &serverCall{Server: s, conn: conn, unread: size}
	done, failure := s.Admit(ctx, procedure, int64(size))
	if failure == nil {
		defer done()
		failure = s.Calls.Call(ctx, procedure, nil, call)
	}
	if call.broken == nil && call.unread > 0 {
		_, call.broken = io.CopyN(io.Discard, conn, int64(call.unread))
	}
	if call.broken != nil {
		return call.broken
	}
	_ = conn.SetWriteDeadline(time.Now().Add(s.Timeout))
	if failure == nil {
		return writeFrame(conn, 0, "", call.answer)
	}
	public, ok := errors.AsType[*connect.Error](failure)
	if !ok || public.IsRemote() { // another node's verdict must not pass for this one's
		public = connect.NewError(connect.CodeUnknown, "")
	}
	return writeFrame(conn, byte(public.Code()), public.Message(), nil)
}

// A serverCall is a connect.ServerStream.
type serverCall struct {
	*Server
	conn   net.Conn
	unread int // bytes of the request
	broken error
	answer proto.Message
}

func (c *serverCall) Receive(request any) (err error) {
	c.broken = readBytes(c.conn, c.unread, func(b []byte) { err = c.Decode(b, request.(proto.Message)) })
	c.unread = 0
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	return c.broken
}

func (c *serverCall) SendHeaders() error { return nil }

func (c *serverCall) Send(answer any) error {
	c.answer = answer.(proto.Message)
	return nil
}
