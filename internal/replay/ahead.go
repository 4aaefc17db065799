package replay

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/seal"
	tasks "reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// A window's exact plan needs all its summaries, and its cut needs its two ends ordered. That takes a large fleet minutes, and
// few cores. Meanwhile the rest replay the segments that no cut can touch, which they find in each epoch's stored plan.
//
// Invariant: a head start only saves time. Deal takes an outcome from it just where it would take a stored one, by the Identity of
// its own plan's segment, and does all else as if there had been none. It takes every divergence too: see suspects.go.

// A HeadStart is the replay of a window's inner segments, begun before the window is planned.
type HeadStart struct {
	began         time.Time
	cancel        context.CancelFunc
	listed, ended chan struct{}
	output        *outputSpool
	progress      func(done, total uint64)
	verified      *Tally

	// These may be read once the epochs are listed.
	identities map[window.SegmentID]format.Hash // of those that it is to replay
	plans      []epochPlan

	mu       sync.Mutex
	outcomes map[window.SegmentID]segmentOutcome
	suspects []*suspect
	costs    costs
	failedAt map[window.SegmentID]time.Time // when each was found to have lost some frame
	cached   map[hostid.ID]bool             // whether any task of each host's has had its frames, if any has ended
	// How many events it has replayed, of its own or of the window's once those are known; and how many Deal has.
	done, total, othersDone uint64
	knowsWindow             bool
}

// An EpochPlanner is a Fleet that can plan a stretch of time by itself.
type EpochPlanner interface {
	PlanOf(context.Context, seal.Stretch) (*window.Manifest, error)
}

// StartAhead begins one for a window's span, given the planning epochs that touch it. Of the options it takes Logs, Progress, Verified and AsRecorded.
func StartAhead(ctx context.Context, dealer *tasks.Dealer, span seal.Stretch, epochs []seal.Stretch, o Options) (*HeadStart, error) {
	output, err := newOutputSpool(o.Logs)
	if err != nil {
		return nil, err
	}
	h := &HeadStart{
		began: time.Now(), listed: make(chan struct{}), ended: make(chan struct{}), output: output, progress: o.Progress, verified: o.Verified,
		identities: map[window.SegmentID]format.Hash{}, outcomes: map[window.SegmentID]segmentOutcome{}, costs: costs{},
		failedAt: map[window.SegmentID]time.Time{}, cached: map[hostid.ID]bool{},
	}
	var lists []tasks.Task[innerArgs]
	for _, e := range epochs {
		if o.AsRecorded {
			e = seal.Stretch{From: max(e.From, span.From), To: min(e.To, span.To)}
		}
		if e.To <= span.To { // the last has no inner segment that is worth waiting for its summaries
			lists = append(lists, innerArgs{span, e, o.Logs != "", o.AsRecorded, max(dealer.Cores()/len(epochs), 1)}.task())
			h.plans = append(h.plans, epochPlan{Stretch: e})
		}
	}
	ctx, h.cancel = context.WithCancel(ctx)
	go func() {
		defer close(h.ended)
		h.replay(ctx, dealer, lists)
	}()
	return h, nil
}

// innerArgs ask for the inner segments that end within one epoch, and perhaps for its plan.
type innerArgs struct {
	Window, Epoch seal.Stretch
	Logs, Plan    bool
	Cores         int // that each epoch has, or 0 if no segment is to be listed
}

func (a innerArgs) task() tasks.Task[innerArgs] {
	return tasks.Task[innerArgs]{Args: a, Name: fmt.Sprint("plan from ", window.Time(a.Epoch.From).Format(time.TimeOnly)), Priority: tasks.Prerequisite}
}

type innerList struct {
	Batches    []tasks.Task[batchArgs]
	Identities map[window.SegmentID]format.Hash
	Plan       []byte // packed
}

var listInner = tasks.Define("replay.inner", func(ctx context.Context, env *tasks.Env, a innerArgs) (list innerList, _ error) {
	fleet, err := env.Fleet()
	planner, plans := fleet.(EpochPlanner)
	if err != nil || !plans {
		return list, err
	}
	plan, err := planner.PlanOf(ctx, a.Epoch)
	if err != nil { // Deal will replay them
		return list, ctx.Err()
	}
	if a.Plan {
		encoded, err := plan.EncodePlan()
		if list.Plan = pack(encoded); err != nil || a.Cores == 0 {
			return list, err
		}
	}
	plan.From, plan.To = a.Window.From, a.Window.To
	d := newDealing(env.Dealer(), plan, Options{})
	d.isAhead, d.wantsOutput, list.Identities = true, a.Logs, map[window.SegmentID]format.Hash{}
	for id, s := range d.segments {
		if !plan.IsInner(s) || d.rebuilder.Lacks(s) || a.Logs && s.From < plan.From {
			continue
		}
		if ends := s.Next.From; ends > max(a.Epoch.From, plan.From) && ends <= a.Epoch.To {
			d.pending[s], list.Identities[id] = true, s.Identity()
		}
	}
	list.Batches, err = d.batches(ctx, a.Cores) // none lacks frames, so it deals nothing
	return list, err
})

