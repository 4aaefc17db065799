// Bodies calls itself, with text in every place where a search must look.
package main

import (
	"bufio"
	"compress/gzip"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"os"
	"strings"
	"testing/iotest"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	_ "google.golang.org/grpc/encoding/gzip"
	grpctesting "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func main() {
	for _, kind := range []string{"h1", "h2"} {
		callHTTP(kind)
		giveUp(kind)
	}
	logIn(false)
	logIn(true)
	answerFirst()
	callAndClose()
	callGRPC()
	serveGRPCOverHTTP()
	sendMaskedFrame()
	readInHalves()
	refuse()
	refuseUnderTLS()
	strays()
	must(fmt.Fprintln(must(os.OpenFile("/dev/stdout", os.O_WRONLY|os.O_APPEND, 0)), "reopened-stdout"))
	must(fmt.Fprintln(must(os.OpenFile("/dev/stderr", os.O_WRONLY|os.O_APPEND, 0)), "reopened-stderr"))
	must(fmt.Fprintln(must(os.OpenFile(os.DevNull, os.O_WRONLY, 0)), "discarded"))
}

func callHTTP(kind string) {
	proceed := make(chan bool)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		must(io.ReadAll(r.Body))
		switch r.URL.Path {
		case "/stream":
			w.(http.Flusher).Flush()
			<-proceed
			fmt.Fprint(w, kind+"-streamed")
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		case "/gzip":
			w.Header().Set("Content-Encoding", "gzip")
			z := gzip.NewWriter(w)
			fmt.Fprint(z, strings.Repeat(kind+"-zip", 100)+"ped")
			must(0, z.Close())
		case "/brotli":
			w.Header().Set("Content-Encoding", "br")
			fmt.Fprint(w, "unreadable")
		default:
			w.Header().Set("Trailer", "Receipt")
			fmt.Fprint(w, "body")
			w.Header().Set("Receipt", kind+"-reply-trailer")
		}
	}))
	server.EnableHTTP2 = kind == "h2"
	server.StartTLS()
	defer server.Close()
	get := func(path string) io.ReadCloser { return must(server.Client().Get(server.URL + path)).Body }

	stream := get("/stream")
	fmt.Println(kind + "-cause")
	close(proceed)
	must(stream.Read(make([]byte, 100)))
	must(0, stream.Close())
	must(io.ReadAll(get("/gzip")))
	must(io.ReadAll(get("/brotli")))

	request := must(http.NewRequest("POST", server.URL+"/"+strings.Repeat("x", 300)+kind+"-path-end", io.MultiReader(strings.NewReader("body"))))
	request.Host, request.Trailer = kind+"-host", http.Header{"Sum": {kind + "-request-trailer"}}
	must(io.ReadAll(must(server.Client().Do(request)).Body))
}

// giveUp makes calls of which net/http never reads some fields, since their goroutines may still be changing those.
func giveUp(kind string) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.ReadAll(r.Body) }))
	server.EnableHTTP2 = kind == "h2"
	server.StartTLS()
	defer server.Close()
	request := must(http.NewRequest("POST", server.URL, io.MultiReader(strings.NewReader("body"), iotest.ErrReader(io.ErrClosedPipe))))
	request.Trailer = http.Header{"Rows": {"never-sent"}}
	if _, err := server.Client().Do(request); err == nil {
		log.Fatal("the upload did not fail")
	}
	for i := 0; i < 30 && kind == "h2"; i++ { // a select decides how far each gets
		ctx, cancel := context.WithCancel(context.Background())
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { cancel() }})
		_, _ = server.Client().Do(must(http.NewRequestWithContext(ctx, "GET", server.URL+"/never-sent", nil)))
		cancel()
	}
}

// logIn makes two like calls on a connection whose dialer has made a third by hand.
func logIn(secure bool) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	defer server.Close()
	dial := func(_ context.Context, network, address string) (net.Conn, error) {
		conn := must(net.Dial(network, address))
		if secure {
			conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
		}
		fmt.Fprint(conn, "HEAD /counted HTTP/1.1\r\nHost: x\r\n\r\n")
		must(http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: "HEAD"}))
		return conn, nil
	}
	client := http.Client{Transport: &http.Transport{DialContext: dial, DialTLSContext: dial}}
	if secure {
		server.StartTLS()
	} else {
		server.Start()
	}
	for n := range 2 {
		must(client.Head(fmt.Sprintf("%s/counted?%v-%d", server.URL, secure, n)))
	}
}

// A greeter answers each connection's first request by hand.
type greeter struct{ net.Listener }

func (g greeter) Accept() (net.Conn, error) {
	conn, err := g.Listener.Accept()
	if err == nil {
		must(http.ReadRequest(bufio.NewReader(conn)))
		fmt.Fprint(conn, "HTTP/1.1 204 No Content\r\n\r\n")
	}
	return conn, err
}

// answerFirst makes three like calls, of which net/http serves only the last two.
func answerFirst() {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Listener = greeter{server.Listener}
	server.Start()
	defer server.Close()
	for n := range 3 {
		must(server.Client().Head(fmt.Sprintf("%s/greeted?%d", server.URL, n)))
	}
}

