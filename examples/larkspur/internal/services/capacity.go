package services

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"larkspur.example/larkspur/internal/freight"
	"larkspur.example/larkspur/internal/node"
	"larkspur.example/larkspur/internal/paper"
)

const kilogramsPerSailing = 500_000

// Capacity fills each lane's sailings in turn. It is the old one, and speaks JSON over HTTP.
type capacity struct {
	mu       sync.Mutex
	loaded   map[string]uint64 // kilograms ever reserved, by lane
	sailings recent[string]    // by order
}

func runCapacity(ctx context.Context, n *node.Node, _ settings) error {
	c := &capacity{loaded: map[string]uint64{}}
	mux := http.NewServeMux()
	mux.Handle("POST /reserve", node.JSON(n, c.reserve))
	return n.ServeJSON(ctx, mux)
}

func (c *capacity) reserve(_ context.Context, r *freight.ReserveRequest) (*freight.ReserveReply, error) {
	id, lane := r.GetShipment().GetId(), r.GetShipment().GetLane()
	if err := checkPaperwork(r.Paperwork, id); err != nil {
		return nil, err
	}
	c.mu.Lock()
	sailing, ok := c.sailings.get(r.Order)
	if !ok {
		c.loaded[lane] += uint64(r.GetShipment().GetKilograms())
		sailing = fmt.Sprintf("%s/%d", lane, 1+c.loaded[lane]/kilogramsPerSailing)
		c.sailings.put(r.Order, sailing)
	}
	c.mu.Unlock()
	return &freight.ReserveReply{Sailing: sailing, Paperwork: paper.Write(id)}, nil
}
