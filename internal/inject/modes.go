package inject

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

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

// A ModeListing is the orders that stand on the recorders' boards, or on any host.
type ModeListing struct {
	Orders mode.Orders
	// Lacking has, for each order that the recorders do not serve, the hosts that it is for and that have not got it.
	Lacking map[mode.Order][]string
	Doubt

	now, rank int64 // the rank is above that of every order
}

// List returns all the orders that have been given.
func (s *Switch) List(ctx context.Context) (ModeListing, error) {
	now, seen, err := readBoard(ctx, s.fleet)
	if err != nil {
		return ModeListing{}, fmt.Errorf("no cluster can be reached: %w", err)
	}
	served, obeyed := mode.Gather(seen.Read(board.Modes)), mode.GatherObeyed(seen.Read(board.ObeyedModes))
	l := ModeListing{Lacking: map[mode.Order][]string{}, Doubt: doubtOf(seen, board.ObeyedModes), now: now, rank: now}
	all := map[mode.Order]bool{}
	for _, o := range served {
		all[o], l.rank = true, max(l.rank, o.Given+1)
	}
	for _, orders := range obeyed {
		for _, o := range orders {
			all[o], l.rank = true, rankAbove(l.rank, o.Given, now)
		}
	}
	l.Orders = mode.Remember(slices.Collect(maps.Keys(all))).Standing
	for _, o := range l.Orders {
		if !slices.Contains(served, o) {
			l.Lacking[o] = hostsWhere(obeyed, func(host string, orders mode.Orders) bool {
				return o.Reaches(host) && !slices.ContainsFunc(orders, func(own mode.Order) bool { return own.Key() == o.Key() && own.Mode == o.Mode })
			})
		}
	}
	receipts := seen.Read(board.ModeReceipts) // which may come before a host's word on what it obeys
	listed := listedHosts(seen)
	l.Behind = hostsWhere(obeyed, func(host string, orders mode.Orders) bool {
		var r mode.Receipt
		_ = json.Unmarshal(receipts[host], &r) // most hosts have none
		return slices.Contains(listed, host) && slices.ContainsFunc(served, func(o mode.Order) bool {
			taken := func(own mode.Order) bool { return own.Key() == o.Key() && own.Given >= o.Given }
			return o.Reaches(host) && !slices.ContainsFunc(orders, taken) && r[o.Key()].Given != o.Given
		})
	})
	return l, nil
}

// Dormant returns the orders that some recorder has stored, that would stand beside those of a listing, and that nobody serves
// or obeys. A recorder that has lost its machine's memory serves a stored order only once a host confirms it.
func (s *Switch) Dormant(ctx context.Context, l ModeListing) mode.Orders {
	ctx, cancel := context.WithTimeout(ctx, client.DeadAfter)
	defer cancel()
	stored := make([]mode.Orders, len(s.fleet.Clusters))
	var reading sync.WaitGroup
	for i, cluster := range s.fleet.Clusters {
		reading.Go(func() {
			listing, _ := cluster.List(ctx, client.TopicFaults, l.now, math.MaxInt64) // one that fails has no entries
			for _, e := range listing.Entries {
				if n := new(api.Notice); proto.Unmarshal(e.Summary, n) == nil && strings.HasPrefix(n.Key, board.Modes) {
					stored[i] = append(stored[i], mode.Gather(map[string][]byte{n.Key: n.Value})...)
				}
			}
		})
	}
	reading.Wait()
	standing := mode.Remember(slices.Concat(append(stored, l.Orders)...)).Standing.InForce()
	return slices.DeleteFunc(standing, func(o mode.Order) bool {
		return slices.ContainsFunc(l.Orders, func(known mode.Order) bool { return known.Key() == o.Key() && known.Mode == o.Mode })
	})
}

// Set gives an order, whose time it fills in, and waits until each of its hosts that can be reached has passed it on.
func (s *Switch) Set(ctx context.Context, o *mode.Order) (*ModeReach, error) {
	earlier, err := s.List(ctx)
	if err != nil {
		return nil, err
	}
	now := earlier.now
	o.Given = earlier.rank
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
		case json.Unmarshal(receipts[host], &r) != nil || r[o.Key()].Given != o.Given:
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
