package services

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"larkspur.example/larkspur/internal/freight"
	"larkspur.example/larkspur/internal/node"
	"larkspur.example/larkspur/internal/paper"
	"larkspur.example/larkspur/internal/tariff"
)

// A desk stands for any back-office service. It rules on the first surcharge that it is asked
// about, and passes the others to its specialists if it has any.
type desk struct {
	freight.UnimplementedDeskServer
	specialists node.Peers[freight.DeskClient]
	rulings     []atomic.Pointer[ruling]
	scrutiny    int
	journal     journal
}

// Past rulings make a large heap: many small objects with pointers, slowly replaced.
type ruling struct {
	shipment string
	summary  [240]byte
}

func runDesk(ctx context.Context, n *node.Node, s settings) error {
	specialists, err := node.Dial(s.desks, freight.NewDeskClient)
	if err != nil {
		return err
	}
	d := &desk{specialists: specialists, scrutiny: s.scrutiny}
	d.rulings = make([]atomic.Pointer[ruling], s.heapMB<<20/int(unsafe.Sizeof(ruling{})))
	for i := range d.rulings {
		d.file(i, "archive", paper.Write("archive"))
	}
	if s.journal != "" {
		if d.journal, err = openJournal(s.journal, n.Log); err != nil {
			return err
		}
	}
	for range s.planners {
		go func() {
			for ctx.Err() == nil {
				PlanRoute()
			}
		}()
	}
	return n.ServeGRPC(ctx, func(r grpc.ServiceRegistrar) { freight.RegisterDeskServer(r, d) })
}

func (d *desk) Assess(ctx context.Context, r *freight.AssessRequest) (*freight.AssessReply, error) {
	id := r.GetShipment().GetId()
	if err := checkPaperwork(r.Paperwork, id); err != nil {
		return nil, err
	}
	mine, theirs := r.Rules, []uint32(nil)
	if len(d.specialists) > 0 && len(mine) > 1 {
		mine, theirs = mine[:1], mine[1:]
	}
	charges, err := consult(ctx, d.specialists, r.Shipment, theirs)
	if err != nil {
		return nil, err
	}
	for _, rule := range mine {
		charges = append(charges, &freight.Charge{Rule: rule, Cents: tariff.Surcharge(r.Shipment, rule)})
	}
	for range d.scrutiny {
		PlanRoute()
	}
	d.journal.note(r.Paperwork)
	if len(d.rulings) > 0 {
		d.file(rand.IntN(len(d.rulings)), id, r.Paperwork)
	}
	return &freight.AssessReply{Charges: charges, Paperwork: paper.Write(id)}, nil
}

func (d *desk) file(slot int, shipment, paperwork string) {
	r := &ruling{shipment: shipment}
	copy(r.summary[:], paperwork)
	d.rulings[slot].Store(r)
}

// consult asks desks about the rules, two rules to a call and all calls at once.
func consult(ctx context.Context, desks node.Peers[freight.DeskClient], s *freight.Shipment, rules []uint32) ([]*freight.Charge, error) {
	if len(rules) == 0 {
		return nil, nil
	}
	pairs := slices.Collect(slices.Chunk(rules, 2))
	charges := make([][]*freight.Charge, len(pairs))
	group, ctx := errgroup.WithContext(ctx)
	for i, pair := range pairs {
		group.Go(func() error {
			request := &freight.AssessRequest{Shipment: s, Rules: pair, Paperwork: paper.Write(s.GetId())}
			reply, err := node.Call(ctx, deskRetry, func(ctx context.Context, attempt int) (*freight.AssessReply, error) {
				return desks.Any(pair[0], attempt).Assess(ctx, request)
			})
			charges[i] = reply.GetCharges()
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(charges...), nil
}
