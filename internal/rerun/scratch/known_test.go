//go:build knownissues

package scratch

import (
	"testing"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/memcached"
	"reprise.dev/reprise/test/needs"
)

// N-backup-lacks-settings-and-idle-clients: another client polls with an UPDATE that matched no row live, and would now.
func TestKnownIssueAClientThatTheWALDoesNotShowMayWrite(t *testing.T) {
	needs.Programs(t)
	late := []statement{{1, "update stock set n = n + 1", "UPDATE 1", 100, 900, 0}, {2, "select n from stock", "2,SELECT 1", 1500, 1500, 0}}
	if _, guesses := rerunOnDump(t, 0, late, func(_ *Copy, s *engine.State) {
		s.IsLogged, s.LacksSettings = func(string) bool { return true }, nil
	}); guesses == "" {
		t.Error("a WAL with no other client's write is taken to show that there was no other client")
	}
}

// KB18-controls-are-samples: the key may have expired at 215 ms.
func TestKnownIssueAKeyMayExpireWhileARequestIsKeptBack(t *testing.T) {
	needs.Programs(t)
	if _, guesses := rerunOn(t, new(memcached.Engine), command.sentToMemcached, []command{{"get k", "END", 230, 200}}); guesses == "" {
		t.Error("the early request is given its miss")
	}
}
