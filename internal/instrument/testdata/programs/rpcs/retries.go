package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const retryPolicy = `{"methodConfig": [{"name": [{"service": "s"}], "retryPolicy": {
	"maxAttempts": 3, "initialBackoff": "0.001s", "maxBackoff": "0.001s", "backoffMultiplier": 1, "retryableStatusCodes": ["UNAVAILABLE"]}}]}`

// A failingCall is one whose first attempts fail.
type failingCall struct {
	failures    int  // how many do
	replies     int  // that each of those sends first
	streams     bool // the call has a stream of replies
	headerFirst bool // the server sends its header at once, and the client asks for it
}

// retries panics if a client can tell a fault on a reply from its server's own Unavailable.
func retries() {
	for _, c := range []failingCall{
		{failures: 1}, {failures: 3}, {failures: 1, streams: true},
		{failures: 1, streams: true, replies: 1}, {failures: 1, streams: true, headerFirst: true},
	} {
		want := c.play(func(grpc.ServerStream) error { return status.Error(codes.Unavailable, "really") })
		for name, fail := range map[string]func(grpc.ServerStream) error{
			"an error on a reply":  func(s grpc.ServerStream) error { return answerFully(s, "FAILED") },
			"a reset on a reply":   func(s grpc.ServerStream) error { return answerFully(s, "DROPPED") },
			"an error on a status": func(grpc.ServerStream) error { return status.Error(codes.NotFound, "FAILED") },
		} {
			if got := c.play(fail); got != want {
				log.Panicf("%+v: a real failure gives %s, and %s gives %s", c, want, name, got)
			}
		}
	}
}

// answerFully sends a reply with a trailer, which would forbid a retry if the client saw it.
func answerFully(s grpc.ServerStream, reply string) error {
	s.SetTrailer(metadata.Pairs("grpc-retry-pushback-ms", "-1", "last", reply))
	return s.SendMsg(&text{Value: reply})
}

// play makes the call, and returns all that its client sees.
func (c failingCall) play(fail func(grpc.ServerStream) error) string {
	attempts := make(chan struct{}, 10)
	desc := grpc.StreamDesc{StreamName: "Book", ServerStreams: c.streams, Handler: func(_ any, s grpc.ServerStream) error {
		attempts <- struct{}{}
		check(s.RecvMsg(new(text)))
		if c.headerFirst {
			check(s.SendHeader(metadata.Pairs("first", "header")))
		}
		if len(attempts) > c.failures {
			return answerFully(s, "booked")
		}
		for range c.replies {
			check(s.SendMsg(&text{Value: "partly"}))
		}
		return fail(s)
	}}
	server := grpc.NewServer()
	defer server.Stop()
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "s", Streams: []grpc.StreamDesc{desc}}, nil)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go server.Serve(listener)
	conn := must(grpc.Dial(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultServiceConfig(retryPolicy)))
	defer conn.Close()

	var header, trailer metadata.MD
	s := must(conn.NewStream(context.Background(), &desc, "/s/Book", grpc.WaitForReady(true), grpc.Header(&header), grpc.Trailer(&trailer)))
	check(s.SendMsg(new(text)))
	check(s.CloseSend())
	if c.headerFirst {
		must(s.Header())
	}
	var replies []string
	for {
		var reply text
		err := s.RecvMsg(&reply)
		if err == nil {
			replies = append(replies, reply.Value)
			continue
		}
		if err == io.EOF {
			err = nil
		}
		return fmt.Sprintf("%v after %d attempts, replies %q, header %v, trailer %q", status.Code(err), len(attempts), replies, header, trailer["last"])
	}
}
