//go:build !oldgrpc

package main

import "google.golang.org/grpc"

var waitForHandlers = grpc.WaitForHandlers(true)
