package engine

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"
)

// A Wire is a connection to a scratch server.
type Wire struct {
	net.Conn
	ctx    context.Context
	unread []byte
}

// NewWire returns one whose waits end with a context.
func NewWire(ctx context.Context, conn net.Conn) *Wire { return &Wire{Conn: conn, ctx: ctx} }

// Await returns the next answer, or nil if that takes longer than some real time. Cut gives its size, or 0 until it is whole.
func (w *Wire) Await(cut func([]byte) int, patience time.Duration) ([]byte, error) {
	for {
		if size := cut(w.unread); size > 0 {
			answer := slices.Clone(w.unread[:size])
			w.unread = append(w.unread[:0], w.unread[size:]...)
			return answer, nil
		}
		if err := w.SetReadDeadline(time.Now().Add(patience)); err != nil {
			return nil, err
		}
		w.unread = slices.Grow(w.unread, max(16<<10, len(w.unread)))
		n, err := w.Read(w.unread[len(w.unread):cap(w.unread)])
		w.unread = w.unread[:len(w.unread)+n]
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, w.ctx.Err()
		} else if err != nil {
			return nil, fmt.Errorf("the server hung up: %w", err)
		}
	}
}

// Call makes a request that waits for no other, and returns its answer.
func (w *Wire) Call(request []byte, cut func([]byte) int) (answer []byte, err error) {
	for _, err = w.Write(request); err == nil && answer == nil; {
		answer, err = w.Await(cut, 50*time.Millisecond)
	}
	return answer, err
}
