//go:build knownissues

package scratch

import (
	"testing"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/stores"
	"reprise.dev/reprise/test/needs"
)

// N-backup-lacks-settings-and-idle-clients: the two values are now held at once.
func TestKnownIssueRedisMayHaveALimitOnItsMemory(t *testing.T) {
	needs.Programs(t)
	_, guesses := rerunOnRedis(t, "", []command{
		{"del x y", ":0", 150, 150}, {"setrange x 6000000 a", ":6000001", 200, 500}, {"del x", ":1", 210, 510},
		{"setrange y 6000000 a", ":6000001", 400, 400}, {"del y", ":1", 900, 900},
	})
	if guesses == "" {
		t.Error("the store is taken to have room for twice what it ever held")
	}
}

// N-backup-lacks-settings-and-idle-clients: another client polls with an UPDATE that matched no row live, and would now.
func TestKnownIssueAClientThatTheWALDoesNotShowMayWrite(t *testing.T) {
	needs.Programs(t)
	late := []statement{{1, "update stock set n = n + 1", "UPDATE 1", 100, 900, 0}, {2, "select n from stock", "2,SELECT 1", 1500, 1500, 0}}
	if _, guesses := rerunOnDump(t, 0, late, func(_ *store, s *engine.State) {
		s.IsLogged, s.LacksSettings = func(string) bool { return true }, nil
	}); guesses == "" {
		t.Error("a WAL with no other client's write is taken to show that there was no other client")
	}
}

// QS2-slow-queries-on-a-copy
func TestKnownIssueAFewMillisecondsMoreWorkAreAGuess(t *testing.T) {
	r := request("", 0, 200, 0)
	r.Subjects = []string{"stock"}
	x := &exchange{call: call{Request: r}, twin: &step{Request: r, work: 100}, due: 200}
	if x.findOtherWork(engine.Answer{Work: 30_000}) == nil {
		t.Error("a query that now works for 30 ms keeps its recorded 0.2 ms")
	}
}

// O19-short-moves-and-close-swaps: the stall may have begun at any time after the first request's answer.
func TestKnownIssueAShortMoveTowardsAStallOfACopiedStoreIsAGuess(t *testing.T) {
	quick := &stores.Sample{Sent: 0, Ended: 1000, Answered: true}
	if stores.HealthOf([]*stores.Sample{quick, {Sent: 700_000, Ended: 1_700_000, Answered: true}}).Doubt(quick, 40_000) == "" {
		t.Error("the store is taken to be well 40 ms after it last was")
	}
}
