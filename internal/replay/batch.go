package replay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/tracee"
	tasks "reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// This is the worker's side of a replay that is dealt: one batch of segments, from an excerpt of the plan. dealt.go has the command's.
//
// Invariant: an outcome is stored only if its segment replayed exactly, and under the segment's Identity, which covers all
// that the replay read. So a stored outcome is what replaying again would give, in any window and for any batch.

func init() { tasks.Carry[*Divergence]() }

// batchArgs are the arguments of one task.
type batchArgs struct {
	Excerpt []byte
	Goals   []window.SegmentID
	Supply  window.Supply
	Logs    bool // the output is wanted
	// Together says that its goals have been exact alone, and that each sender is to check what its readers cached. See crosscheck.go.
	Together bool
	Ahead    bool // whatever fails will be tried again, so an error is only a Failure in the result
}

func (b *batchArgs) hasSenders() bool { return len(b.Supply.Covers) > 0 }

// A batchResult has an outcome for each goal that could be replayed.
type batchResult struct {
	Outcomes []segmentOutcome
	Uncached []window.SegmentID // those that need their senders; some may not be goals
	Diverged *Divergence        // the earliest; the outcomes are then of use only for their output
	Stop     *Divergence        // the earliest that is no data race
	Failure  string             // see Ahead

	// The worker's process, and what it had used in all when the task began and when it ended.
	Process      uint64
	Began, Ended Cost
}

// unreplayed returns how much of its task's weight has yet to be replayed, for want of frames.
func (r *batchResult) unreplayed(weight uint64) uint64 {
	if len(r.Uncached) == 0 {
		return 0
	}
	for _, o := range r.Outcomes {
		weight -= min(o.Events, weight)
	}
	return weight
}

// A segmentOutcome is an outcome, as it is sent and stored.
type segmentOutcome struct {
	Segment window.SegmentID
	Counts
	Recorded, Regenerated Digest
	State                 format.Hash
	Recalled              bool
	Exchanges             exchanges

	// Witnessed says that other segments of the window decide whether some write was made. Such an outcome is not stored.
	Witnessed        bool
	Unconfirmed      Unconfirmed
	UnconfirmedPeers []format.ProcessID

	Stdout, Stderr []byte  // each is packed
	AllOutput      bool    // those are all that the segment printed
	spooled        spooled // where they are instead, once the command has them
}

// standsAlone reports whether the outcome is the same in any window that has its segment.
func (o *segmentOutcome) standsAlone() bool { return !o.Witnessed && o.Unconfirmed == (Unconfirmed{}) }

var (
	thisProcess = rand.Uint64()
	spentSoFar  = meter()
)

var replayBatch = tasks.Define("replay.batch", func(ctx context.Context, env *tasks.Env, b batchArgs) (r batchResult, _ error) {
	r.Process, r.Began = thisProcess, spentSoFar()
	plan, err := window.ParseExcerpt(b.Excerpt)
	if err != nil {
		return r, err
	}
	t := &batchTask{batchArgs: b, env: env, plan: plan, result: &r, identities: map[window.SegmentID]format.Hash{}}
	if err = t.run(ctx); err != nil && b.Ahead {
		r.Outcomes, r.Failure, err = nil, err.Error(), ctx.Err()
	} else if err != nil && !errors.Is(err, tasks.ErrUnfit) {
		err = machineError{err}
	}
	r.Ended = spentSoFar()
	return r, err
})

// A machineError is any error of a batch. Another machine may have more memory, or the right processor.
type machineError struct{ error }

func (e machineError) Unwrap() []error { return []error{e.error, tasks.ErrUnfit} }

type batchTask struct {
	batchArgs
	env        *tasks.Env
	plan       *window.Manifest
	result     *batchResult
	identities map[window.SegmentID]format.Hash // of the goals that are still to be replayed

	window   *window.Window
	binaries map[format.ProcessID]*tracee.Binary
	restorer *restorer
}

