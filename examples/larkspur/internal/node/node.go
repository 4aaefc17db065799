// Package node is what Larkspur's services share: serving, draining, and calling each other.
//
// An address is HOST:PORT, or tls://HOST:PORT for a service that speaks TLS.
package node

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

const (
	drainTime   = 3 * time.Second
	reportEvery = 5 * time.Second
	maxBody     = 1 << 20
)

// Middleware wraps every call that is made or served. Set it before anything else.
var Middleware = struct {
	Server    []grpc.ServerOption
	Dial      []grpc.DialOption
	Handler   func(http.Handler) http.Handler
	Transport func(http.RoundTripper) http.RoundTripper
	Serving   func(grpc.ServiceRegistrar)    // is shown each server, before it listens
	Dialled   func(grpc.ClientConnInterface) // is shown each connection that Dial makes
}{
	Serving:   func(grpc.ServiceRegistrar) {},
	Dialled:   func(grpc.ClientConnInterface) {},
	Handler:   func(h http.Handler) http.Handler { return h },
	Transport: func(t http.RoundTripper) http.RoundTripper { return t },
}

// A Node is one running instance of a service.
type Node struct {
	Name    string
	Address string
	Log     *slog.Logger
	// Observe, if set, is shown each request that the node serves, and each reply, and whether they are due to a retry.
	Observe func(m proto.Message, retried bool)

	served     atomic.Int64
	background sync.WaitGroup
	pending    atomic.Int64
}

// ServeGRPC serves until ctx ends, and then drains.
func (n *Node) ServeGRPC(ctx context.Context, register func(grpc.ServiceRegistrar)) error {
	options := append([]grpc.ServerOption{grpc.UnaryInterceptor(n.intercept)}, Middleware.Server...)
	if _, secure := split(n.Address); secure {
		options = append(options, grpc.Creds(credentials.NewTLS(serverTLS())))
	}
	server := grpc.NewServer(options...)
	register(server)
	Middleware.Serving(server)
	defer server.Stop()
	return n.serve(ctx, server.Serve, server.GracefulStop)
}

// ServeJSON serves HTTP until ctx ends, and then drains.
func (n *Node) ServeJSON(ctx context.Context, handler http.Handler) error {
	server := &http.Server{Handler: Middleware.Handler(handler), ReadHeaderTimeout: time.Minute}
	defer server.Close()
	accept := func(l net.Listener) error {
		if _, secure := split(n.Address); secure {
			l = tls.NewListener(l, serverTLS())
		}
		return server.Serve(l)
	}
	return n.serve(ctx, accept, func() { _ = server.Shutdown(context.Background()) })
}

func (n *Node) serve(ctx context.Context, accept func(net.Listener) error, finishCalls func()) error {
	address, _ := split(n.Address)
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	n.Log.Info("listening", "address", n.Address)
	failed := make(chan error, 1)
	go func() { failed <- accept(listener) }()

	report := time.NewTicker(reportEvery)
	defer report.Stop()
	for {
		select {
		case err := <-failed:
			return err
		case <-report.C:
			n.Log.Info("healthy", "served", n.served.Load())
		case <-ctx.Done():
			n.drain(finishCalls)
			return nil
		}
	}
}

func (n *Node) drain(finishCalls func()) {
	n.Log.Info("draining")
	drained := make(chan struct{})
	go func() {
		finishCalls()
		n.background.Wait()
		close(drained)
	}()
	select {
	case <-drained:
	case <-time.After(drainTime):
	}
	n.Log.Info("stopped", "served", n.served.Load(), "unsent", n.pending.Load())
}

func (n *Node) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if len(metadata.ValueFromIncomingContext(ctx, retryHeader)) > 0 {
		ctx = asRetry(ctx)
	}
	reply, err := handle(ctx, request)
	if err == nil {
		n.count(ctx, request.(proto.Message), reply.(proto.Message))
	}
	return reply, err
}

func (n *Node) count(ctx context.Context, request, reply proto.Message) {
	n.served.Add(1)
	if n.Observe != nil {
		n.Observe(request, isRetry(ctx))
		n.Observe(reply, isRetry(ctx))
	}
}

// JSON makes an HTTP handler of a function shaped like a gRPC method.
func JSON[T any, Request interface {
	*T
	proto.Message
}, Reply proto.Message](n *Node, method func(context.Context, Request) (Reply, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		request := Request(new(T))
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBody))
		if err == nil {
			err = protojson.Unmarshal(body, request)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		ctx := r.Context()
		if r.Header.Get(retryHeader) != "" {
			ctx = asRetry(ctx)
		}
		reply, err := method(ctx, request)
		if err == nil {
			body, err = protojson.Marshal(reply)
		}
		if err != nil {
			code := http.StatusBadRequest
			if Transient(err) {
				code = http.StatusServiceUnavailable
			}
			http.Error(w, status.Convert(err).Message(), code)
			return
		}
		n.count(ctx, request, reply)
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write(body) // a client that has gone will ask again
	}
}

func split(address string) (hostPort string, secure bool) {
	return strings.CutPrefix(address, "tls://")
}
