//go:build knownissues

package worker

import (
	"context"
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/task"
)

// unrelated is a chunk that a worker chooses for itself. No task names it.
var unrelated format.Hash

var fetchUnrelated = task.Define("test.unrelated", func(ctx context.Context, env *task.Env, _ int) ([]byte, error) {
	return plainChunk(ctx, env, unrelated)
})

// KB97 in journal/bugs.
func TestKnownIssueAWorkerIsLentTheKeyOfAChunkThatNoTaskNames(t *testing.T) {
	f := startFleet(t)
	agent := f.Dial(config.RoleAgent).Cluster("us")
	chunk := must.Get(agent.WrapChunk([32]byte{1}, []byte("a secret")))
	must.Do(t, agent.PutWrapped(t.Context(), chunk))
	unrelated = format.Hash(chunk.Label.Id)
	startWorker(t, f, "w1", "0.8")
	d := connect(t, f, "0.8")
	if got, _ := fetchUnrelated.One(t.Context(), d, task.Task[int]{}); got != nil && ranOnlyOnWorkers(d) {
		t.Errorf("the worker has read %q", got)
	}
}