// storedAtOnce bounds the calls to the recorders that one task makes for stored outcomes.
const storedAtOnce = 16

// mostStoredOutput is how much packed output is stored with an outcome. More would push other results off the recorders.
const mostStoredOutput = 256 << 10

func (t *batchTask) run(ctx context.Context) error {
	planned := t.plan.SegmentsByID()
	for _, id := range t.Goals {
		if planned[id] == nil {
			return fmt.Errorf("the excerpt lacks segment %v", id)
		}
		t.identities[id] = planned[id].Identity()
	}
	err := t.env.Fetching(ctx, func() error {
		if !t.Together {
			t.recall(ctx)
		}
		if len(t.identities) == 0 {
			return nil
		}
		return t.fetch(ctx)
	})
	if err != nil || len(t.identities) == 0 {
		return err
	}
	recalled := len(t.result.Outcomes)
	if err := t.replay(ctx); err != nil || t.result.Diverged != nil {
		return err
	}
	if err := t.restorer.store(ctx); err != nil || t.Together {
		return err
	}
	return t.env.Fetching(ctx, func() error { return t.store(ctx, t.result.Outcomes[recalled:]) })
}

// recall takes the outcomes that are stored.
func (t *batchTask) recall(ctx context.Context) {
	stored := make([][]byte, len(t.Goals))
	var recalling errgroup.Group
	recalling.SetLimit(storedAtOnce)
	for i, id := range t.Goals {
		recalling.Go(func() error {
			stored[i], _ = t.env.Recall(ctx, t.identities[id]) // nil does not decode
			return nil
		})
	}
	_ = recalling.Wait() // none fails
	planned := t.plan.SegmentsByID()
	for i, id := range t.Goals {
		o, err := tasks.Decode[segmentOutcome](stored[i])
		if err == nil && o.Segment == id && (!t.Logs || o.AllOutput && t.plan.HoldsAllOf(planned[id])) {
			if o.Recalled = true; !t.Logs {
				o.Stdout, o.Stderr = nil, nil
			}
			t.result.Outcomes = append(t.result.Outcomes, o)
			delete(t.identities, id)
		}
	}
}

func (t *batchTask) store(ctx context.Context, outcomes []segmentOutcome) error {
	var storing errgroup.Group
	storing.SetLimit(storedAtOnce)
	for _, o := range outcomes {
		if !o.AllOutput || len(o.Stdout)+len(o.Stderr) > mostStoredOutput {
			o.Stdout, o.Stderr, o.AllOutput = nil, nil, false
		}
		if o.standsAlone() {
			storing.Go(func() error {
				encoded, err := tasks.Encode(o)
				if err == nil {
					t.env.Store(ctx, t.identities[o.Segment], encoded)
				}
				return err
			})
		}
	}
	return storing.Wait()
}

// fetch gets the window and the binaries, and drops the goals that cannot be replayed with the frames that came.
func (t *batchTask) fetch(ctx context.Context) error {
	fleet, err := t.env.Fleet()
	if err != nil {
		return err
	}
	t.plan.Take(t.Supply)
	t.restorer = recallFor(ctx, t.env, t.plan, true)
	if t.dropUncached(ctx, fleet.Frames()); len(t.identities) == 0 {
		return ctx.Err()
	}
	fetched, host := func(chunks, of int) { t.env.Progress(uint64(chunks), uint64(10*of)) }, t.plan.Processes[0].HostID()
	named := t.plan.Clone() // WriteExcerpt changes the plan's own
	source := t.env.Source(named, fetched)
	if slices.ContainsFunc(t.plan.Processes, func(p *window.Process) bool { return p.HostID() != host }) { // most are other workers' hosts
		if source, err = t.env.SourceOnce(ctx, named, fetched); err != nil {
			return err
		}
	}
	dir, err := t.env.Dir()
	if err != nil {
		return err
	}
	var executables []window.Process
	for _, p := range named.Processes {
		if len(p.Executable) > 0 {
			executables = append(executables, *p)
		}
	}
	fetching, stopped := errgroup.WithContext(ctx)
	fetching.Go(func() error { return t.loadBinaries(stopped, executables, source) })
	frames := func(ctx context.Context, p *format.Process, runs []format.Run) [][]byte {
		if slices.ContainsFunc(t.result.Uncached, func(id window.SegmentID) bool { return id.Process == p.ID }) { // its host may take seconds to ask again
			return nil
		}
		return fleet.Frames()(ctx, p, runs)
	}
	var uncached []window.SegmentID
	fetching.Go(func() (err error) {
		t.window, uncached, err = window.WriteExcerpt(stopped, dir, t.plan, source, frames)
		return err
	})
	if err := fetching.Wait(); err != nil {
		return err
	}
	t.result.Uncached = uncached
	for _, id := range uncached {
		if delete(t.identities, id); t.hasSenders() { // any goal may need that one
			clear(t.identities)
		}
	}
	return nil
}

