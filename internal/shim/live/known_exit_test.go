//go:build knownissues

package live

import (
	"os"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// O38-service-waits-for-its-agent: a writer that needs the agent's pages is as late as the agent.
func TestKnownIssueAnExitWaitsForTheFirstImage(t *testing.T) {
	b := newRecordingBench(t)
	reserve(t, sharedAt, abi.PageSize)
	b.clock.read()
	ring().Checkpoints, b.checkpoints.writer, b.budget.delegated = 1, int64(os.Getpid()), true
	b.awaitFirstImage()
	if b.checkpoints.askedAt != 0 {
		t.Error("it waited")
	}
}
