package services

import (
	"context"
	"errors"

	"google.golang.org/grpc"

	"larkspur.example/larkspur/internal/freight"
	"larkspur.example/larkspur/internal/node"
	"larkspur.example/larkspur/internal/paper"
	"larkspur.example/larkspur/internal/tariff"
)

// Pricing adds the desks' surcharges to the price of carriage.
type pricing struct {
	freight.UnimplementedPricingServer
	desks node.Peers[freight.DeskClient]
}

func runPricing(ctx context.Context, n *node.Node, s settings) error {
	if s.desks == nil {
		return errors.New("give -desks")
	}
	desks, err := node.Dial(s.desks, freight.NewDeskClient)
	if err != nil {
		return err
	}
	return n.ServeGRPC(ctx, func(r grpc.ServiceRegistrar) { freight.RegisterPricingServer(r, &pricing{desks: desks}) })
}

func (p *pricing) Quote(ctx context.Context, r *freight.QuoteRequest) (*freight.QuoteReply, error) {
	id := r.GetShipment().GetId()
	if err := checkPaperwork(r.Paperwork, id); err != nil {
		return nil, err
	}
	charges, err := consult(ctx, p.desks, r.Shipment, tariff.Rules(r.Shipment))
	if err != nil {
		return nil, err
	}
	cents := tariff.Base(r.Shipment)
	for _, charge := range charges {
		cents += charge.Cents
	}
	return &freight.QuoteReply{Cents: cents, Charges: charges, Paperwork: paper.Write(id)}, nil
}
