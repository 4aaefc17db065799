// Routes makes HTTP and gRPC calls by several routes, and says what it saw. Each message has a text that no other has.
//
//	routes serve IP                          HTTP/1 and HTTP/2 at port 7001, gRPC at 7002, lines of text at 7003, x/net's HTTP/2 at 7004,
//	                                         lines of text at the Unix socket @IP:7006, and datagrams at 7007
//	routes call NAME ROUTE=PROTOCOL://HOST   PROTOCOL is http, http2, grpc, stream, body, body2, tcp, unix or udp
//	routes proxy ADDRESS TARGET              an HTTP proxy that prints the tags that it passes on; it removes those for the path /stripped
package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func main() {
	switch os.Args[1] {
	case "serve":
		serve(os.Args[2])
	case "proxy":
		proxy(os.Args[2], os.Args[3])
	case "call":
		for _, route := range os.Args[3:] {
			name, to, _ := strings.Cut(route, "=")
			go call(os.Args[2], name, must(url.Parse(to)))
		}
		select {}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

// look prints a line if the application can see a tag.
func look(at ...any) {
	if text := fmt.Sprint(at...); strings.Contains(strings.ToLower(text), "reprise-tag") {
		fmt.Printf("msg=leak in=%q\n", text)
	}
}

var serial atomic.Int64

func answer(request string) string { return fmt.Sprintf("%s answer-%d;", request, serial.Add(1)) }

func protocols(one, two bool) *http.Protocols {
	var p http.Protocols
	p.SetHTTP1(one)
	p.SetUnencryptedHTTP2(two)
	return &p
}

func serve(ip string) {
	go serveGRPC(must(net.Listen("tcp", ip+":7002")))
	go serveLines(must(net.Listen("tcp", ip+":7003")))
	go serveWithXNet(must(net.Listen("tcp", ip+":7004")))
	go serveLines(must(net.Listen("unix", "@"+ip+":7006")))
	go serveDatagrams(must(net.ListenPacket("udp", ip+":7007")))
	var tried sync.Map
	server := http.Server{Addr: ip + ":7001", Protocols: protocols(true, true), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/endless" {
			answerEachLine(w, r)
			return
		}
		request, _ := io.ReadAll(r.Body) // a short one shows in the answer
		look(r.Header, r.Trailer)
		if r.URL.Path == "/cached" {
			fmt.Println("msg=missed")
		}
		if _, again := tried.LoadOrStore(string(request), true); !again && strings.HasPrefix(r.URL.Path, "/retried") {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(w, answer(string(request)))
	})}
	log.Fatal(server.ListenAndServe())
}

func answerEachLine(w http.ResponseWriter, r *http.Request) {
	c := http.NewResponseController(w)
	_ = c.EnableFullDuplex() // the client hears nothing if this fails
	for lines := bufio.NewScanner(r.Body); c.Flush() == nil && lines.Scan(); {
		fmt.Fprintln(w, answer(lines.Text()))
	}
}

func serveDatagrams(c net.PacketConn) {
	for b := make([]byte, 1000); ; {
		if n, from, err := c.ReadFrom(b); err == nil {
			_, _ = c.WriteTo([]byte(answer(strings.TrimSpace(string(b[:n])))+"\n"), from) // the client sees a loss
		}
	}
}

// serveWithXNet serves HTTP/2 as package h2c does.
func serveWithXNet(l net.Listener) {
	handler := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { look(r.Header) })
	for {
		go new(http2.Server).ServeConn(must(l.Accept()), &http2.ServeConnOpts{Handler: handler}) //nolint:staticcheck // services still use it
	}
}

func serveGRPC(l net.Listener) {
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		md, _ := metadata.FromIncomingContext(stream.Context())
		look(md)
		for {
			var request wrapperspb.StringValue
			if err := stream.RecvMsg(&request); err != nil {
				return nil
			}
			if strings.HasSuffix(request.Value, "0;") && len(md["unary"]) > 0 {
				return status.Error(codes.NotFound, answer(request.Value))
			}
			if err := stream.SendMsg(wrapperspb.String(answer(request.Value))); err != nil {
				return err
			}
		}
	}))
	log.Fatal(server.Serve(l))
}

func serveLines(l net.Listener) {
	for {
		c := must(l.Accept())
		go func() {
			defer c.Close()
			for lines := bufio.NewScanner(c); lines.Scan(); {
				fmt.Fprintln(c, answer(lines.Text()))
			}
		}()
	}
}

func proxy(address, target string) {
	p := httputil.NewSingleHostReverseProxy(must(url.Parse("http://" + target)))
	p.ModifyResponse = func(reply *http.Response) error {
		fmt.Printf("msg=passed host=%s request=%s reply=%s\n", reply.Request.Host, reply.Request.Header.Get("Reprise-Tag"), reply.Header.Get("Reprise-Tag"))
		return nil
	}
	log.Fatal(http.ListenAndServe(address, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/stripped" {
			r.Header.Del("Reprise-Tag")
		}
		p.ServeHTTP(w, r)
	})))
}

// An asker makes one call.
type asker func(ctx context.Context, request string) error

