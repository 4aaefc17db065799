package main

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	pb "google.golang.org/grpc/interop/grpc_testing"

	. "example.com/programs/program"
)

// bookingService books at each call, so it is not safe to retry.
type bookingService struct {
	pb.UnimplementedTestServiceServer
	booked atomic.Bool
}

func (s *bookingService) EmptyCall(context.Context, *pb.Empty) (*pb.Empty, error) {
	if s.booked.Swap(true) {
		fmt.Println("booked twice")
	}
	return new(pb.Empty), nil
}

func bookingServer(ctx context.Context) {
	server := grpc.NewServer()
	pb.RegisterTestServiceServer(server, new(bookingService))
	context.AfterFunc(ctx, server.Stop)
	Check(server.Serve(Listen()))
}

// retryingClient books once, under grpc-go's own retry policy.
func retryingClient(ctx context.Context) {
	const policy = `{"methodConfig": [{"name": [{}], "retryPolicy": {
		"maxAttempts": 2, "initialBackoff": "0.01s", "maxBackoff": "0.01s", "backoffMultiplier": 1, "retryableStatusCodes": ["UNAVAILABLE"]}}]}`
	conn := Must(grpc.NewClient("passthrough:///"+Address(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultServiceConfig(policy)))
	_, err := pb.NewTestServiceClient(conn).EmptyCall(context.WithoutCancel(ctx), new(pb.Empty))
	fmt.Println("the booking ended with", err)
	time.Sleep(time.Second) // so that a rerun has time for a retry
}
