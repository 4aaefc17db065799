package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

type text = wrapperspb.StringValue

var service = grpc.ServiceDesc{
	Methods: []grpc.MethodDesc{{MethodName: "Unary", Handler: unary}},
	Streams: []grpc.StreamDesc{
		{StreamName: "Up", ClientStreams: true, Handler: gather},
		{StreamName: "Down", ServerStreams: true, Handler: split},
		{StreamName: "Both", ClientStreams: true, ServerStreams: true, Handler: split},
	},
}

func callGRPC(ctx context.Context, secure pair) {
	for _, kind := range []string{"plain", "tls"} {
		serverKeys, clientKeys := insecure.NewCredentials(), insecure.NewCredentials()
		if kind == "tls" {
			serverKeys, clientKeys = credentials.NewTLS(secure.server), credentials.NewTLS(secure.client)
		}
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		server := grpc.NewServer(grpc.Creds(serverKeys))
		service.ServiceName = kind
		server.RegisterService(&service, nil)
		go func() { check(server.Serve(wrappingListener{listener})) }()
		conn := must(grpc.Dial(listener.Addr().String(), grpc.WithTransportCredentials(clientKeys), grpc.WithContextDialer(dial)))

		call := func(request string, options ...grpc.CallOption) {
			var reply text
			err := conn.Invoke(ctx, "/"+kind+"/Unary", &text{Value: request}, &reply, options...)
			fmt.Println(kind, "Unary", len(reply.Value), strings.TrimSpace(reply.Value), err)
		}
		call("small")
		call("")
		call(long("large"))
		call("squeezed", grpc.UseCompressor(gzip.Name))
		call("refuse")
		callLate(ctx, kind, func(ctx context.Context, request string) error {
			return conn.Invoke(ctx, "/"+kind+"/Unary", &text{Value: request}, new(text))
		}, "never", "refuse, never")

		stream := func(desc grpc.StreamDesc, requests ...string) {
			s := must(conn.NewStream(ctx, &desc, "/"+kind+"/"+desc.StreamName))
			for _, request := range requests {
				check(s.SendMsg(&text{Value: request}))
			}
			check(s.CloseSend())
			for {
				var reply text
				err := s.RecvMsg(&reply)
				fmt.Println(kind, desc.StreamName, reply.Value, err)
				if err != nil {
					return
				}
			}
		}
		up, down, both := service.Streams[0], service.Streams[1], service.Streams[2]
		stream(up, "one", "two")
		stream(down, "three four")
		stream(down, " ")
		stream(both, "five", "six refuse")

		check(conn.Close())
		server.GracefulStop()
	}
}

func refusal(request string) error { return status.Error(codes.NotFound, strings.ToUpper(request)) }

func unary(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	var request text
	if err := decode(&request); err != nil {
		return nil, err
	}
	if strings.HasPrefix(request.Value, "refuse") {
		return nil, refusal(request.Value)
	}
	return &text{Value: strings.ToUpper(request.Value)}, nil
}

// gather answers all requests with one reply.
func gather(_ any, s grpc.ServerStream) error {
	var all string
	for {
		var request text
		if err := s.RecvMsg(&request); err == io.EOF {
			return s.SendMsg(&text{Value: strings.ToUpper(all)})
		} else if err != nil {
			return err
		}
		all += request.Value
	}
}

// split answers each word of each request.
func split(_ any, s grpc.ServerStream) error {
	for {
		var request text
		if err := s.RecvMsg(&request); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		for word := range strings.FieldsSeq(request.Value) {
			if word == "refuse" {
				return refusal(word)
			}
			check(s.SendMsg(&text{Value: strings.ToUpper(word)}))
		}
	}
}
