package services

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"

	"larkspur.example/larkspur/internal/freight"
	"larkspur.example/larkspur/internal/node"
	"larkspur.example/larkspur/internal/paper"
)

// Booking gives a shipment to the first order for it.
//
// Here is Larkspur's bug. To stay fast, each region decides alone and tells the others
// afterwards. Brokers seldom order the same shipment in the same instant, so the notice nearly
// always arrives first. When it is late, two regions both confirm.
type booking struct {
	freight.UnimplementedBookingServer
	node      *node.Node
	regions   node.Peers[freight.BookingClient]
	addresses []string // of the regions
	pricing   node.Peers[freight.PricingClient]
	capacity  node.Peers[node.JSONClient]
	ledger    node.Peers[freight.LedgerClient]

	register       Register
	memoryRegister // the register, unless SharedRegister is set
}

func runBooking(ctx context.Context, n *node.Node, s settings) error {
	if s.pricing == nil || s.capacity == nil || s.ledger == nil {
		return errors.New("give -pricing, -capacity and -ledger")
	}
	regions, regionsErr := node.Dial(s.regions, freight.NewBookingClient)
	pricing, pricingErr := node.Dial(s.pricing, freight.NewPricingClient)
	ledger, ledgerErr := node.Dial(s.ledger, freight.NewLedgerClient)
	if err := errors.Join(regionsErr, pricingErr, ledgerErr); err != nil {
		return err
	}
	b := &booking{node: n, regions: regions, addresses: s.regions, pricing: pricing, capacity: node.DialJSON(s.capacity), ledger: ledger}
	b.register = cmp.Or[Register](SharedRegister, &b.memoryRegister)
	return n.ServeGRPC(ctx, func(r grpc.ServiceRegistrar) { freight.RegisterBookingServer(r, b) })
}

func (b *booking) Book(ctx context.Context, r *freight.BookRequest) (*freight.BookReply, error) {
	id := r.GetShipment().GetId()
	if err := checkPaperwork(r.Paperwork, id); err != nil {
		return nil, err
	}
	if OneRegionDecides {
		if home := b.home(id); home != nil {
			return home.Book(ctx, r)
		}
	}
	held, fresh, err := b.register.Take(ctx, r.Shipment, r.Order)
	if err != nil {
		return nil, err
	}
	reply := &freight.BookReply{Holder: held.Order, DecidedBy: b.node.Name, Paperwork: paper.Write(id)}
	if held.Order != r.Order {
		known := time.Since(held.Since)
		reply.KnownForMs = known.Seconds() * 1000
		b.node.Log.Info("refused", "shipment", id, "order", r.Order, "holder", held.Order, "known_for", known)
		return reply, nil
	}
	if fresh {
		b.tellRegions(id, r.Order)
	}

	if reply.Cents, err = b.price(ctx, r.Shipment); err != nil {
		return nil, err
	}
	if reply.Sailing, err = b.reserve(ctx, r); err != nil {
		return nil, err
	}
	b.node.Log.Info("booked", "shipment", id, "order", r.Order, "sailing", reply.Sailing, "cents", reply.Cents)
	entry := &freight.Entry{Shipment: id, Order: r.Order, DecidedBy: b.node.Name, Cents: reply.Cents, Paperwork: paper.Write(id)}
	node.Later(b.node, "entry for "+id, func(ctx context.Context) (*freight.Receipt, error) {
		return b.ledger.Owner(id).Post(ctx, entry)
	})
	reply.Confirmed = true
	return reply, nil
}

func (b *booking) Announce(ctx context.Context, n *freight.Notice) (*freight.Receipt, error) {
	held, err := b.register.Note(ctx, n.Shipment, n.Order)
	if err != nil {
		return nil, err
	}
	if held.Order != n.Order {
		b.node.Log.Warn("notice came too late", "shipment", n.Shipment, "from", n.DecidedBy, "late_by", time.Since(held.Since))
	}
	return &freight.Receipt{Paperwork: paper.Write(n.Shipment)}, nil
}

func (b *booking) tellRegions(shipment, order string) {
	for _, region := range b.regions {
		notice := &freight.Notice{Shipment: shipment, Order: order, DecidedBy: b.node.Name, Paperwork: paper.Write(shipment)}
		node.Later(b.node, "notice of "+shipment, func(ctx context.Context) (*freight.Receipt, error) {
			return region.Announce(ctx, notice)
		})
	}
}

func (b *booking) price(ctx context.Context, s *freight.Shipment) (uint32, error) {
	request, first := &freight.QuoteRequest{Shipment: s, Paperwork: paper.Write(s.GetId())}, rand.Uint32()
	quote, err := node.Call(ctx, bookingRetry, func(ctx context.Context, attempt int) (*freight.QuoteReply, error) {
		return b.pricing.Any(first, attempt).Quote(ctx, request)
	})
	return quote.GetCents(), err
}

func (b *booking) reserve(ctx context.Context, r *freight.BookRequest) (sailing string, err error) {
	request := &freight.ReserveRequest{Shipment: r.Shipment, Order: r.Order, Paperwork: paper.Write(r.Shipment.GetId())}
	return node.Call(ctx, bookingRetry, func(ctx context.Context, _ int) (string, error) {
		var reply freight.ReserveReply
		err := b.capacity.Owner(r.Shipment.GetLane()).Post(ctx, "/reserve", request, &reply)
		return reply.Sailing, err
	})
}
