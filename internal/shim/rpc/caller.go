package rpc

import (
	"context"
	"sync"

	"reprise.dev/reprise/internal/shim/abi"
)

// An HTTP server ends a request's context when its caller gives up. If the request is being held then, its handler gets
// another context, which ends as much later as the request was late.

// A caller is the client of an HTTP request, as its server knows it.
type caller struct {
	waits  context.Context // the request's own
	gaveUp bool            // while the request was held
	heard  Latch           // that news is no longer held
}

type serverKey struct{}

// WithServerContext marks the context from which a connection's derives. If that ends, the server has ended it, and no caller.
func WithServerContext(ctx context.Context) context.Context {
	if !recorded {
		return ctx
	}
	return context.WithValue(ctx, serverKey{}, ctx)
}

// watchCaller notes whether the caller gives up before stop is called. It does without context.AfterFunc, which makes a
// map, and so would change the order of the handler's own.
func (s *Stream) watchCaller() (stop func()) {
	c := &s.caller
	if c.waits == nil {
		return func() {}
	}
	stopped := make(chan struct{})
	look := sync.OnceFunc(func() {
		if c.waits.Err() != nil && !c.gaveUp {
			c.gaveUp = true
			s.Behind(c.heard.Trip)
		}
	})
	goAside(func() {
		select {
		case <-c.waits.Done():
			look()
		case <-stopped:
		}
	})
	return func() {
		look()
		close(stopped)
	}
}

// CallerGaveUp reports whether an HTTP request's context ended while the request was held.
func (s *Stream) CallerGaveUp() bool { return s != nil && s.caller.gaveUp }

// LateContext returns the context for the handler of such a request. It has the values of the one that has ended.
func (s *Stream) LateContext(ended context.Context) (context.Context, context.CancelFunc) {
	server, known := ended.Value(serverKey{}).(context.Context)
	if !known {
		server = context.Background()
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ended))
	if server.Err() != nil {
		return ended, cancel
	}
	goAside(func() {
		select {
		case <-s.caller.heard.Context().Done():
		case <-server.Done():
		case <-ctx.Done():
		}
		cancel()
	})
	return ctx, cancel
}

// GuessPromptCancel records a guess: the shim is holding a request whose caller may give up unnoticed.
func GuessPromptCancel() { guess(abi.PromptCancel) }
