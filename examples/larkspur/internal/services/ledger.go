package services

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc"

	"larkspur.example/larkspur/internal/freight"
	"larkspur.example/larkspur/internal/node"
	"larkspur.example/larkspur/internal/paper"
)

// The ledger bills orders. One shard sees all of a shipment's orders, from every region, so this
// is where a double booking comes to light.
type ledger struct {
	freight.UnimplementedLedgerServer
	node *node.Node

	mu     sync.Mutex
	orders recent[[]string] // by shipment
}

func runLedger(ctx context.Context, n *node.Node, _ settings) error {
	return n.ServeGRPC(ctx, func(r grpc.ServiceRegistrar) { freight.RegisterLedgerServer(r, &ledger{node: n}) })
}

func (l *ledger) Post(_ context.Context, e *freight.Entry) (*freight.Receipt, error) {
	l.mu.Lock()
	earlier, _ := l.orders.get(e.Shipment)
	repeated := slices.Contains(earlier, e.Order)
	if !repeated {
		l.orders.put(e.Shipment, append(slices.Clip(earlier), e.Order))
	}
	l.mu.Unlock()

	switch {
	case repeated:
	case len(earlier) > 0:
		l.node.Log.Error("DOUBLE BOOKING", "shipment", e.Shipment, "order", e.Order, "rival", earlier[0], "from", e.DecidedBy)
	default:
		l.node.Log.Info("billed", "shipment", e.Shipment, "order", e.Order, "cents", e.Cents)
	}
	return &freight.Receipt{Paperwork: paper.Write(e.Shipment)}, nil
}

func (l *ledger) Track(_ context.Context, r *freight.TrackRequest) (*freight.TrackReply, error) {
	l.mu.Lock()
	orders, _ := l.orders.get(r.Shipment)
	l.mu.Unlock()
	return &freight.TrackReply{Orders: orders, Paperwork: paper.Write(r.Shipment)}, nil
}