// replay deals each epoch's segments as soon as they are listed, since an epoch with no stored plan takes much longer than the rest.
func (h *HeadStart) replay(ctx context.Context, dealer *tasks.Dealer, lists []tasks.Task[innerArgs]) {
	var wasted uint64                  // as in dealing.run
	var listed []tasks.Task[batchArgs] // without their excerpts, under mu
	list := func(ctx context.Context, add func([]tasks.Task[batchArgs]) error) error {
		defer close(h.listed)
		_ = listInner.Run(ctx, dealer, lists, tasks.Hooks[innerList]{Done: func(i int, list innerList, _ string) error { // Deal meets any failure again
			h.plans[i].packed = list.Plan
			maps.Copy(h.identities, list.Identities)
			h.mu.Lock()
			for _, t := range list.Batches {
				t.Args.Excerpt = nil
				listed = append(listed, t)
			}
			h.mu.Unlock()
			return add(list.Batches)
		}})
		return nil
	}
	_ = replayBatch.RunAsListed(ctx, dealer, list, tasks.Hooks[batchResult]{ // Deal meets any failure again
		Progress: func(done, total uint64) {
			h.report(func() {
				if h.done = done - min(wasted, done); !h.knowsWindow {
					h.total = total
				}
			})
		},
		Done: func(i int, r batchResult, worker string) error {
			h.mu.Lock()
			defer h.mu.Unlock()
			h.costs.note(r.Process, r.Began, r.Ended)
			wasted += r.unreplayed(listed[i].Weight)
			if host := (hostid.ID{Cluster: listed[i].Cluster, Name: listed[i].Near}); len(r.Uncached) > 0 || len(r.Outcomes) > 0 {
				h.cached[host] = h.cached[host] || len(r.Uncached) == 0
			}
			if r.Diverged != nil {
				h.suspects = append(h.suspects, &suspect{listed[i], Unrepeated{worker, r.Diverged}})
				dealer.SayOnce("diverged "+worker, sayingDiverged, worker, r.Diverged.Event)
			}
			for _, id := range r.Uncached {
				h.failedAt[id] = time.Now()
			}
			if r.Failure != "" { // such as a process that died once, which is a divergence at an unknown event
				dealer.SayOnce("failed "+worker, "Worker %s failed, and its task is dealt again: %s", worker, r.Failure)
			}
			var err error
			for _, o := range r.Outcomes {
				if r.Diverged == nil && o.standsAlone() {
					if err = errors.Join(err, h.output.take(&o)); err == nil {
						h.outcomes[o.Segment] = o
						h.verified.note(&o)
					}
				}
			}
			return err
		},
	})
}

// report changes the counts of events, and tells of them.
func (h *HeadStart) report(change func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if change(); h.progress != nil && h.total > 0 {
		h.progress(min(h.done+h.othersDone, h.total), h.total)
	}
}

// Stop cancels what it has yet to do, and frees its output. It may be called on nil.
func (h *HeadStart) Stop() {
	if h != nil {
		h.cancel()
		<-h.ended
		h.output.close()
	}
}

// leaveToHeadStart takes out of the pending segments those that a head start is likely to settle, and returns them.
func (d *dealing) leaveToHeadStart(ctx context.Context, h *HeadStart) (left []*window.Segment) {
	select {
	case <-h.listed:
	case <-ctx.Done():
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.total, h.knowsWindow = d.total, true
	for s := range d.pending {
		_, isDone := h.outcomes[s.ID()]
		if cached, tried := h.cached[s.Process.HostID()]; tried && !cached && !isDone {
			d.rebuilder.Lose(s.ID())
		}
		d.noteLostIn(h, s)
		identity, listed := h.identities[s.ID()]
		if listed && (isDone || !d.rebuilder.Lacks(s)) && identity == s.Identity() && (!d.wantsOutput || d.plan.HoldsAllOf(s)) {
			left, d.total = append(left, s), d.total-s.Events()
			delete(d.pending, s)
		}
	}
	d.options.Progress = func(done, _ uint64) { h.report(func() { h.othersDone = done }) }
	return left
}

// noteLostIn spares a round, if a head start has found that a segment needs its senders.
func (d *dealing) noteLostIn(h *HeadStart, s *window.Segment) {
	if at, failed := h.failedAt[s.ID()]; failed && d.rebuilder.needs(s) != window.CoversAll {
		d.failedAt[s] = at
		d.rebuilder.Lose(s.ID())
	}
}

// takeFromHeadStart waits for it to end, and takes its outcomes of some segments. The others become pending again.
func (d *dealing) takeFromHeadStart(ctx context.Context, h *HeadStart, left []*window.Segment) error {
	select {
	case <-h.ended:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for process, span := range h.costs {
		d.costs.note(process, span[0], span[1])
	}
	for _, s := range h.suspects {
		d.noteSuspect(s)
	}
	var ahead batchResult
	for _, s := range left {
		d.pending[s], d.total = true, d.total+s.Events()
		d.noteLostIn(h, s)
		if o, ok := h.outcomes[s.ID()]; ok {
			ahead.Outcomes = append(ahead.Outcomes, o)
		}
	}
	d.options.Progress = h.progress
	return d.take(batchArgs{}, ahead, "")
}
