// Package services holds Larkspur's services, one to a file. They keep their state in memory, so
// a restart forgets it.
package services

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"larkspur.example/larkspur/internal/node"
	"larkspur.example/larkspur/internal/paper"
)

// Callers nearer the customer wait longer, so that those below them have time to try again.
var (
	gatewayRetry = node.Retry{Attempts: 5, Timeout: 4 * time.Second, Pause: 100 * time.Millisecond}
	bookingRetry = node.Retry{Attempts: 3, Timeout: 2 * time.Second, Pause: 50 * time.Millisecond}
	deskRetry    = node.Retry{Attempts: 3, Timeout: time.Second, Pause: 5 * time.Millisecond}
)

// settings are the addresses of the services that one calls, and its other flags.
type settings struct {
	pricing, booking, capacity, ledger, desks, regions []string
	heapMB, planners, scrutiny                         int
	journal                                            string
}

var roles = map[string]func(context.Context, *node.Node, settings) error{
	"gateway":  runGateway,
	"pricing":  runPricing,
	"booking":  runBooking,
	"capacity": runCapacity,
	"ledger":   runLedger,
	"desk":     runDesk,
}

// Run runs the service that args name, until ctx ends.
func Run(ctx context.Context, n *node.Node, args []string) error {
	if len(args) == 0 || roles[args[0]] == nil {
		return errors.New("usage: larkspur gateway|pricing|booking|capacity|ledger|desk -listen ADDRESS [flags]")
	}
	var s settings
	flags := flag.NewFlagSet("larkspur "+args[0], flag.ContinueOnError)
	list := func(name, usage string, into *[]string) {
		flags.Func(name, usage+", with commas between", func(v string) error {
			*into = strings.Split(v, ",")
			return nil
		})
	}
	flags.StringVar(&n.Name, "name", args[0], "this instance's name")
	flags.StringVar(&n.Address, "listen", "127.0.0.1:7000", "HOST:PORT, or tls://HOST:PORT")
	list("pricing", "pricing's addresses", &s.pricing)
	list("booking", "this region's booking shards", &s.booking)
	list("capacity", "capacity's shards", &s.capacity)
	list("ledger", "the ledger's shards", &s.ledger)
	list("desks", "the desks to consult", &s.desks)
	list("regions", "the same booking shard in the other regions", &s.regions)
	flags.IntVar(&s.heapMB, "heap", 0, "megabytes of past rulings for a desk to keep")
	flags.IntVar(&s.planners, "planners", 0, "how many goroutines of a desk plan routes, without rest")
	flags.IntVar(&s.scrutiny, "scrutiny", 0, "how many routes a desk plans before each ruling; one takes about 50 µs")
	flags.StringVar(&s.journal, "journal", "", "a `file` to which a desk syncs its rulings, without making callers wait")
	if err := flags.Parse(args[1:]); err != nil {
		return err
	}
	if err := roles[args[0]](ctx, n, s); err != nil {
		return fmt.Errorf("%s: %w", n.Name, err)
	}
	return nil
}

func checkPaperwork(text, shipment string) error {
	if !paper.Valid(text, shipment) {
		return status.Errorf(codes.InvalidArgument, "the paperwork for %q is damaged", shipment)
	}
	return nil
}
