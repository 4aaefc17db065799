package main

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
)

// early panics if anything that comes with a request reaches its server's code while the request is held.
func early() {
	for _, kind := range []string{"tap", "stats", "plain", "refusing", "impatient"} {
		holdsWholeCall(kind)
	}
	if gate.guessed("EarlyStart") {
		log.Panic("a call that was held whole is said to have started early")
	}
	for _, kind := range []string{"h1", "h2c"} {
		for _, body := range []string{"", strings.Repeat("x", 20_000)} {
			staged("a handler has the time that its caller gave: "+kind, func(d time.Duration) bool { return outlivesHTTPCaller(kind, body, d) })
		}
	}
}

// tapped makes two calls that nothing holds, for a rerun to delay. Its tap prints a line for each.
func tapped() {
	server := grpc.NewServer(grpc.InTapHandle(func(ctx context.Context, _ *tap.Info) (context.Context, error) {
		log.Print("tapped")
		return ctx, nil
	}))
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "s", Methods: []grpc.MethodDesc{{MethodName: "Ping", Handler: unary}}}, nil)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go server.Serve(listener)
	conn := must(grpc.Dial(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	for range 2 {
		check(conn.Invoke(context.Background(), "/s/Ping", new(text), new(text), grpc.WaitForReady(true)))
	}
	time.Sleep(time.Second) // so that the window has room for the delays
}

// steps are the parts of a server that have run.
type steps struct {
	mu  sync.Mutex
	ran []string
}

func (s *steps) add(step string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ran = append(s.ran, step)
}

func (s *steps) want(when string, want ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(s.ran, want) {
		log.Panicf("%s, the server has run %q, and not %q", when, s.ran, want)
	}
}

type stepKey struct{}

func (s *steps) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context {
	s.add("stats")
	return context.WithValue(ctx, stepKey{}, "stats")
}

func (*steps) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (*steps) HandleRPC(context.Context, stats.RPCStats)                         {}
func (*steps) HandleConn(context.Context, stats.ConnStats)                       {}

// holdsWholeCall holds a streaming call to a server that has one kind of tap or stats handler.
func holdsWholeCall(kind string) {
	var s steps
	options := []grpc.ServerOption{waitForHandlers, grpc.StreamInterceptor(func(srv any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, next grpc.StreamHandler) error {
		s.add("interceptor")
		return next(srv, stream)
	})}
	if kind == "stats" {
		options = append(options, grpc.StatsHandler(&s))
	} else if kind != "plain" {
		options = append(options, grpc.InTapHandle(func(ctx context.Context, _ *tap.Info) (context.Context, error) {
			s.add("tap")
			if kind == "refusing" {
				return nil, status.Error(codes.ResourceExhausted, "no room")
			} else if kind == "impatient" {
				ctx, _ = context.WithTimeout(ctx, 10*time.Millisecond) // it ends with the call
			}
			return context.WithValue(ctx, stepKey{}, "tap"), nil
		}))
	}
	desc := grpc.StreamDesc{StreamName: "Gated", ClientStreams: true, ServerStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
		from, _ := stream.Context().Value(stepKey{}).(string)
		s.add("handler after " + from)
		for kind == "impatient" { // only the tap's timeout can end this
			if err := stream.RecvMsg(new(text)); err != nil {
				return err
			}
		}
		check(stream.RecvMsg(new(text)))
		return stream.SendMsg(new(text))
	}}
	server := grpc.NewServer(options...)
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "s", Streams: []grpc.StreamDesc{desc}}, nil)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go server.Serve(listener)
	defer finish(server.Stop)
	conn := must(grpc.Dial(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	stream := must(conn.NewStream(context.Background(), &desc, "/s/Gated", grpc.WaitForReady(true)))
	check(stream.SendMsg(new(text)))
	var err error
	over := begin(func() { err = stream.RecvMsg(new(text)) })

	await("the call is held", func() bool { return gate.holding() || over() })
	s.want(kind + ": while the call is held")
	await("the call ends", func() bool {
		gate.letGo()
		return over()
	})
	s.want(kind+": in the end", map[string][]string{
		"tap": {"tap", "interceptor", "handler after tap"}, "stats": {"stats", "interceptor", "handler after stats"}, "plain": {"interceptor", "handler after "},
		"refusing": {"tap"}, "impatient": {"tap", "interceptor", "handler after tap"},
	}[kind]...)
	if want := map[string]codes.Code{"refusing": codes.ResourceExhausted, "impatient": codes.DeadlineExceeded}[kind]; status.Code(err) != want {
		log.Panicf("%s: the call ends in %v, and not %v", kind, err, want)
	}
}

// outlivesHTTPCaller reports whether a handler gets its body, and about as long as its caller had waited, though that gave up while the request was held.
func outlivesHTTPCaller(kind, body string, patience time.Duration) bool {
	protocols, had := protocolsOf(kind), make(chan time.Duration, 1)
	server := &http.Server{Protocols: &protocols, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		began := time.Now()
		if got, _ := io.ReadAll(r.Body); string(got) != body {
			had <- 0
			return
		}
		<-r.Context().Done()
		had <- time.Since(began)
	})}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go server.Serve(listener)
	defer server.Close()
	ctx, cancel := context.WithCancel(context.Background())
	request := must(http.NewRequestWithContext(ctx, "POST", "http://"+listener.Addr().String()+"/gated", strings.NewReader(body)))
	go (&http.Transport{Protocols: &protocols}).RoundTrip(request)
	await("the request is held", gate.holding)
	time.Sleep(patience)
	cancel()
	time.Sleep(patience / 2)
	gate.guessed("LateCancel")
	gate.letGo() // this clears the fault, which cuts the handler's time to about 200 ms
	return <-had > 50*time.Millisecond && gate.guessed("LateCancel")
}