// dropUncached drops the goals whose hosts have lost their frames, so that a task with no other fetches nothing.
func (t *batchTask) dropUncached(ctx context.Context, frames window.FrameSource) {
	var probes []probe
	for id, s := range t.plan.SegmentsByID() {
		if _, isGoal := t.identities[id]; isGoal && !t.hasSenders() && t.plan.CoverOf(id) == window.CoversNothing && len(s.OuterFrames()) > 0 {
			probes = append(probes, probe{Segment: id, Process: s.Process.Process, Frames: s.OuterFrames()})
		}
	}
	t.result.Uncached = failedProbes(ctx, frames, probes)
	for _, id := range t.result.Uncached {
		delete(t.identities, id)
	}
}

// loadBinaries takes each from the worker's memory, where all its tasks share one copy.
func (t *batchTask) loadBinaries(ctx context.Context, processes []window.Process, source window.Source) (err error) {
	t.binaries = map[format.ProcessID]*tracee.Binary{}
	for _, p := range processes {
		t.binaries[p.ID], err = tasks.Keep(ctx, t.env, fmt.Sprint("binary ", p.Executable), func(string) (*tracee.Binary, int64, error) {
			const compression = 3
			executable, stored, err := window.FetchExecutable(ctx, &p, source)
			if err != nil {
				return nil, 0, err
			}
			b, err := tracee.Load(executable)
			return b, compression * stored, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *batchTask) replay(ctx context.Context) error {
	verdict, err := Judge(ctx, t.window, Options{
		Only:     func(s *window.Segment) bool { _, isGoal := t.identities[s.ID()]; return isGoal },
		Progress: func(done, total uint64) { t.env.Progress(total+9*done, 10*total) },
		Epochs:   1,
		batch:    t,
	})
	if err == nil {
		t.result.Diverged, t.result.Stop = verdict.Diverged, verdict.stop
	}
	return err
}

// groups is plan, for a task. If every goal has its frames then each runs alone, and no pass over the logs is needed to know that.
func (t *batchTask) groups(ctx context.Context, goals []goal) (groups [][]goal, _ error) {
	if t.hasSenders() || t.Together {
		return plan(ctx, t.window, goals)
	}
	for i, g := range goals {
		g.asked, g.index = true, i
		groups = append(groups, []goal{g})
	}
	return groups, nil
}

// collect is given what the replay found.
func (t *batchTask) collect(outcomes map[*window.Segment]*outcome) {
	for s, o := range outcomes {
		t.result.Outcomes = append(t.result.Outcomes, segmentOutcome{
			Segment: s.ID(), Counts: o.Counts, Recorded: o.recorded, Regenerated: o.regenerated, State: o.state, Exchanges: o.exchanger.lists(),
			Witnessed: o.witnessed, Unconfirmed: o.unconfirmed, UnconfirmedPeers: o.unconfirmedPeers,
			Stdout: pack(o.stdout), Stderr: pack(o.stderr), AllOutput: t.Logs && t.window.HoldsAllOf(s),
		})
	}
}
