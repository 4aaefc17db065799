//go:build reprise

package http

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"reprise.dev/reprise/internal/shim/rpc"
)

func repriseServerContext(ctx context.Context) context.Context { return rpc.WithServerContext(ctx) }

// repriseMostAhead bounds the memory of a held HTTP/1 request. It is about what the kernel would have buffered.
const repriseMostAhead = 4 << 20

// A repriseAhead is a connection, some of whose input has been read early.
type repriseAhead struct {
	net.Conn
	early bytes.Buffer
}

func (a *repriseAhead) Read(p []byte) (int, error) {
	if a.early.Len() > 0 {
		return a.early.Read(p)
	}
	a.early = bytes.Buffer{}
	return a.Conn.Read(p)
}

// repriseReadAhead reads past the body of a held request until stop is called. Otherwise the server would not learn
// when its client hung up. It does that itself for a request with no body.
func (c *conn) repriseReadAhead() (stop func()) {
	w := c.curReq.Load()
	if b, ok := any(w.reqBody).(*body); !ok || b == nil || !b.bodyRemains() || !w.reprise.Holding() {
		return func() {}
	}
	a, wrapped := c.r.rwc.(*repriseAhead)
	if !wrapped {
		a = &repriseAhead{Conn: c.r.rwc}
		c.r.rwc = a
	}
	done := make(chan struct{})
	rpc.GoAside(func() {
		defer close(done)
		_, err := io.CopyN(&a.early, a.Conn, int64(repriseMostAhead-a.early.Len()))
		if err == nil {
			rpc.GuessPromptCancel()
		} else if !errors.Is(err, os.ErrDeadlineExceeded) {
			c.cancelCtx()
		}
	})
	return func() {
		a.SetReadDeadline(aLongTimeAgo)
		<-done
		a.SetReadDeadline(time.Time{})
	}
}
