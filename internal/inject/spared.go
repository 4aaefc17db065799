package inject

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/judge"
)

// checkSpared refuses a fault that names two processes which are known to talk without tags. Both must have reported
// such traffic at one listener's address, since to either alone the other may as well be an outside peer.
func checkSpared(faults []fault.Fault, receipts map[string][]byte) error {
	type place struct{ listener, network string }
	var clients []fault.Stream
	servers := map[place][]fault.Stream{}
	for _, host := range slices.Sorted(maps.Keys(receipts)) {
		var r fault.Receipt
		if json.Unmarshal(receipts[host], &r) != nil {
			continue
		}
		for _, s := range r.Streams {
			if at := (place{s.Listener, s.Network}); s.Dialled {
				clients = append(clients, s)
			} else {
				servers[at] = append(servers[at], s)
			}
		}
	}
	for _, client := range clients {
		for _, server := range servers[place{client.Listener, client.Network}] {
			if !client.Unlisted && !server.Unlisted { // the tags were only late, or an unrecorded process shares the port
				continue
			}
			a, b := partyOf(client), partyOf(server)
			for _, f := range faults {
				if rule := f.Rule(0, 0); judge.Spares(&rule, &a, &b) || judge.Spares(&rule, &b, &a) {
					return fmt.Errorf("no fault was applied, since %q would spare some connections: those from %q to %q at %q get no tags, "+
						"and each end takes the other for outside; leave out the sender, or add outside to from", f, client.Name, server.Name, client.Listener)
				}
			}
		}
	}
	return nil
}

func partyOf(s fault.Stream) judge.Party {
	return judge.Party{Name: abi.NameOf(s.Name), Service: abi.NameOf(s.Service), Cluster: abi.NameOf(s.Cluster)}
}
