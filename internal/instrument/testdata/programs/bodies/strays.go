package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// strays passes text that is in no message, where TLS or header compression hides it.
func strays() {
	for _, kind := range []string{"h1", "h2"} {
		hint(kind)
	}
	refuseAfterServing()
	refuseGRPC()
}

// hint sends a 103 reply, with a header that the final reply lacks.
func hint(kind string) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Link", kind+"-early-hint")
		w.WriteHeader(http.StatusEarlyHints)
		w.Header().Del("Link")
	}))
	server.EnableHTTP2 = kind == "h2"
	server.StartTLS()
	defer server.Close()
	must(server.Client().Get(server.URL)).Body.Close()
}

// refuseAfterServing sends the same text twice on one connection. The second request is refused, and is in two TLS records.
func refuseAfterServing() {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	conn := must(tls.Dial("tcp", server.Listener.Addr().String(), &tls.Config{InsecureSkipVerify: true}))
	fmt.Fprint(conn, "HEAD /served-once HTTP/1.1\r\nHost: a\r\n\r\n")
	must(http.ReadResponse(bufio.NewReader(conn), nil))
	fmt.Fprint(conn, "GET /serv")
	fmt.Fprint(conn, "ed-once HTTP/1.1\r\n\r\n")
	must(io.ReadAll(conn))
}

// refuseGRPC makes a call under TLS that the server turns away before it is a stream.
func refuseGRPC() {
	web := httptest.NewTLSServer(nil) // for its certificate
	defer web.Close()
	refuse := func(context.Context, *tap.Info) (context.Context, error) { return nil, io.EOF }
	server := grpc.NewServer(grpc.Creds(credentials.NewServerTLSFromCert(&web.TLS.Certificates[0])), grpc.InTapHandle(refuse))
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go server.Serve(listener)
	defer server.Stop()
	client := must(grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{InsecureSkipVerify: true}))))
	defer client.Close()
	ctx := metadata.AppendToOutgoingContext(context.Background(), "note", "turned-away")
	if client.Invoke(ctx, "/any/Call", new(wrapperspb.StringValue), new(wrapperspb.StringValue)) == nil {
		panic("the call was not refused")
	}
}
