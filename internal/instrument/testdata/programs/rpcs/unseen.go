package main

import (
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	_ "unsafe" // for linkname

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/tap"
)

// gate is set by testdata/hold.go, which holds a request that says "gated".
//
//go:linkname gate internal/reprise/rpc.gate
var gate struct {
	holding func() bool
	letGo   func()
	starved func() bool
	guessed func(name string) bool
}

// unseen checks that a server goes on as if a held request had not come, and panics if one does not.
func unseen() {
	for _, method := range []string{"Unary", "Down"} {
		staged("a tap's timeout counts from the request: "+method, func(d time.Duration) bool { return outlivesTap(method, d) })
		staged("a call outlives its caller's deadline: "+method, func(d time.Duration) bool { return outlivesCaller(method, d, false) })
	}
	staged("a call outlives its caller's connection", func(d time.Duration) bool { return outlivesCaller("Unary", d, true) })
	stopsGRPC(false)
	stopsGRPC(true)
	drainsGRPC()
	if !gate.guessed("EarlyStart") {
		log.Panic("a tap ran before a hold, and that was not owned up to")
	}
	fillsWindow()
	for _, kind := range []string{"h1", "h2c"} {
		for _, path := range []string{"/gated", "/gated/lost"} {
			staged("Shutdown: "+kind+path, func(time.Duration) bool { return closesHTTP(kind, path, 0) })
			staged("IdleTimeout: "+kind+path, func(d time.Duration) bool { return closesHTTP(kind, path, d) })
		}
		losesUpload(kind)
	}
}

// staged gives a scene a longer timeout each time that a slow machine has let it pass too early.
func staged(what string, scene func(timeout time.Duration) bool) {
	for d := 200 * time.Millisecond; !scene(d); d *= 2 {
		if d > 20*time.Second {
			log.Panic("this never holds: ", what)
		}
	}
}

func await(what string, done func() bool) {
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			log.Panic("this never happens: ", what)
		}
	}
}

// begin starts a job, and returns whether it is over.
func begin(job func()) (over func() bool) {
	var done atomic.Bool
	go func() {
		job()
		done.Store(true)
	}()
	return done.Load
}

// finish lets go of any request that is or will be held, until its server has stopped.
func finish(stop func()) {
	stopped := begin(stop)
	await("the server stops", func() bool {
		gate.letGo()
		return stopped() && !gate.holding()
	})
}

// A gRPCScene is a server and its client.
type gRPCScene struct {
	server  *grpc.Server
	conn    *grpc.ClientConn
	call    atomic.Value // the context of the latest call, but for Ping
	handled atomic.Bool
	over    atomic.Bool
	closed  atomic.Bool
	limit   atomic.Int64 // the timeout that the tap sets, if any
}

