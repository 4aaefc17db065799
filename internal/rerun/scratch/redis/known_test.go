//go:build knownissues

package redis

import (
	"testing"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// believing-a-copy: the connection logged in before its checkpoint, as a user who may not delete.
func TestKnownIssueAUserWhoLoggedInBeforeTheLogMayDoAnything(t *testing.T) {
	if new(image).Premise(&engine.Request{Meaning: engine.Meaning{Statement: "del", Detail: &detail{args: []string{"del", "a"}}}}) == "" {
		t.Error("a command that the recording lacks has no premise")
	}
}
