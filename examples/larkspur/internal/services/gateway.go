package services

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"

	"larkspur.example/larkspur/internal/freight"
	"larkspur.example/larkspur/internal/node"
)

// The gateway is the customers' door: JSON over HTTP outside, gRPC inside.
type gateway struct {
	pricing node.Peers[freight.PricingClient]
	booking node.Peers[freight.BookingClient]
	ledger  node.Peers[freight.LedgerClient]
}

func runGateway(ctx context.Context, n *node.Node, s settings) error {
	if s.pricing == nil || s.booking == nil || s.ledger == nil {
		return errors.New("give -pricing, -booking and -ledger")
	}
	pricing, pricingErr := node.Dial(s.pricing, freight.NewPricingClient)
	booking, bookingErr := node.Dial(s.booking, freight.NewBookingClient)
	ledger, ledgerErr := node.Dial(s.ledger, freight.NewLedgerClient)
	if err := errors.Join(pricingErr, bookingErr, ledgerErr); err != nil {
		return err
	}
	g := &gateway{pricing, booking, ledger}
	mux := http.NewServeMux()
	mux.Handle("POST /quote", node.JSON(n, g.quote))
	mux.Handle("POST /book", node.JSON(n, g.book))
	mux.Handle("POST /track", node.JSON(n, g.track))
	return n.ServeJSON(ctx, mux)
}

func (g *gateway) quote(ctx context.Context, r *freight.QuoteRequest) (*freight.QuoteReply, error) {
	first := rand.Uint32()
	return node.Call(ctx, gatewayRetry, func(ctx context.Context, attempt int) (*freight.QuoteReply, error) {
		return g.pricing.Any(first, attempt).Quote(ctx, r)
	})
}

func (g *gateway) book(ctx context.Context, r *freight.BookRequest) (*freight.BookReply, error) {
	return node.Call(ctx, gatewayRetry, func(ctx context.Context, _ int) (*freight.BookReply, error) {
		return g.booking.Owner(r.GetShipment().GetId()).Book(ctx, r)
	})
}

func (g *gateway) track(ctx context.Context, r *freight.TrackRequest) (*freight.TrackReply, error) {
	return node.Call(ctx, gatewayRetry, func(ctx context.Context, _ int) (*freight.TrackReply, error) {
		return g.ledger.Owner(r.Shipment).Track(ctx, r)
	})
}