func newGRPCScene() *gRPCScene {
	s := new(gRPCScene)
	s.server = grpc.NewServer(waitForHandlers, grpc.InTapHandle(func(ctx context.Context, info *tap.Info) (context.Context, error) {
		if info.FullMethodName != "/s/Ping" {
			if limit := s.limit.Load(); limit > 0 {
				ctx, _ = context.WithTimeout(ctx, time.Duration(limit)) // it ends with the call
			}
			s.call.Store(ctx)
		}
		return ctx, nil
	}))
	handle := func(ctx context.Context, receive func(any) error) error {
		defer s.over.Store(true)
		if err := receive(new(text)); err != nil {
			return err
		}
		s.handled.Store(ctx.Err() == nil)
		<-ctx.Done()
		return ctx.Err()
	}
	s.server.RegisterService(&grpc.ServiceDesc{
		ServiceName: "s",
		Methods: []grpc.MethodDesc{{MethodName: "Ping", Handler: unary}, {
			MethodName: "Unary",
			Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
				return nil, handle(ctx, decode)
			},
		}},
		Streams: []grpc.StreamDesc{{
			StreamName: "Down", ServerStreams: true,
			Handler: func(_ any, stream grpc.ServerStream) error { return handle(stream.Context(), stream.RecvMsg) },
		}},
	}, nil)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go s.server.Serve(noting{listener, &s.closed})
	s.conn = must(grpc.Dial(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	s.ping()
	return s
}

// ping returns once the server has read all that the client sent before.
func (s *gRPCScene) ping() {
	check(s.conn.Invoke(context.Background(), "/s/Ping", new(text), new(text), grpc.WaitForReady(true)))
}

func (s *gRPCScene) invoke(ctx context.Context, method string) (over func() bool) {
	return begin(func() { _ = s.conn.Invoke(ctx, "/s/"+method, &text{Value: "gated"}, new(text)) })
}

// outlivesCaller reports whether a request is handled, in a live context that then ends, though its caller gave up while it was held.
func outlivesCaller(method string, timeout time.Duration, hangUp bool) bool {
	s := newGRPCScene()
	defer s.conn.Close()
	defer finish(s.server.Stop)
	ctx := context.Background()
	if !hangUp {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	gaveUp := s.invoke(ctx, method)
	if await("the request is held", func() bool { return gate.holding() || gaveUp() }); !gate.holding() {
		return false
	}
	if hangUp {
		time.Sleep(timeout)
		check(s.conn.Close())
	}
	if await("the caller gives up", gaveUp); !hangUp {
		s.ping()
	}
	time.Sleep(timeout / 2)
	if s.call.Load().(context.Context).Err() != nil {
		return false
	}
	gate.letGo()
	await("the call ends at the server", func() bool { return s.over.Load() || s.call.Load().(context.Context).Err() != nil })
	return s.handled.Load()
}

// outlivesTap reports whether a request is handled, in a live context that then ends, though it was held for longer than its tap allows.
func outlivesTap(method string, timeout time.Duration) bool {
	s := newGRPCScene()
	defer s.conn.Close()
	defer finish(s.server.Stop)
	s.limit.Store(int64(timeout))
	over := s.invoke(context.Background(), method)
	await("the request is held", func() bool { return gate.holding() || over() })
	time.Sleep(timeout)
	gate.letGo()
	await("the call ends", over)
	return s.handled.Load()
}

func stopsGRPC(hangUp bool) {
	s := newGRPCScene()
	defer s.conn.Close()
	s.invoke(context.Background(), "Unary")
	if await("the request is held", gate.holding); hangUp {
		check(s.conn.Close())
		await("the server closes the connection", s.closed.Load)
	}
	if await("Stop returns", begin(s.server.Stop)); s.handled.Load() {
		log.Panic("a stopped server handled a request")
	}
}

func drainsGRPC() {
	s := newGRPCScene()
	defer s.conn.Close()
	failed := begin(func() { _ = s.conn.Invoke(context.Background(), "/s/Unary", &text{Value: "gated/lost"}, new(text)) })
	await("the request is lost", gate.holding)
	await("GracefulStop returns", begin(s.server.GracefulStop))
	await("the call fails", failed)
}

// A noting listener's connections say when they are closed.
type noting struct {
	net.Listener
	closed *atomic.Bool
}

type notingConn struct {
	net.Conn
	closed *atomic.Bool
}

func (l noting) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return &notingConn{c, l.closed}, err
}

func (c *notingConn) Close() error {
	defer c.closed.Store(true)
	return c.Conn.Close()
}

func protocolsOf(kind string) (protocols http.Protocols) {
	protocols.SetHTTP1(kind == "h1")
	protocols.SetUnencryptedHTTP2(kind == "h2c")
	return protocols
}

// A trickle is a body that never ends.
type trickle struct{}

func (trickle) Read(p []byte) (int, error) {
	time.Sleep(5 * time.Millisecond)
	return copy(p, "x"), nil
}

// losesUpload ends the fault that has lost a request whose body is still coming.
func losesUpload(kind string) {
	protocols := protocolsOf(kind)
	server := &http.Server{Protocols: &protocols, Handler: http.NotFoundHandler()}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go server.Serve(listener)
	defer server.Close()
	request := must(http.NewRequest("POST", "http://"+listener.Addr().String()+"/gated/lost", trickle{}))
	failed := begin(func() { _, _ = (&http.Transport{Protocols: &protocols}).RoundTrip(request) })
	await("a lost upload waits for its fault's end: "+kind, gate.holding)
	gate.letGo()
	await("the upload fails: "+kind, failed)
}

// continues panics if a server asks for the body of a request that it has lost.
func continues() {
	continuesOver(protocolsOf("h1"))
	continuesOver(protocolsOf("h2c"))
}

func continuesOver(protocols http.Protocols) {
	server := &http.Server{Protocols: &protocols, Handler: http.NotFoundHandler()}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go server.Serve(listener)
	defer server.Close()
	ctx := httptrace.WithClientTrace(context.Background(), &httptrace.ClientTrace{
		Got100Continue: func() { log.Panic("a lost request was answered with 100 Continue") },
	})
	request := must(http.NewRequestWithContext(ctx, "POST", "http://"+listener.Addr().String()+"/gated/lost", strings.NewReader("awaited")))
	request.Header.Set("Expect", "100-continue")
	failed := begin(func() {
		_, _ = (&http.Transport{Protocols: &protocols, ExpectContinueTimeout: time.Hour}).RoundTrip(request)
	})
	await("the request is lost", gate.holding)
	gate.letGo()
	await("the request fails", failed)
}

// closesHTTP holds or loses a request on a connection that has been used, until the server's idle timeout, or with none, its Shutdown.
func closesHTTP(kind, gated string, idle time.Duration) (wasHeld bool) {
	protocols := protocolsOf(kind)
	var handled, dials atomic.Int32
	var rested, closed atomic.Bool
	server := &http.Server{
		Protocols: &protocols, IdleTimeout: idle,
		Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { handled.Add(1) }),
		ConnState: func(_ net.Conn, state http.ConnState) {
			rested.CompareAndSwap(false, state == http.StateIdle && handled.Load() > 0)
			closed.CompareAndSwap(false, state == http.StateClosed)
		},
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go server.Serve(listener)
	defer finish(func() { check(server.Close()) })
	transport := &http.Transport{Protocols: &protocols, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		if dials.Add(1) > 1 {
			return nil, errors.New("no second connection")
		}
		return dial(ctx, address)
	}}
	post := func(path string) bool {
		res, err := transport.RoundTrip(must(http.NewRequest("POST", "http://"+listener.Addr().String()+path, strings.NewReader("order"))))
		return err == nil && res.Body.Close() == nil
	}
	if !post("/first") {
		return false
	}
	await("the connection is idle", rested.Load)
	var served bool
	over := begin(func() { served = post(gated) })
	if await("the request is held", func() bool { return gate.holding() || over() }); !gate.holding() {
		return false
	}
	if idle == 0 {
		await("Shutdown returns", begin(func() { check(server.Shutdown(context.Background())) }))
	}
	await("the call fails", over)
	gate.letGo()
	if await("the connection closes", closed.Load); served || handled.Load() > 1 {
		log.Panic(kind, ": a request was handled after its server had closed to it")
	}
	return true
}

// fillsWindow checks that an upload passes one that is held, and that the hooks say when so many are held that it could not.
func fillsWindow() {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{Protocols: &protocols, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) })}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go server.Serve(listener)
	defer finish(func() { check(server.Close()) })
	client := http.Client{Transport: &http.Transport{Protocols: &protocols}}
	post := func(path string, size int) (over func() bool) {
		return begin(func() {
			must(client.Post("http://"+listener.Addr().String()+path, "", strings.NewReader(strings.Repeat("x", size))))
		})
	}
	await("the connection is made", post("/first", 1))
	for range 2 {
		large := post("/gated", 3<<20)
		await("the upload is held", gate.holding)
		if await("the other upload passes", post("/other", 8<<20)); gate.starved() {
			log.Panic("an upload that passed is said to have waited")
		}
		gate.letGo()
		await("the held upload ends", large)
	}
	var held []func() bool
	for range 20 {
		held = append(held, post("/gated", 2<<20))
	}
	await("the window is said to be full", gate.starved)
	await("the held uploads end", func() bool {
		gate.letGo()
		return !slices.ContainsFunc(held, func(over func() bool) bool { return !over() })
	})
}
