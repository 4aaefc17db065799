//go:build reprise

package http

import (
	"bytes"
	"context"
	"io"

	"reprise.dev/reprise/internal/shim/rpc"
)

// RepriseHandler returns h, unless a fault has fired on the request that s has just delivered.
func RepriseHandler(s *rpc.Stream, h Handler) Handler {
	switch refusal := s.Refusal(); {
	case refusal == rpc.ErrRefused:
		return HandlerFunc(func(w ResponseWriter, _ *Request) { Error(w, refusal.Error(), StatusServiceUnavailable) })
	case s.Unseen():
		return HandlerFunc(func(ResponseWriter, *Request) { panic(ErrAbortHandler) })
	case refusal != nil:
		return HandlerFunc(func(_ ResponseWriter, r *Request) {
			s.Lose(r.Context(), func() { io.Copy(io.Discard, r.Body) }) // until then, HTTP/1 does not notice a client that gives up
			panic(ErrAbortHandler)
		})
	case s.Repeat():
		return HandlerFunc(func(w ResponseWriter, r *Request) { repriseServeTwice(s, h, w, r) })
	case s.CallerGaveUp():
		return HandlerFunc(func(w ResponseWriter, r *Request) {
			ctx, cancel := s.LateContext(r.Context())
			defer cancel()
			r.ctx = ctx
			h.ServeHTTP(w, r)
		})
	}
	return h
}

// repriseServeTwice serves a request, and then a copy of it whose reply goes nowhere. To the second run,
// the fault's end looks like a client that has gone. If the fault is over by then, there is no second run.
func repriseServeTwice(s *rpc.Stream, h Handler, w ResponseWriter, r *Request) {
	ctx, cancel := s.RepeatContext(r.Context())
	defer cancel()
	first, second, body := r.WithContext(r.Context()), r.Clone(ctx), &repriseCopy{ctx: ctx}
	first.Body = io.NopCloser(io.TeeReader(r.Body, body))
	second.Body = io.NopCloser(io.MultiReader(&body.read, repriseRest{r.Body}))
	h.ServeHTTP(w, first)
	if ctx.Err() == nil {
		h.ServeHTTP(&repriseNowhere{Header{}, ctx, r.Context(), cancel}, second)
	}
}

// A repriseCopy keeps what the first run reads of the body, for as long as there may be a second.
type repriseCopy struct {
	ctx  context.Context
	read bytes.Buffer
}

func (c *repriseCopy) Write(p []byte) (int, error) {
	if c.ctx.Err() != nil {
		return len(p), nil
	}
	return c.read.Write(p)
}

// A repriseRest is what the first run left of the body. The server closes that once the reply has begun.
type repriseRest struct{ io.Reader }

func (r repriseRest) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if err == ErrBodyReadAfterClose {
		err = io.EOF
	}
	return n, err
}

type repriseNowhere struct {
	header      Header
	ctx, client context.Context
	cancel      func()
}

func (n *repriseNowhere) Header() Header { return n.header }
func (*repriseNowhere) WriteHeader(int)  {}

func (n *repriseNowhere) Write(p []byte) (int, error) {
	if err := n.ctx.Err(); err != nil {
		return 0, err
	}
	return len(p), nil
}

// Flush ends a run that streams to a client which has gone.
func (n *repriseNowhere) Flush() {
	if n.client.Err() != nil {
		n.cancel()
	}
}
