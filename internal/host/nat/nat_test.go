package nat

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
)

// Ports are used again, the watch breaks off, and old entries are forgotten. An answer must never lack the true backend.
func TestAnAnswerHoldsTheTrueBackendOrIsNone(t *testing.T) {
	type connection struct {
		Flow
		id      uint32
		backend netip.AddrPort
		at      int64
	}
	answers := 0
	for seed := range uint64(200) {
		rng, table, live := rand.New(rand.NewPCG(seed, 1)), Table{}, map[Flow]connection{}
		var made []connection
		for now := int64(1); now < 60e6; now += rng.Int64N(1e6) + 1 {
			switch rng.IntN(12) {
			case 0:
				table.Reset(0)
			case 1, 2:
				table.Reset(now)
				for _, c := range live {
					table.Add(c.id, c.Flow, c.backend, now)
				}
			case 3:
				table.Forget(now - 10e6)
			default:
				from := netip.MustParseAddrPort(fmt.Sprintf("10.244.0.%d:%d", rng.IntN(2), 40000+rng.IntN(3)))
				f := Flow{From: from, To: netip.MustParseAddrPort("10.96.0.5:80")}
				if old, ok := live[f]; ok && rng.IntN(2) == 0 { // the end of an old entry may have no event
					table.End(old.id, f, now)
				}
				c := connection{f, rng.Uint32(), netip.MustParseAddrPort(fmt.Sprintf("10.0.0.%d:80", rng.IntN(4))), now}
				live[f], made = c, append(made, c)
				table.Add(c.id, f, c.backend, now)
			}
			for _, c := range made {
				open := live[c.Flow] == c
				found := table.Lookup(c.Flow, c.at, open)
				if found == nil && table.since != 0 && (open || c.at >= table.since) {
					t.Fatalf("seed %d: nothing is known of %+v, which was watched", seed, c)
				}
				if found != nil && !slices.ContainsFunc(found, func(t Translation) bool { return t.Backend == c.backend }) {
					t.Fatalf("seed %d: %+v is said to have led to %v", seed, c, found)
				}
				answers += min(len(found), 1)
			}
		}
	}
	if answers < 10_000 {
		t.Errorf("there were only %d answers", answers)
	}
}
