package inject

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
)

// blindSpots are where the hosts' receipts say that faults cannot do what they say.
type blindSpots struct {
	connections []connection   // between two recorded processes that take each other for outside
	unheld      []fault.Stream // the processes that read a socket whose input cannot be held
}

type connection struct{ client, server *fault.Stream }

// findBlindSpots pairs the streams without tags. Both ends must have reported one, since to either alone the other may as
// well be an outside peer. They have one listener's address; or, through NAT, a TCP proxy or a Unix socket, they began with the same bytes.
func findBlindSpots(receipts map[string][]byte) (b blindSpots) {
	type place struct{ listener, network string }
	var clients []*fault.Stream
	byPlace, byOpening := map[place][]*fault.Stream{}, map[uint32][]*fault.Stream{}
	for _, host := range slices.Sorted(maps.Keys(receipts)) {
		var r fault.Receipt
		if json.Unmarshal(receipts[host], &r) != nil {
			continue
		}
		for i := range r.Streams {
			switch s := &r.Streams[i]; {
			case s.Unheld:
				b.unheld = append(b.unheld, *s)
			case s.Dialled:
				clients = append(clients, s)
			default:
				if at := (place{s.Listener, s.Network}); s.Listener != "" { // the server of a Unix stream reports none
					byPlace[at] = append(byPlace[at], s)
				}
				for _, digest := range s.Openings {
					byOpening[digest] = append(byOpening[digest], s)
				}
			}
		}
	}
	for _, client := range clients {
		considered := map[*fault.Stream]bool{}
		consider := func(server *fault.Stream, blind bool) {
			if blind && !considered[server] && !(client.Headed && server.Headed) {
				b.connections = append(b.connections, connection{client, server})
			}
			considered[server] = true
		}
		for _, server := range byPlace[place{client.Listener, client.Network}] {
			consider(server, client.Unlisted || server.Unlisted) // or else the tags were only late, or an unrecorded process shares the port
		}
		for _, digest := range client.Openings {
			for _, server := range byOpening[digest] {
				consider(server, true)
			}
		}
	}
	return b
}

// spares says what a fault cannot reach, or returns "".
func (b *blindSpots) spares(f fault.Fault) string {
	rule := f.Rule(0, 0)
	for _, c := range b.connections {
		client, server := partyOf(c.client), partyOf(c.server)
		if faultmatch.Spares(&rule, &client, &server) || faultmatch.Spares(&rule, &server, &client) {
			return fmt.Sprintf("those from %q to %q at %q get no tags, and each end takes the other for outside; leave out the sender, or add outside to from",
				c.client.Name, c.server.Name, c.client.Listener)
		}
	}
	for i := range b.unheld {
		if p := partyOf(&b.unheld[i]); faultmatch.HoldsInput(&rule, &p) {
			return fmt.Sprintf("%q reads a socket that blocks, or that it polls in a way that no fault can hold; aim the fault at other processes, or at a method",
				b.unheld[i].Name)
		}
	}
	return ""
}

// checkSpared refuses faults if one is known to spare some of the traffic that it names.
func checkSpared(faults []fault.Fault, receipts map[string][]byte) error {
	blind := findBlindSpots(receipts)
	for _, f := range faults {
		if why := blind.spares(f); why != "" {
			return fmt.Errorf("no fault was applied, since %q would spare some connections: %s", f, why)
		}
	}
	return nil
}

// failedOrders says of each order what it has been found to spare since it was applied, if anything.
func failedOrders(orders []fault.Order, receipts map[string][]byte) map[uint64]string {
	blind, found := findBlindSpots(receipts), map[uint64]string{}
	for _, o := range orders {
		if why := blind.spares(o.Fault); why != "" {
			found[o.ID] = why
		}
	}
	return found
}

func partyOf(s *fault.Stream) faultmatch.Party {
	return faultmatch.Party{Name: abi.NameOf(s.Name), Service: abi.NameOf(s.Service), Cluster: abi.NameOf(s.Cluster)}
}
