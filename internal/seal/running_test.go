package seal_test

import (
	"testing"

	"reprise.dev/reprise/internal/roster"
	"reprise.dev/reprise/internal/seal"
)

// D4: a copy of a machine's disk boots while the machine is cut off from the recorders.
func TestAReplacedMachineThatSaysItRunsIsAwaited(t *testing.T) {
	const later = 60_000_000
	f := newFleet()
	f.join("a", 1, "10.0.0.1", 0)
	f.say("a", 1, 90, born(8, "a", 10, 90))
	f.Roster = f.Roster.Admit(roster.Applicant{Host: "a", Incarnation: 2, Asked: 100, Address: "10.0.0.2", Succeeds: 1}, 100)
	f.sayAs("a", 2, 150, 900).Lost = "the host restarted"
	f.Roster = f.Roster.StillRuns("a", 1, 0, later, later)
	f.want(t, 200, 900, seal.Partial)
	if doubted := f.Disproved(); len(doubted.Around(200, 900)) > 0 {
		t.Errorf("only the seals of %v are void", doubted)
	}
}