// callAndClose gets a reply that is delivered after its connection has closed. Its request is
// written before the connection is accepted, so the client does not yet know its peer.
func callAndClose() {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Note", "last-word")
		w.WriteHeader(http.StatusNoContent)
	}))
	defer server.Close()
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	ctx := httptrace.WithClientTrace(context.Background(), &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { server.Start() }})
	must(client.Do(must(http.NewRequestWithContext(ctx, "GET", "http://"+server.Listener.Addr().String(), nil))))
}

func callGRPC() {
	listener, server := must(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer()
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "bodies", Methods: []grpc.MethodDesc{{
		MethodName: "Call",
		Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			must(0, grpc.SetHeader(ctx, metadata.Pairs("region", "grpc-header")))
			must(0, grpc.SetTrailer(ctx, metadata.Pairs("receipt", "grpc-trailer")))
			return new(wrapperspb.BytesValue), decode(new(wrapperspb.BytesValue))
		},
	}, {
		MethodName: "Reuse",
		Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			header := metadata.Pairs("region", "north")
			must(0, grpc.SendHeader(ctx, header))
			header.Set("region", "never-sent")
			return new(wrapperspb.BytesValue), decode(new(wrapperspb.BytesValue))
		},
	}}}, nil)
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "grpc.testing.TestService", Streams: []grpc.StreamDesc{{
		StreamName: "FullDuplexCall", ClientStreams: true, ServerStreams: true,
		Handler: func(_ any, stream grpc.ServerStream) error {
			must(0, stream.SendHeader(metadata.Pairs("region", "silent-header")))
			_ = stream.RecvMsg(new(grpctesting.StreamingOutputCallRequest))
			<-stream.Context().Done()
			return nil
		},
	}}}, nil)
	go server.Serve(listener)
	defer server.Stop()
	conn := must(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	ctx := metadata.AppendToOutgoingContext(context.Background(), "id", "grpc-metadata", "id-bin", "grpc-binary", "token", "grpc-secret")
	must(0, conn.Invoke(ctx, "/bodies/Call", wrapperspb.Bytes([]byte("grpc-bytes")), new(wrapperspb.BytesValue)))
	must(0, conn.Invoke(context.Background(), "/bodies/Reuse", new(wrapperspb.BytesValue), new(wrapperspb.BytesValue)))

	// One call has metadata and no request. The other has a field whose JSON is base64.
	for _, id := range []string{"silent-metadata", "other"} {
		ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(context.Background(), "id", id))
		stream := must(grpctesting.NewTestServiceClient(conn).FullDuplexCall(ctx))
		if id == "other" {
			must(0, stream.Send(&grpctesting.StreamingOutputCallRequest{Payload: &grpctesting.Payload{Body: []byte("typed-bytes")}}))
		}
		must(stream.Header())
		cancel()
	}
}

// serveGRPCOverHTTP makes a compressed call to a gRPC server that is a handler of net/http.
func serveGRPCOverHTTP() {
	handler := grpc.NewServer()
	handler.RegisterService(&grpc.ServiceDesc{ServiceName: "handler", Methods: []grpc.MethodDesc{{
		MethodName: "Echo",
		Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			text := new(wrapperspb.StringValue)
			return text, decode(text)
		},
	}}}, nil)
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	conn := must(grpc.NewClient(server.Listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	text := wrapperspb.String(strings.Repeat("handler-zip", 100) + "ped")
	must(0, conn.Invoke(context.Background(), "/handler/Echo", text, text, grpc.UseCompressor("gzip")))
}

// sendMaskedFrame sends one message over a WebSocket.
func sendMaskedFrame() {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, frames, err := http.NewResponseController(w).Hijack()
		must(0, err)
		defer conn.Close()
		fmt.Fprint(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
		must(io.ReadFull(frames, make([]byte, 18)))
	}))
	defer server.Close()
	request := must(http.NewRequest("GET", server.URL, nil))
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {"websocket"}}
	conn := must(server.Client().Do(request)).Body.(io.ReadWriter)
	fmt.Fprint(conn, "\x81\x8c    MASKED\rFRAME") // a key of spaces changes the case
	must(io.ReadAll(conn))
}

// refuse sends a request that net/http turns away by itself.
func refuse() {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	conn := must(net.Dial("tcp", server.Listener.Addr().String()))
	fmt.Fprint(conn, "GET /lacks-a-host HTTP/1.1\r\n\r\n")
	must(io.ReadAll(conn))
}

func refuseUnderTLS() {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	conn := must(tls.Dial("tcp", server.Listener.Addr().String(), &tls.Config{InsecureSkipVerify: true}))
	fmt.Fprint(conn, "GET /secretly-hostless HTTP/1.1\r\n\r\n")
	must(io.ReadAll(conn))
}

func readInHalves() {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	client := must(net.Dial("tcp", listener.Addr().String()))
	server := must(listener.Accept())
	fmt.Fprint(client, "read-in-halves")
	for range 2 {
		must(io.ReadFull(server, make([]byte, 7)))
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
