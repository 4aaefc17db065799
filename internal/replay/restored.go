package replay

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/format"
	tasks "reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// An epoch that no cache has must be replayed by one machine, with the whole fleet's memory. That is to happen once. So a task that
// has replayed a segment in the place of its frames stores all that it read, in the segment's own cluster. The segment is then RESTORED:
// any later task recalls those reads, and runs it alone.
//
// Invariant: stored reads are used only if they have every unkept read of the events that their user will replay. A replay takes a
// read that it lacks for damage. See journal/rebuilding-reads.md.

// A restoring names the stored reads that would serve a planned segment.
type restoring struct {
	Cluster string
	Key     format.Hash
	Reach   reach
}

// A reach is how much of a segment some reads are of: all its events through Last, and all that were stamped by Time, which may be 0.
type reach struct {
	Last uint64
	Time int64
}

// allReads is what is stored.
type allReads struct {
	Reach reach
	Reads []window.Read
}

// restoringOf returns that of a segment. If its plan has not been cut, fewer events than it lists may be replayed.
func restoringOf(plan *window.Manifest, isCut bool, s *window.Segment) restoring {
	r := restoring{s.Process.Cluster, format.Sum(fmt.Append(nil, "all ", keyOf(s))), reach{Last: s.Last}}
	if !isCut {
		r.Reach.Time = plan.CutOf(s)
	}
	return r
}

// recall returns the reads, if enough are stored.
func (r restoring) recall(ctx context.Context, env *tasks.Env) ([]window.Read, bool) {
	stored, _ := env.RecallIn(ctx, r.Cluster, r.Key) // nil does not decode
	all, err := tasks.Decode[allReads](stored)
	return all.Reads, err == nil && (all.Reach.Last >= r.Reach.Last || r.Reach.Time != 0 && all.Reach.Time >= r.Reach.Time)
}

// recallAll returns the Supply of those of some segments that are restored.
func recallAll(ctx context.Context, env *tasks.Env, wanted map[window.SegmentID]restoring) (supply window.Supply) {
	supply.Add(window.Supply{})
	var mu sync.Mutex
	var recalling errgroup.Group
	recalling.SetLimit(storedAtOnce)
	for id, r := range wanted {
		recalling.Go(func() error {
			reads, ok := r.recall(ctx, env)
			mu.Lock()
			defer mu.Unlock()
			if ok {
				supply.Covers[id], supply.Reads[id] = window.CoversAlone, reads
			}
			return nil
		})
	}
	_ = recalling.Wait() // none fails
	return supply
}

// A restorer gathers the reads of one task's segments. Nil gathers none.
type restorer struct {
	env    *tasks.Env
	wanted map[window.SegmentID]restoring

	mu       sync.Mutex
	gathered map[window.SegmentID]allReads
}

// recallFor adds to the Supply of an excerpt that is about to be written the stored reads of its other segments. It returns
// the restorer of those that the Supply had covered.
func recallFor(ctx context.Context, env *tasks.Env, plan *window.Manifest, isCut bool) *restorer {
	k := &restorer{env: env, wanted: map[window.SegmentID]restoring{}, gathered: map[window.SegmentID]allReads{}}
	others := map[window.SegmentID]restoring{}
	for id, s := range plan.SegmentsByID() {
		switch covered := plan.CoverOf(id) != window.CoversNothing; {
		case covered && !s.HasUploads(): // another plan may not know of those, and so need more reads
			k.wanted[id] = restoringOf(plan, isCut, s)
		case !covered && (s.IsUncached() || len(s.OuterFrames()) > 0):
			others[id] = restoringOf(plan, isCut, s)
		}
	}
	plan.Take(recallAll(ctx, env, others))
	return k
}

func (k *restorer) wants(s *window.Segment) bool {
	return k != nil && k.wanted[s.ID()] != restoring{}
}

// take is given all the reads of a segment that has been replayed to its end.
func (k *restorer) take(s *window.Segment, reads []window.Read) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.gathered[s.ID()] = allReads{reach{s.Last, k.wanted[s.ID()].Reach.Time}, reads}
}

// store keeps what was gathered by a replay that has ended with no divergence.
func (k *restorer) store(ctx context.Context) error {
	if k == nil || len(k.gathered) == 0 {
		return nil
	}
	return k.env.Fetching(ctx, func() error {
		var storing errgroup.Group
		storing.SetLimit(storedAtOnce)
		for id, all := range k.gathered {
			storing.Go(func() error {
				encoded, err := tasks.Encode(all)
				if err == nil {
					k.env.StoreIn(ctx, k.wanted[id].Cluster, k.wanted[id].Key, encoded)
				}
				return err
			})
		}
		return storing.Wait()
	})
}

type restoreArgs struct {
	Excerpt excerptArgs
	Supply  window.Supply
}

// restoreTask replays a group only for its reads.
var restoreTask = tasks.Define("replay.restore", func(ctx context.Context, env *tasks.Env, a restoreArgs) (keepResult, error) {
	x, err := a.Excerpt.fetch(ctx, env, a.Supply)
	if err != nil || len(x.Uncached) > 0 {
		return keepResult{}, err
	}
	err = x.Observe(ctx, Options{Only: x.restorer.wants, Progress: func(done, total uint64) { env.Progress(total+3*done, 4*total) }})
	if _, diverged := errors.AsType[*Divergence](err); diverged { // whoever needs the group meets that again, and reports it
		return keepResult{}, nil
	}
	return keepResult{true}, err
})

var recallTask = tasks.Define("replay.recall", func(ctx context.Context, env *tasks.Env, wanted map[window.SegmentID]restoring) (supply window.Supply, _ error) {
	err := env.Fetching(ctx, func() error {
		supply = recallAll(ctx, env, wanted)
		return ctx.Err()
	})
	return supply, err
})

// restore has a group replayed by whichever worker has the memory. Its segments are then asked for again.
func (r *Rebuilder) restore(ctx context.Context, g *Group, progress func(done, total uint64)) error {
	excerpt, err := r.plan.Excerpt(g.Run, nil)
	if err != nil {
		return err
	}
	t := taskFor(r, "restoring the reads of", g.Run, restoreArgs{excerptArgs{excerpt, r.isCut}, g.Supply})
	t.Near, t.Cores = "", max(1, len(g.Run)/2)
	if err := restoreTask.Run(ctx, r.dealer, []tasks.Task[restoreArgs]{t}, tasks.Hooks[keepResult]{Progress: progress}); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for id := range g.Supply.Covers {
		delete(r.restored, id)
	}
	return nil
}

// addRestored adds to a group's Supply the reads of its segments that are restored, for a reader that is no task. It reports whether all were still stored.
func (r *Rebuilder) addRestored(ctx context.Context, g *Group) (all bool, _ error) {
	wanted := map[window.SegmentID]restoring{}
	for _, s := range g.Run {
		if r.isRestored(s.ID()) {
			wanted[s.ID()] = restoringOf(r.plan, r.isCut, s)
		}
	}
	if len(wanted) == 0 {
		return true, nil
	}
	supply, err := recallTask.One(ctx, r.dealer, taskFor(r, "recalling the reads of", g.Run, wanted))
	g.Supply.Add(supply)
	var gone []window.SegmentID
	for id := range wanted {
		if supply.Covers[id] == window.CoversNothing {
			gone = append(gone, id)
		}
	}
	r.Fail(gone...)
	return len(gone) == 0, err
}
