// Package scaler sizes the Deployment of a cluster's workers by the tasks that are waiting for them.
//
// A HorizontalPodAutoscaler would need an adapter for a custom metric, and cannot scale to none. Commands tell the recorders
// how many tasks they have, so the controller asks those, and sets the number of replicas itself.
//
// Two controllers may run at once. Each adds workers only for the tasks that are waiting now, and removes them only once
// it has seen fewer for the whole of Idle, so the two cannot undo each other's changes.
package scaler

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/platform/kube/api"
	"reprise.dev/reprise/internal/store/client"
)

// A Policy says how many workers there may be.
type Policy struct {
	Min, Max int
	// Idle is how long a worker stays after the tasks have fallen. What it has kept makes the next question quick.
	Idle time.Duration
}

const (
	every = time.Second
	// tasksPerWorker is a few seconds of work for a large machine, which is about how long another takes to start.
	tasksPerWorker = 32
	// startTimeout is how long commands are told to wait for workers of which none has appeared.
	startTimeout = 3 * time.Minute
)

// A Scaler keeps one Deployment.
type Scaler struct {
	Policy
	API       *api.Client
	Namespace string
	Cluster   *client.Cluster
	Log       *slog.Logger

	neededAt  []time.Time // for each number of workers, when so many were last needed
	lackSince time.Time   // since when workers have been needed, and none has been connected
}

// Run scales until ctx ends.
func (s *Scaler) Run(ctx context.Context) {
	path := "/apis/apps/v1/namespaces/" + s.Namespace + "/deployments/reprise-worker/scale"
	for failed := false; client.Sleep(ctx, every); {
		var scale struct{ Spec struct{ Replicas int } }
		err := s.API.Get(ctx, path, &scale)
		// Commands wait for a cluster whose scaler calls, so one that cannot act does not say that it is one.
		tasks, connected := s.ask(ctx, err == nil && !failed && (s.lackSince.IsZero() || time.Since(s.lackSince) < startTimeout))
		if want := s.decide(time.Now(), scale.Spec.Replicas, tasks, connected); err == nil && want != scale.Spec.Replicas {
			s.Log.Info("scaling the workers", "from", scale.Spec.Replicas, "to", want, "tasks", tasks)
			err = s.API.Patch(ctx, path, api.Map{"spec": api.Map{"replicas": want}})
		}
		if err != nil && !failed && ctx.Err() == nil {
			s.Log.Warn("cannot scale the workers", "error", err)
		}
		failed = err != nil
	}
}

// ask returns the most tasks that any recorder knows of, and whether any has a worker.
func (s *Scaler) ask(ctx context.Context, canScale bool) (tasks int, connected bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*every)
	defer cancel()
	answers := make([]client.Workers, len(s.Cluster.Recorders))
	var asking sync.WaitGroup
	for i, r := range s.Cluster.Recorders {
		asking.Go(func() { answers[i], _ = r.Workers(ctx, client.Demand{Scaler: canScale}) }) // one that is down knows of none
	}
	asking.Wait()
	for _, a := range answers {
		tasks, connected = max(tasks, a.Tasks), connected || len(a.Names) > 0
	}
	return tasks, connected
}

// decide returns how many workers there should be.
func (s *Scaler) decide(now time.Time, replicas, tasks int, connected bool) int {
	if s.neededAt == nil { // what was needed before this controller started is not known
		s.neededAt = slices.Repeat([]time.Time{now}, s.Max+1)
	}
	needed := min(max((tasks+tasksPerWorker-1)/tasksPerWorker, s.Min), s.Max)
	for n := range needed + 1 {
		s.neededAt[n] = now
	}
	if connected || max(needed, replicas) == 0 {
		s.lackSince = time.Time{}
	} else if s.lackSince.IsZero() {
		s.lackSince = now
	}
	want := max(min(replicas, s.Max), needed)
	for want > needed && now.Sub(s.neededAt[want]) >= s.Idle {
		want--
	}
	return want
}
