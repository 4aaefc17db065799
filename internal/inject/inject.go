// Package inject applies faults to a live fleet, lists them and clears them. It sets services' modes in the same way.
//
//	a bulletin on the recorders' boards -> each agent -> the plan in its host's page -> services
//
// Each agent answers with a receipt, by the same boards. Nothing here has to keep running:
// a service ends each fault by its own clock.
package inject

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/fault/coverage"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/client"
)

const (
	// replyTimeout is how long a cluster has to answer, and then a host to send its receipt.
	replyTimeout = 5 * time.Second
	// linger is how long a bulletin outlives its last fault, so that a brief one is still heard of.
	linger = 10 * time.Second
)

// A Controller injects faults into one fleet.
type Controller struct {
	fleet   *client.Fleet
	enabled bool
}

// Open returns the controller of a fleet. It connects when first used.
func Open(cfg *config.Config) (*Controller, error) {
	fleet, err := client.Dial(cfg, config.RoleInjector, cfg.Home())
	if err != nil {
		return nil, err
	}
	return &Controller{fleet, cfg.Faults}, nil
}

// Close closes the controller's connections.
func (c *Controller) Close() { c.fleet.Close() }

// A Reach is how far a bulletin was seen to go.
type Reach struct {
	Hosts     int
	Unreached []string                 // hosts, and clusters whose hosts could not be listed; they may hear later
	Disabled  []string                 // hosts whose config does not allow faults
	Aimed     map[uint64]int           // how many processes each order names
	Senders   map[uint64]int           // and how many it names as a sender
	Findings  map[uint64]fault.Finding // of the orders that were applied or cleared
	noRoom    []uint64                 // orders that some host has heard of, and not put in force
}

// Apply puts faults in force, and waits until every host that can be reached has them.
func (c *Controller) Apply(ctx context.Context, faults []fault.Fault) ([]fault.Order, *Reach, error) {
	if !c.enabled {
		return nil, nil, errors.New("fault injection is off; to allow it, set faults: true in the config here and on the hosts")
	}
	seen, err := c.lookWithFlows(ctx)
	if err != nil {
		return nil, nil, err
	}
	now := seen.now
	if n := len(seen.Plan(nil, now)); n+len(faults) > abi.MaxRules {
		return nil, nil, fmt.Errorf("%d faults are in force, and there is room for %d in all; wait, or run 'reprise fault clear'", n, abi.MaxRules)
	}
	var b fault.Bulletin
	expires, survey, findings := now, coverage.Read(seen.receipts), map[uint64]fault.Finding{}
	for _, f := range faults {
		o := fault.Order{Fault: f, ID: 1<<28 + rand.Uint64N(15<<28), Applied: now} // eight hex digits
		if seen.rank > now {
			o.Outranks = seen.rank
		}
		findings[o.ID] = survey.Predict(f)
		if why := findings[o.ID].Failed; why != "" {
			return nil, nil, fmt.Errorf("no fault was applied, since %q would spare some connections: %s", f, why)
		}
		b.Orders, expires = append(b.Orders, o), max(expires, o.Expires())
	}
	id := b.Orders[0].ID
	b.Senders = coverage.Senders(seen.processes(), faults)
	reach, err := c.spread(ctx, fmt.Sprintf("%s%x", board.Faults, id), b, now, expires+linger.Microseconds(), func(r fault.Receipt) bool {
		_, heard := r.Aimed[id]
		return heard
	})
	if err == nil && slices.ContainsFunc(b.Orders, func(o fault.Order) bool { return slices.Contains(reach.noRoom, o.ID) }) {
		return nil, nil, c.withdraw(ctx, b.Orders, now, expires+linger.Microseconds())
	}
	if err != nil {
		return nil, nil, err
	}
	reach.Findings = findings
	return b.Orders, reach, nil
}

