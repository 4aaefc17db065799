package simkernel

import (
	"math/rand/v2"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/faultmatch"
)

// A live judge is given random rules and messages, and its lists go through a log. A last message is then a guess just if that judge would fire on it.
func TestAMessageThatALiveFaultWouldMeetIsAGuess(t *testing.T) {
	counts := map[bool]int{}
	for seed := range uint64(500) {
		rng := rand.New(rand.NewPCG(seed, 0))
		pick := func(texts ...string) abi.Name { return abi.NameOf(texts[rng.IntN(len(texts))]) }
		w, p := underFault(abi.Rule{Kind: abi.Drop, To: abi.NameOf("nobody")}, 1, false)
		var rules []abi.Rule
		for id := range 1 + rng.Uint64N(2) {
			start := rng.Int64N(60)
			rules = append(rules, abi.Rule{
				ID: id + 1, Kind: []abi.FaultKind{abi.Delay, abi.Drop, abi.Error, abi.Partition, abi.Disk}[rng.IntN(5)], Start: start, Until: start + rng.Int64N(80),
				From: pick("", "client", "other"), To: pick("", "server", "client"), Mutual: rng.IntN(2) == 0, Nth: rng.Uint64N(2), Odds: abi.Certain, Text: pick("a fault"),
			})
		}
		live, list := &faultmatch.Judge{Self: *PartyOf(p.Process)}, make([]byte, faultmatch.MaxList)
		arrives := func(now int64) bool { return live.Arrival(now, faultmatch.Datagram, w.parties[1], nil) != nil }
		live.Load(rules)
		p.Standing.Take(&abi.Record{Data: live.List(list, 0)})
		earlier := rng.Int64N(50)
		if rng.IntN(4) == 0 {
			live.Load(rules[1:])
		} else {
			arrives(earlier)
		}
		p.Standing.Take(&abi.Record{Time: earlier, Data: live.List(list, earlier)})

		now := earlier + rng.Int64N(50)
		r := p.model(now, question(unix.SYS_READ, 4, "room"))
		p.doubtStandingFaults(&r)
		fires := arrives(now)
		if counts[fires]++; strings.Contains(guessOf(p), "a fault") != fires {
			t.Errorf("seed %d: the fault fires: %v, and the guess is %q", seed, fires, guessOf(p))
		}
	}
	if counts[true] < 20 || counts[false] < 20 {
		t.Errorf("the faults fired so: %v", counts)
	}
}
