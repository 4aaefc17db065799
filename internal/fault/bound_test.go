package fault

import (
	"math/rand/v2"
	"testing"

	"reprise.dev/reprise/internal/shim/faultmatch"
)

// A process restarts, moves between two hosts, and sees them reboot, while messages come. The fault fires once at most.
// If it has not fired by the nth message, some life has said that it failed, and that happens only after a move or a reboot.
func TestAnNthFiresOnceOrSaysThatItFailed(t *testing.T) {
	const nth = 5
	plan := rules(t, `{kind: drop, to: b, nth: 5, for: 1h}`)
	for seed := range uint64(300) {
		dice := rand.New(rand.NewPCG(seed, 0))
		var folders [2]faultmatch.Counts
		host, messages, fired, failed, displaced := 0, 0, 0, false, false
		for life := range int64(6) {
			j := &faultmatch.Judge{Self: *party("b"), Born: life}
			j.Load(plan)
			j.Bind(&folders[host])
			for range dice.IntN(4) {
				messages++
				fired += len(picks(j, 1))
			}
			if failed = failed || j.Uncounted != 0 && j.Failure(make([]byte, faultmatch.MaxNote)) != nil; j.Counted {
				folders[host] = j.Counts()
			}
			switch dice.IntN(6) {
			case 0:
				host, displaced = 1-host, true
			case 1:
				folders[host], displaced = faultmatch.Counts{}, true
			}
		}
		if fired > 1 || messages >= nth && fired == 0 && !failed || failed && !displaced {
			t.Errorf("seed %d: of %d messages it fired on %d; it failed: %v; the process was displaced: %v", seed, messages, fired, failed, displaced)
		}
	}
}

// So it is once the fleet's time has been set back.
func TestAnOrderOutranksAClearingThatIsDatedLater(t *testing.T) {
	o := Order{Fault: Fault{Kind: "drop"}, ID: 1, Applied: 10, Outranks: 5001}
	b := Bulletin{Orders: []Order{o}, Cleared: 5000}
	plan := b.Plan(nil, 20)
	if b.Ends(&o) || len(plan) != 1 || plan[0].Start != 10 {
		t.Fatalf("the plan is %+v", plan)
	}
	if b.Cleared = 5002; !b.Ends(&o) || len(b.Plan(plan, 30)) > 0 {
		t.Error("the next clearing does not end it")
	}
}
