//go:build reprise

package http

import (
	"bytes"
	"context"
	"io"

	"reprise.dev/reprise/internal/shim/rpc"
)

// repriseHandler returns h, unless a fault has fired on the request that s has just delivered.
func repriseHandler(s *rpc.Stream, h Handler) Handler {
	switch refusal := s.Refusal(); {
	case refusal == rpc.ErrRefused:
		return HandlerFunc(func(w ResponseWriter, _ *Request) { Error(w, refusal.Error(), StatusServiceUnavailable) })
	case refusal != nil:
		return HandlerFunc(func(_ ResponseWriter, r *Request) {
			io.Copy(io.Discard, r.Body) // until then, HTTP/1 does not notice a client that gives up
			rpc.Suffer(r.Context(), refusal)
			panic(ErrAbortHandler)
		})
	case s.Repeat():
		return HandlerFunc(func(w ResponseWriter, r *Request) { repriseServeTwice(h, w, r) })
	}
	return h
}

// repriseServeTwice serves a request, and then a copy of it whose reply goes nowhere.
func repriseServeTwice(h Handler, w ResponseWriter, r *Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		panic(ErrAbortHandler)
	}
	first, second := r.WithContext(r.Context()), r.Clone(context.WithoutCancel(r.Context()))
	first.Body, second.Body = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body))
	h.ServeHTTP(w, first)
	h.ServeHTTP(repriseNowhere{}, second)
}

type repriseNowhere Header

func (n repriseNowhere) Header() Header            { return Header(n) }
func (repriseNowhere) Write(p []byte) (int, error) { return len(p), nil }
func (repriseNowhere) WriteHeader(int)             {}
func (repriseNowhere) Flush()                      {}