func call(caller, route string, to *url.URL) {
	ask := map[string]func(route string, to *url.URL) asker{
		"http": overHTTP, "http2": overHTTP, "grpc": overGRPC, "stream": overStream, "body": overBody, "body2": overBody,
		"udp": overSocket, "tcp": overSocket, "unix": overSocket,
	}[to.Scheme](route, to)
	for n := 1; ; n++ {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		err := ask(ctx, fmt.Sprintf("%stext-%s-%s-%d;", padding(route), route, caller, n))
		cancel()
		fmt.Printf("msg=called over=%s n=%d error=%q\n", route, n, fmt.Sprint(err))
		time.Sleep(40 * time.Millisecond)
	}
}

// padding is about 1 KB of random text, of 5 bits a letter, if a route's name begins with "large".
func padding(route string) (text string) {
	for strings.HasPrefix(route, "large") && len(text) < 1000 {
		text += rand.Text()
	}
	return text
}

// overHTTP goes by a forward proxy if the address has a query, which names that.
func overHTTP(route string, to *url.URL) asker {
	transport := &http.Transport{Protocols: protocols(to.Scheme == "http", to.Scheme == "http2")}
	if to.RawQuery != "" {
		transport.Proxy = http.ProxyURL(&url.URL{Scheme: "http", Host: to.RawQuery})
	}
	return func(ctx context.Context, request string) error {
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaderField: func(name string, _ []string) { look(name) }})
		r := must(http.NewRequestWithContext(ctx, http.MethodPut, "http://"+to.Host+"/"+route, strings.NewReader(request)))
		if route == "cached" {
			r.Method = http.MethodPost
		}
		reply, err := transport.RoundTrip(r)
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		_, err = io.Copy(io.Discard, reply.Body)
		look(r.Header, reply.Header, reply.Trailer)
		if reply.StatusCode != http.StatusOK {
			return errors.New(reply.Status)
		}
		return err
	}
}

func dialGRPC(to *url.URL) *grpc.ClientConn {
	return must(grpc.NewClient("passthrough:///"+to.Host, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy()))
}

func overGRPC(_ string, to *url.URL) asker {
	conn := dialGRPC(to)
	return func(ctx context.Context, request string) error {
		var header, trailer metadata.MD
		ctx = metadata.AppendToOutgoingContext(ctx, "unary", "yes")
		err := conn.Invoke(ctx, "/routes.Routes/Ask", wrapperspb.String(request), new(wrapperspb.StringValue), grpc.Header(&header), grpc.Trailer(&trailer))
		look(header, trailer)
		if status.Code(err) == codes.NotFound {
			return nil
		}
		return err
	}
}

// overStream keeps one stream until it fails, or has carried 25 items.
func overStream(_ string, to *url.URL) asker {
	conn, items := dialGRPC(to), 0
	var stream grpc.ClientStream
	var end context.CancelFunc
	return func(ctx context.Context, request string) (err error) {
		defer func() {
			items++
			if err != nil || items%25 == 0 {
				end()
				stream = nil
			}
		}()
		if stream == nil {
			var lasting context.Context
			lasting, end = context.WithCancel(context.Background())
			if stream, err = conn.NewStream(lasting, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/routes.Routes/Talk"); err != nil {
				return err
			}
		}
		defer context.AfterFunc(ctx, end)()
		if err := stream.SendMsg(wrapperspb.String(request)); err != nil {
			return err
		}
		return errors.Join(stream.RecvMsg(new(wrapperspb.StringValue)), ctx.Err())
	}
}

// overBody asks by the next line of one request that has no end, and waits for the next line of its reply however long that takes.
func overBody(_ string, to *url.URL) asker {
	transport := &http.Transport{Protocols: protocols(to.Scheme == "body", to.Scheme == "body2")}
	var questions *io.PipeWriter
	var answers *bufio.Reader
	return func(ctx context.Context, request string) error {
		if answers == nil {
			var body *io.PipeReader
			body, questions = io.Pipe()
			keep := context.AfterFunc(ctx, func() { body.Close() })                                                      // HTTP/1 reports a broken connection only once the body has ended
			reply, err := transport.RoundTrip(must(http.NewRequest(http.MethodPut, "http://"+to.Host+"/endless", body))) //nolint:bodyclose // it is read for ever
			if err != nil {
				return err
			}
			keep()
			answers = bufio.NewReader(reply.Body)
		}
		fmt.Fprintln(questions, request)
		_, err := answers.ReadString('\n')
		if err != nil {
			answers = nil
		}
		return err
	}
}

func overSocket(_ string, to *url.URL) asker {
	address := to.Host
	if to.Scheme == "unix" {
		address = "@" + address
	}
	var c net.Conn
	return func(ctx context.Context, request string) (err error) {
		if c == nil {
			if c, err = net.Dial(to.Scheme, address); err != nil {
				return err
			}
		}
		deadline, _ := ctx.Deadline()
		_ = c.SetDeadline(deadline) // the read fails if this does
		fmt.Fprintln(c, request)
		if _, err = bufio.NewReader(c).ReadString('\n'); err != nil {
			c.Close()
			c = nil
		}
		return err
	}
}
