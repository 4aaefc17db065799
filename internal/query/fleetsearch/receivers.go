package fleetsearch

import (
	"cmp"
	"context"
	"slices"

	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// A proxy may have passed a story's request to any of hundreds of processes. A few seconds of each one's log are read, in its own cluster.

type receiversOrder struct {
	Candidates []window.Candidate
	Requests   []window.Relayed
}

var receiversTask = task.Define("fleetsearch.receivers", func(ctx context.Context, env *task.Env, o receiversOrder) ([][]window.Receiver, error) {
	_, source, err := sourceOf(ctx, env, window.PlanOfCandidates(o.Candidates))
	if err != nil {
		return nil, err
	}
	return window.FindReceivers(ctx, o.Candidates, o.Requests, source)
})

// Receivers implements trace.Elsewhere.
func (e *Elsewhere) Receivers(ctx context.Context, candidates []window.Candidate, requests []window.Relayed) ([][]window.Receiver, error) {
	const chunksPerTask = 100
	slices.SortStableFunc(candidates, func(a, b window.Candidate) int { // a host's processes share their chunks
		return cmp.Or(cmp.Compare(a.Process.Cluster, b.Process.Cluster), cmp.Compare(a.Process.Host, b.Process.Host))
	})
	var tasks []task.Task[receiversOrder]
	for _, c := range candidates {
		if n := len(tasks); n == 0 || tasks[n-1].Cluster != c.Process.Cluster || tasks[n-1].Weight >= chunksPerTask {
			tasks = append(tasks, task.Task[receiversOrder]{Args: receiversOrder{Requests: requests}, Name: "the logs of " + c.Process.Host, Cluster: c.Process.Cluster})
		}
		t := &tasks[len(tasks)-1]
		t.Args.Candidates, t.Weight = append(t.Args.Candidates, c), t.Weight+uint64(len(c.Chunks))
	}
	all := make([][]window.Receiver, len(requests))
	return all, receiversTask.Run(ctx, e.dealer, tasks, task.Hooks[[][]window.Receiver]{Done: func(_ int, found [][]window.Receiver, _ string) error {
		for i := range min(len(found), len(all)) {
			all[i] = append(all[i], found[i]...)
		}
		return nil
	}})
}
