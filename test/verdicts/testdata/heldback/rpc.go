package main

import (
	"context"
	"net"
	"net/netip"
	"os"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// Every gRPC message is one string, so that the systems need no generated code.

type methods map[string]func(ctx context.Context, request string) (string, error)

func grpcAddress(httpAddress string) string {
	a := netip.MustParseAddrPort(httpAddress)
	return netip.AddrPortFrom(a.Addr(), a.Port()+100).String()
}

func serveGRPC(service string, unary methods, streams ...grpc.StreamDesc) {
	description := grpc.ServiceDesc{ServiceName: service, Streams: streams}
	for name, method := range unary {
		description.Methods = append(description.Methods, grpc.MethodDesc{
			MethodName: name,
			Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
				var request wrapperspb.StringValue
				if err := decode(&request); err != nil {
					return nil, err
				}
				reply, err := method(ctx, request.Value)
				return wrapperspb.String(reply), err
			},
		})
	}
	server := grpc.NewServer()
	server.RegisterService(&description, nil)
	go server.Serve(must(net.Listen("tcp", grpcAddress(os.Args[2]))))
}

type stub struct{ *grpc.ClientConn }

func dial(name string) stub {
	return stub{must(grpc.NewClient("passthrough:///"+grpcAddress(addressOf(name)),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.WaitForReady(true))))}
}

func (s stub) call(ctx context.Context, method, request string) (string, error) {
	var reply wrapperspb.StringValue
	err := s.Invoke(ctx, method, wrapperspb.String(request), &reply)
	return reply.Value, err
}