// withdraw takes back orders for which some host had no room, as when commands run together, and returns the error to report.
func (c *Controller) withdraw(ctx context.Context, orders []fault.Order, now, expires int64) error {
	var b fault.Bulletin
	for _, o := range orders {
		b.Withdrawn = append(b.Withdrawn, o.ID)
	}
	id := orders[0].ID
	_, err := c.spread(ctx, fmt.Sprintf("%s%x-withdrawn", board.Faults, id), b, now, expires, func(r fault.Receipt) bool {
		_, kept := r.Aimed[id]
		return !kept
	})
	return errors.Join(fmt.Errorf("other faults were applied meanwhile, and there is room for %d in all, so these have been withdrawn; wait, or run 'reprise fault clear'", abi.MaxRules), err)
}

// A Listing is the faults that are in force, are yet to begin, or have failed and just expired.
type Listing struct {
	Orders   []fault.Order
	Findings map[uint64]fault.Finding
	// Lacking has, for each order that the recorders have forgotten, the hosts that never had it and so never will.
	Lacking map[uint64][]string
	// Remaining has, for each order that was cleared, the hosts that have not confirmed that, and so still have it.
	Remaining map[uint64][]string
	Doubt
}

// List returns what the recorders and the hosts say is in force.
func (c *Controller) List(ctx context.Context) (Listing, error) {
	seen, err := c.look(ctx)
	if err != nil {
		return Listing{}, err
	}
	return seen.listing(), nil
}

// Clear ends every fault, and returns those that it knew of. It works even if faults are off.
func (c *Controller) Clear(ctx context.Context) ([]fault.Order, *Reach, error) {
	seen, err := c.look(ctx)
	if err != nil {
		return nil, nil, err
	}
	expires := seen.now + (fault.Longest + linger).Microseconds()
	reach, err := c.spread(ctx, board.Cleared, fault.Bulletin{Cleared: seen.rank}, seen.now, expires, func(r fault.Receipt) bool { return r.Cleared >= seen.rank })
	if err != nil {
		return nil, nil, err
	}
	listing := seen.listing()
	reach.Findings = listing.Findings
	return listing.Orders, reach, nil
}

// A sight is what one cluster's boards say of faults.
type sight struct {
	fault.Bulletin
	now      int64
	rank     int64 // above that of every order and every clearing
	receipts map[string][]byte
	obeyed   map[string]fault.Bulletin
	doubt    Doubt
}

// look asks the first cluster that answers.
func (c *Controller) look(ctx context.Context) (*sight, error) {
	now, seen, err := readBoard(ctx, c.fleet)
	if err != nil {
		return nil, fmt.Errorf("no cluster can be reached; faults that are in force will expire by themselves: %w", err)
	}
	s := &sight{Bulletin: fault.Gather(seen.Read(board.Faults)), now: now, receipts: seen.Read(board.Receipts), obeyed: obeyedFaults(seen), doubt: doubtOf(seen, board.ObeyedFaults)}
	s.rank = max(now, s.Cleared+1)
	for _, o := range s.Orders {
		s.rank = max(s.rank, o.Rank()+1)
	}
	for _, b := range s.obeyed {
		s.rank = rankAbove(s.rank, b.Cleared, now)
		for _, o := range b.Orders {
			s.rank = rankAbove(s.rank, o.Rank(), now)
		}
	}
	if s.rank-now < time.Second.Microseconds() { // the clusters' times differ a little
		s.now = s.rank
	}
	return s, nil
}

// processes lists those that the hosts have named.
func (s *sight) processes() (all []fault.Sender) {
	for _, host := range slices.Sorted(maps.Keys(s.obeyed)) {
		all = append(all, s.obeyed[host].Senders...)
	}
	return all
}

// confirmsEnd reports whether a host's receipt no longer has an order. That may come before its word on what it obeys.
func (s *sight) confirmsEnd(host string, order uint64) bool {
	var r fault.Receipt
	if json.Unmarshal(s.receipts[host], &r) != nil {
		return false
	}
	_, kept := r.Aimed[order]
	return !kept
}

