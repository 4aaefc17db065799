package main

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"larkspur.example/larkspur/internal/node"
)

// probe has this process answer checks of its health, and check its own callees in turn, one at each tick.
// Real services make such calls, which no request causes.
func probe(ctx context.Context, every time.Duration, log *slog.Logger) {
	var mu sync.Mutex
	var callees []grpc_health_v1.HealthClient
	node.Middleware.Serving = func(r grpc.ServiceRegistrar) { grpc_health_v1.RegisterHealthServer(r, health.NewServer()) }
	node.Middleware.Dialled = func(conn grpc.ClientConnInterface) {
		mu.Lock()
		defer mu.Unlock()
		callees = append(callees, grpc_health_v1.NewHealthClient(conn))
	}
	ticks := time.Tick(every)
	go func() {
		for turn := 0; ctx.Err() == nil; turn++ {
			<-ticks
			mu.Lock()
			known := callees
			mu.Unlock()
			if len(known) == 0 {
				continue
			}
			call, cancel := context.WithTimeout(ctx, every)
			if _, err := known[turn%len(known)].Check(call, new(grpc_health_v1.HealthCheckRequest)); err != nil {
				log.Warn("a callee is unwell", "callee", turn%len(known))
			}
			cancel()
		}
	}()
}
