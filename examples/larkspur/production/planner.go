package main

import (
	"context"
	"hash/crc32"
	"math"
	"sync"
	"time"

	"google.golang.org/grpc"

	"larkspur.example/larkspur/internal/freight"
	"larkspur.example/larkspur/internal/services"
)

// A handler that computes does a fixed amount of work, which takes stock Go from 5 to 25 ms.
const (
	fewestRoutes = 100
	mostRoutes   = 500
	meanWork     = 15 * time.Millisecond
)

// batchCustomer's calls all compute. The profile's bursts are made of them.
const batchCustomer = "batch"

// A planner makes a share of a desk's calls compute: the share that keeps so many cores busy at the desk's rate of calls.
type planner struct {
	cores float64

	mu    sync.Mutex
	first time.Time // of the first call
	calls float64
}

func (p *planner) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if r, ok := request.(*freight.AssessRequest); ok {
		for range p.routes(r.GetShipment()) {
			services.PlanRoute()
		}
	}
	return handle(ctx, request)
}

func (p *planner) routes(s *freight.Shipment) uint32 {
	hash := crc32.ChecksumIEEE([]byte(s.GetId()))
	if s.GetCustomer() != batchCustomer && float64(hash)/math.MaxUint32 >= p.share() {
		return 0
	}
	return fewestRoutes + hash%(mostRoutes-fewestRoutes+1)
}

// share counts a call, and returns the share of calls that should compute.
func (p *planner) share() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.calls == 0 {
		p.first = time.Now()
	}
	p.calls++
	return p.cores * time.Since(p.first).Seconds() / (p.calls * meanWork.Seconds())
}