func (s *sight) listing() Listing {
	l := Listing{Orders: slices.Clone(s.Orders), Findings: coverage.Read(s.receipts).Findings(), Lacking: map[uint64][]string{}, Remaining: map[uint64][]string{}, Doubt: s.doubt}
	has := func(orders []fault.Order, id uint64) bool {
		return slices.ContainsFunc(orders, func(o fault.Order) bool { return o.ID == id })
	}
	for _, host := range slices.Sorted(maps.Keys(s.obeyed)) {
		for _, o := range s.obeyed[host].Orders {
			switch {
			case s.Ends(&o) && s.confirmsEnd(host, o.ID):
				continue
			case s.Ends(&o):
				l.Remaining[o.ID] = append(l.Remaining[o.ID], host)
			case !has(l.Orders, o.ID):
				l.Lacking[o.ID] = hostsWhere(s.obeyed, func(_ string, b fault.Bulletin) bool { return !has(b.Orders, o.ID) })
			}
			if !has(l.Orders, o.ID) {
				l.Orders = append(l.Orders, o)
			}
		}
	}
	slices.SortStableFunc(l.Orders, func(a, b fault.Order) int { return cmp.Compare(a.Applied, b.Applied) })
	l.Orders = slices.DeleteFunc(l.Orders, func(o fault.Order) bool { return o.Expires() <= s.now && l.Findings[o.ID].Failed == "" })
	return l
}

// Spares says what a partition between two clusters would spare of the traffic that the hosts have lately reported.
func (c *Controller) Spares(ctx context.Context, from, to string) (fault.Finding, error) {
	seen, err := c.lookWithFlows(ctx)
	if err != nil {
		return fault.Finding{}, err
	}
	return coverage.Read(seen.receipts).Predict(fault.Fault{Kind: "partition", From: fault.Globs(from), To: fault.Globs(to)}), nil
}

// spread posts a bulletin in every cluster, and waits for the receipts that show it was heard.
func (c *Controller) spread(ctx context.Context, key string, b fault.Bulletin, now, expires int64, heard func(fault.Receipt) bool) (*Reach, error) {
	encoded, err := json.Marshal(b)
	if err != nil {
		return nil, err
	}
	notice := &api.Notice{Key: key, Value: encoded, Posted: max(now, b.Cleared), Expires: expires}
	var reach *Reach
	failures, unlisted := broadcast(ctx, c.fleet, notice, now, func(hosts []string, receipts *board.Board) bool {
		reach = tally(hosts, receipts.Read(board.Receipts), heard)
		return len(reach.Unreached) == 0
	})
	if reach.Hosts == 0 && !slices.Contains(failures, nil) {
		return nil, fmt.Errorf("no recorder confirmed it; see 'reprise fault list' for whether one heard: %w", errors.Join(failures...))
	}
	reach.Unreached = append(reach.Unreached, unlisted...)
	return reach, ctx.Err()
}

func tally(hosts []string, receipts map[string][]byte, heard func(fault.Receipt) bool) *Reach {
	reach := &Reach{Aimed: map[uint64]int{}, Senders: map[uint64]int{}}
	for _, host := range hosts {
		var r fault.Receipt
		switch {
		case json.Unmarshal(receipts[host], &r) != nil || !heard(r):
			reach.Unreached = append(reach.Unreached, host)
		case r.Disabled:
			reach.Disabled = append(reach.Disabled, host)
		default:
			reach.Hosts++
			for id, n := range r.Aimed {
				reach.Aimed[id] += n
				reach.Senders[id] += r.Senders[id]
			}
			reach.noRoom = append(reach.noRoom, r.NoRoom...)
		}
		delete(receipts, host) // it does not speak for another cluster's host of that name
	}
	return reach
}
