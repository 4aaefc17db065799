package inject

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/mode"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/client"
)

// A Switch sets how much of a fleet's services is recorded. It needs a client's certificate, and not an injector's.
type Switch struct{ fleet *client.Fleet }

// OpenSwitch returns the switch of a fleet. It connects when first used.
func OpenSwitch(cfg *config.Config) (*Switch, error) {
	fleet, err := client.Dial(cfg, config.RoleClient, cfg.Home())
	return &Switch{fleet}, err
}

// Close closes the switch's connections.
func (s *Switch) Close() { s.fleet.Close() }

// A ModeReach is how far an order was seen to go.
type ModeReach struct {
	Hosts     int      // that it is for, and that have confirmed it
	Unreached []string // as in a Reach
	Processes int      // on those that have
	Old       int      // as in a mode.Effect
}

// List returns all the orders that have been given.
func (s *Switch) List(ctx context.Context) (mode.Orders, error) {
	_, orders, err := s.look(ctx)
	return orders, err
}

func (s *Switch) look(ctx context.Context) (now int64, orders mode.Orders, err error) {
	now, seen, err := readBoard(ctx, s.fleet)
	if err != nil {
		return 0, nil, fmt.Errorf("no cluster can be reached: %w", err)
	}
	return now, mode.Gather(seen.Read(board.Modes)), nil
}

// Set gives an order, whose time it fills in, and waits until each of its hosts that can be reached has passed it on.
func (s *Switch) Set(ctx context.Context, o *mode.Order) (*ModeReach, error) {
	now, earlier, err := s.look(ctx)
	if err != nil {
		return nil, err
	}
	o.Given = now
	if len(earlier) > 0 {
		o.Given = max(now, earlier[len(earlier)-1].Given+1)
	}
	encoded, err := json.Marshal(o)
	if err != nil {
		return nil, err
	}
	const never = math.MaxInt64 / 2
	var reach ModeReach
	notice := &api.Notice{Key: board.Modes + o.Key(), Value: encoded, Posted: o.Given, Expires: never}
	failures, unlisted := broadcast(ctx, s.fleet, notice, now, func(hosts []string, receipts *board.Board) bool {
		reach = tallyModes(o, hosts, receipts.Read(board.ModeReceipts))
		return len(reach.Unreached) == 0
	})
	if reach.Hosts == 0 && !slices.Contains(failures, nil) {
		return nil, fmt.Errorf("no recorder confirmed it; see 'reprise mode' for whether one heard: %w", errors.Join(failures...))
	}
	reach.Unreached = append(reach.Unreached, unlisted...)
	return &reach, ctx.Err()
}

func tallyModes(o *mode.Order, hosts []string, receipts map[string][]byte) (reach ModeReach) {
	for _, host := range hosts {
		var r mode.Receipt
		switch {
		case !o.Reaches(host):
		case json.Unmarshal(receipts[host], &r) != nil || r[o.Key()].Given < o.Given:
			reach.Unreached = append(reach.Unreached, host)
		default:
			reach.Hosts++
			reach.Processes += r[o.Key()].Processes
			reach.Old += r[o.Key()].Old
		}
		delete(receipts, host) // as in tally
	}
	return reach
}
