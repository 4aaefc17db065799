// Secrets says made-up secrets in every place that a service can write to. Each is SECRET- and the name of its place.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

func main() {
	inLogs()
	overHTTP()
	overGRPC()
	overTCP()
	inALongStream()
}

func inLogs() {
	text := slog.New(slog.NewTextHandler(os.Stdout, nil))
	text.Info("paid", "order", "logfmt-order", "card", "SECRET-pair", slog.Group("papers", "passport", "SECRET-group"))
	text.Info("paid", "note", "the order=SECRET-quoted-pair", "reorder", "SECRET-longer-name")
	fmt.Println("refused order=SECRET-sentence")
	log.Printf("request %s", must(json.Marshal(map[string]string{"url": "/pay?card=SECRET-marshalled"})))

	// A buffer ends its writes in the middle of lines, at every offset in turn.
	buffered := bufio.NewWriterSize(os.Stdout, 37)
	for i := range 100 {
		fmt.Fprintf(buffered, `{"order":"buffered-json-%d.","card":"SECRET-buffered-json"}`+"\n", i)
		fmt.Fprintf(buffered, "pin_of_order=SECRET-buffered-text order=buffered-text-%d.\n", i)
	}
	must(0, buffered.Flush())
}

func overHTTP() {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		must(io.Copy(io.Discard, r.Body))
		w.Header().Set("Trailer", "Receipt")
		w.Header().Set("Set-Cookie", "session=SECRET-set-cookie")
		switch r.Method {
		case "DELETE":
			w.WriteHeader(http.StatusInternalServerError)
		case "PATCH":
			w.WriteHeader(http.StatusNotFound)
		}
		fmt.Fprint(w, `{"token":"SECRET-reply"}`)
		w.Header().Set("Receipt", "SECRET-trailer")
	}))
	defer server.Close()
	call := func(method, target, body string, header ...string) {
		request := must(http.NewRequest(method, server.URL+target, strings.NewReader(body)))
		request.Host = "SECRET-host.example"
		for i := 0; i < len(header); i += 2 {
			request.Header.Set(header[i], header[i+1])
		}
		must(io.ReadAll(must(http.DefaultClient.Do(request)).Body))
	}
	call("POST", "/reset/SECRET-path?order=query-order&user%5Bkey%5D=SECRET-query",
		`{"items":[{"order":"json-order"}],"SECRET-key":{"order":12345678901234567890},"order":{"card":"SECRET-object"}}`,
		"Authorization", "Bearer SECRET-header", "Cookie", `a="SECRET-cookie"`, "Order", "header-order",
		"Traceparent", "01-"+strings.Repeat("c", 32)+"-0123456789abcdef-01-SECRET-traceparent")
	call("POST", "/", `{"order":"SECRET-cut-short","more":`)
	call("POST", "/", "order=form-order&password=SECRET-form", "Content-Type", "application/x-www-form-urlencoded")
	call("SECRET-verb", "/", "")
	call("DELETE", "/", "", "Traceparent", "00-"+strings.Repeat("0", 32)+"-0123456789abcdef-01")
	call("PATCH", "/", "")
	call("GET", "/?"+strings.Repeat("a=", 128_000), strings.Repeat(`{"a":`, 9000)+"1"+strings.Repeat("}", 9000))
}

type store struct {
	pb.UnimplementedTestServiceServer
}

func (store) UnaryCall(context.Context, *pb.SimpleRequest) (*pb.SimpleResponse, error) {
	return &pb.SimpleResponse{Username: "grpc-username", OauthScope: "SECRET-protobuf"}, nil
}

func (store) EmptyCall(context.Context, *pb.Empty) (*pb.Empty, error) {
	return nil, status.Error(codes.PermissionDenied, "wrong password SECRET-status")
}

func overGRPC() {
	listener, server := must(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer()
	pb.RegisterTestServiceServer(server, store{})
	go server.Serve(listener)
	client := pb.NewTestServiceClient(must(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))))
	ctx := metadata.AppendToOutgoingContext(context.Background(), "authorization", "SECRET-metadata", "order", "metadata-order")
	must(client.UnaryCall(ctx, &pb.SimpleRequest{Payload: &pb.Payload{Body: []byte("id-in-bytes SECRET-bytes")}}))
	if _, err := client.EmptyCall(ctx, new(pb.Empty)); err == nil {
		log.Fatal("the call did not fail")
	}
}

func overTCP() {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	client := must(net.Dial("tcp", listener.Addr().String()))
	fmt.Fprint(client, "AUTH order=SECRET-tcp\r\n")
	must(bufio.NewReader(must(listener.Accept())).ReadString('\n'))
}

// inALongStream ends a reply some checkpoints after it began.
func inALongStream() {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for range 100 {
			fmt.Fprintln(w, "{}")
			w.(http.Flusher).Flush()
			time.Sleep(20 * time.Millisecond)
		}
		fmt.Fprintln(w, `{"order":"stream-order","card":"SECRET-stream"}`)
	}))
	defer server.Close()
	must(io.ReadAll(must(http.Get(server.URL)).Body))
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
