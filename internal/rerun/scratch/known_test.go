//go:build knownissues

package scratch

import (
	"testing"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/test/needs"
)

// The server may have a lock_timeout that no dump holds, and the recording has no wait that would show it.
func TestKnownIssueADumpLacksTheServersTimeouts(t *testing.T) {
	needs.Programs(t)
	_, guesses := rerunOnPostgres(t, 0, []statement{
		{1, "begin", "BEGIN", 200, 200, 0},
		{1, "lock stock", "LOCK TABLE", 210, 210, 0},
		{1, "commit", "COMMIT", 220, 30_000, 0},
		{2, "select n from stock", "1,SELECT 1", 300, 300, 0},
	})
	if guesses == "" {
		t.Error("a new wait of half a minute is taken not to time out")
	}
}

// QS2-slow-queries-on-a-copy
func TestKnownIssueALittleMoreWorkIsAGuess(t *testing.T) {
	r := request("", 0, 200, 0)
	r.Subjects = []string{"stock"}
	x := &exchange{call: call{Request: r}, twin: &step{Request: r, work: 100}, due: 200}
	if x.findOtherWork(engine.Answer{Work: 80_000}) == nil {
		t.Error("a query that now works for 80 ms keeps its recorded 0.2 ms")
	}
}

// QS8-copy-takes-utc
func TestKnownIssueATimeWithNoZoneIsAGuess(t *testing.T) {
	needs.Programs(t)
	_, guesses := rerunOnPostgres(t, 0, []statement{
		{1, "select to_timestamp(n * 36000) < '1970-01-02' from stock", "t,SELECT 1", 100, 300, 0},
		{2, "update stock set n = 2", "UPDATE 1", 200, 200, 0},
	})
	if guesses == "" {
		t.Error("midnight is taken to be that of UTC, though nothing gives the server's zone")
	}
}
