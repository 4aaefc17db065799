//go:build knownissues

package agent_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"reprise.dev/reprise/internal/must"
)

// O64 in journal/bugs.
func TestKnownIssueAHostThatBootsWhileCutOffRecordsNothing(t *testing.T) {
	f := start(t, "us")
	agent := f.agent("web", "us")
	f.awaitPromise(0)
	for _, r := range f.recorders {
		r.kill()
	}
	must.Do(t, os.RemoveAll(agent.kill().hostDir))
	agent.start()
	time.Sleep(8 * time.Second) // 0.5 gave up on its recorders within that
	if _, err := os.Stat(filepath.Join(agent.dir, "ready")); err != nil {
		t.Errorf("its services cannot be recorded: %v", err)
	}
}
