//go:build knownissues

package scratch

import (
	"testing"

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
