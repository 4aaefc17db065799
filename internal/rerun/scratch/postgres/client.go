package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise.dev/reprise/internal/rerun/scratch/jail"
)

// A client is a connection to a scratch server. Package pgconn is of no use here: a rerun needs the answers' own bytes.
type client struct {
	ctx      context.Context
	conn     net.Conn
	backend  jail.Process
	greeting []byte
	unread   []byte
}

// A serverError is one that the server sent.
type serverError struct {
	pgproto3.ErrorResponse
	answer []byte
}

func (e *serverError) Error() string { return e.Message }

// errorIn returns the first error in an answer, or nil.
func errorIn(answer []byte) *serverError {
	for _, m := range split(answer) {
		if m.Kind == 'E' {
			e := &serverError{answer: answer}
			_ = e.Decode(m.Body) // it is an error all the same
			return e
		}
	}
	return nil
}

func encode(messages ...pgproto3.Message) (b []byte) {
	for _, m := range messages {
		b, _ = m.Encode(b) // fails only for a gigabyte
	}
	return b
}

func (s *server) login(parameters map[string]string) (*client, error) {
	conn, err := s.jail.Dial(s.sockets + "/.s.PGSQL.5432")
	if err != nil {
		return nil, err
	}
	c := &client{ctx: s.ctx, conn: conn}
	greeting, err := c.call(&pgproto3.StartupMessage{ProtocolVersion: 3 << 16, Parameters: parameters})
	if err != nil {
		conn.Close()
		return nil, err
	}
	for _, m := range split(greeting) {
		var key pgproto3.BackendKeyData
		if m.Kind == 'K' && key.Decode(m.Body) == nil {
			c.backend = jail.Process(key.ProcessID)
		}
	}
	c.greeting, s.clients = greeting, append(s.clients, c)
	return c, nil
}

// post sends a request. The server may answer, or wait for a lock, before it has read all of a long one.
func (c *client) post(request []byte) {
	const fitsInSocket = 32 << 10
	write := func() { _, _ = c.conn.Write(request) } // a failure shows in the next read
	if len(request) <= fitsInSocket {
		write()
	} else {
		go write()
	}
}

// await returns the next answer, or nil if that takes longer than some real time.
func (c *client) await(timeout time.Duration) ([]byte, error) {
	for {
		if size, whole := cutAnswer(c.unread); whole {
			answer := slices.Clone(c.unread[:size])
			c.unread = append(c.unread[:0], c.unread[size:]...)
			return answer, nil
		}
		if err := c.conn.SetReadDeadline(time.Now().Add(timeout)); err != nil {
			return nil, err
		}
		c.unread = slices.Grow(c.unread, max(16<<10, len(c.unread)))
		n, err := c.conn.Read(c.unread[len(c.unread):cap(c.unread)])
		c.unread = c.unread[:len(c.unread)+n]
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, c.ctx.Err()
		} else if err != nil {
			return nil, fmt.Errorf("the server hung up: %w", err)
		}
	}
}

// hasUnread reports whether the server has sent an error that has not been read.
func (c *client) hasUnread() bool {
	first := make([]byte, 1)
	if raw, err := c.conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _, _, _ = syscall.Recvfrom(int(fd), first, syscall.MSG_PEEK|syscall.MSG_DONTWAIT) }) // a failure reads nothing
	}
	return first[0] == 'E'
}

// call makes a request that cannot wait for a lock. An error in the answer is a *serverError.
func (c *client) call(messages ...pgproto3.Message) ([]byte, error) {
	return c.callBytes(encode(messages...))
}

func (c *client) callBytes(request []byte) (answer []byte, err error) {
	for _, err = c.conn.Write(request); err == nil && answer == nil; {
		answer, err = c.await(50 * time.Millisecond)
	}
	if refusal := errorIn(answer); refusal != nil {
		return answer, refusal
	}
	return answer, err
}

// query returns the rows of some statements, as text. NULL is "".
func (c *client) query(sql string) (all [][]string, err error) {
	answer, err := c.call(&pgproto3.Query{String: sql})
	for _, row := range rowsIn(answer) {
		var texts []string
		for _, v := range row {
			texts = append(texts, string(v))
		}
		all = append(all, texts)
	}
	return all, err
}

func rowsIn(answer []byte) (rows [][][]byte) {
	for _, m := range split(answer) {
		var row pgproto3.DataRow
		if m.Kind == 'D' && row.Decode(m.Body) == nil {
			rows = append(rows, row.Values)
		}
	}
	return rows
}
