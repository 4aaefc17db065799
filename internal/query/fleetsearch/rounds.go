package fleetsearch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// Each process first runs alone, from its host's cached reads. One whose frames are gone is dealt again with its senders, and with
// theirs if those have none either. It does not wait for the others' replays, which take many times as long as finding that out.
//
// Invariant: a process is dealt again only when another segment is known to lack frames, so the rounds end.

// rounds is the tasks of one order.
type rounds struct {
	*Spread
	catalog.Order
	text    string // or "" if only a tracer listens
	running *errgroup.Group

	mu       sync.Mutex
	uncached map[window.SegmentID]bool
	lost     map[hostid.ID]bool // silent hosts that have also given no frames
	next     []*hearing         // those of the round that is being gathered
}

// gatherFor is how long a round waits for more processes. Those of one host fail together, and can share their senders.
const gatherFor = 300 * time.Millisecond

// settle gives each hearing its answer, and ends it whatever becomes of it. Earlier has the hearings whose answers serve.
func (r *rounds) settle(ctx context.Context, all []*hearing, earlier map[*hearing]*hearing) error {
	r.uncached, r.lost = map[window.SegmentID]bool{}, map[hostid.ID]bool{}
	r.running, ctx = errgroup.WithContext(ctx)
	var fresh []*hearing
	for _, h := range all {
		defer h.end()
		switch {
		case earlier[h] != nil:
			r.running.Go(func() error { return r.follow(ctx, h, earlier[h]) })
		case r.IsGuess && slices.ContainsFunc(h.segments, (*window.Segment).IsUncached): // a guess lacks the senders
			h.end()
		default:
			fresh = append(fresh, h)
		}
	}
	r.running.Go(func() error { return r.deal(ctx, fresh) })
	return r.running.Wait()
}

func (r *rounds) follow(ctx context.Context, h, earlier *hearing) error {
	select {
	case <-earlier.done:
		r.conclude(ctx, h, earlier.answer, earlier.uncached)
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// conclude ends a hearing, or else has it dealt again.
func (r *rounds) conclude(ctx context.Context, h *hearing, a *answer, uncached []window.SegmentID) {
	if r.learn(h, uncached); a != nil || r.IsGuess {
		h.answer = a
		h.end()
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.next = append(r.next, h); len(r.next) > 1 {
		return
	}
	r.running.Go(func() error {
		time.Sleep(gatherFor)
		r.mu.Lock()
		gathered := r.next
		r.next = nil
		r.mu.Unlock()
		return r.deal(ctx, gathered)
	})
}

// learn notes the segments that a hearing's task found to lack frames.
func (r *rounds) learn(h *hearing, uncached []window.SegmentID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	h.uncached = append(h.uncached, uncached...)
	for _, id := range uncached {
		r.uncached[id] = true
		i := slices.IndexFunc(r.Plan.Processes, func(p *window.Process) bool { return p.ID == id.Process })
		if i >= 0 && r.IsSilent != nil && r.IsSilent(r.Plan.Processes[i].HostID()) {
			r.lost[r.Plan.Processes[i].HostID()] = true
		}
	}
}

// A bundle is the hearings of one task.
type bundle struct {
	hearings             []*hearing
	run                  []*window.Segment // their segments, and the senders that those need
	regenerated, patched []window.SegmentID
}

// bundles returns one for each hearing, but joins those that would both regenerate some segment.
func (r *rounds) bundles(left []*hearing) (all []*bundle) {
	r.mu.Lock()
	defer r.mu.Unlock()
	senders, sendersOfUncached := sync.OnceValue(r.Plan.Senders), sync.OnceValue(r.Plan.SendersOfUncached)
	owner := map[*window.Segment]*bundle{} // of each that is regenerated
	for _, h := range left {
		b := &bundle{hearings: []*hearing{h}}
		for queue := slices.Clone(h.segments); len(queue) > 0; queue = queue[1:] {
			s, other := queue[0], owner[queue[0]]
			switch {
			case other == b:
			case other != nil:
				b.hearings, b.run = append(b.hearings, other.hearings...), append(b.run, other.run...)
				b.regenerated, b.patched = append(b.regenerated, other.regenerated...), append(b.patched, other.patched...)
				for _, theirs := range other.run {
					if owner[theirs] == other {
						owner[theirs] = b
					}
				}
				all = slices.DeleteFunc(all, func(x *bundle) bool { return x == other })
			case r.uncached[s.ID()] || r.lost[s.Process.HostID()]:
				owner[s], b.run, b.regenerated, queue = b, append(b.run, s), append(b.regenerated, s.ID()), append(queue, senders()(s)...)
			case s.IsUncached():
				owner[s], b.run, b.patched, queue = b, append(b.run, s), append(b.patched, s.ID()), append(queue, sendersOfUncached()(s)...)
			default:
				b.run = append(b.run, s)
			}
		}
		all = append(all, b)
	}
	return all
}

func (r *rounds) taskOf(b *bundle) (t task.Task[order], err error) {
	first := b.hearings[0]
	o := order{Regenerated: b.regenerated, Patched: b.patched, Text: r.text, Decoded: r.search.Decoded, From: first.from, To: first.to, ImagesAt: map[window.SegmentID][]int64{}}
	for _, h := range b.hearings {
		var ids []window.SegmentID
		for _, s := range h.segments {
			if ids = append(ids, s.ID()); h.images[s.ID()] != nil {
				o.ImagesAt[s.ID()] = h.images[s.ID()]
			}
		}
		if o.Goals, o.From = append(o.Goals, ids), min(o.From, h.from); h.to == 0 || o.To != 0 && h.to > o.To {
			o.To = h.to
		}
	}
	if r.text != "" && r.search.NeedsTypes() {
		o.Describers = r.describers(b)
	}
	var run []*window.Segment
	listed := map[*window.Segment]bool{}
	for _, s := range b.run {
		if !listed[s] {
			listed[s], run, t.Weight = true, append(run, s), t.Weight+s.Events()
		}
	}
	o.Excerpt, err = r.Plan.Excerpt(run, nil)
	t.Args, t.Name, t.Cluster, t.Cores = o, fmt.Sprint(first.process().Event(first.segments[0].Checkpoint)), first.process().Cluster, len(run)
	return t, err
}

// describers chooses a binary for each of a bundle's builds. A plan has none for a process that is at the messages level
// throughout. Another of its build then serves, or else a suspect that has one, since a peer has the same types.
func (r *rounds) describers(b *bundle) map[string]window.Process {
	all := map[string]window.Process{}
	var suspects []*window.Process
	for _, s := range r.Segments {
		suspects = append(suspects, s.Process)
	}
	for _, h := range b.hearings {
		build := h.process().Binary
		candidates := slices.DeleteFunc(slices.Clone(r.Plan.Processes), func(p *window.Process) bool { return p.Binary != build })
		for _, p := range slices.Concat([]*window.Process{h.process()}, candidates, suspects) {
			if len(p.Executable) > 0 {
				all[build] = window.Process{Process: p.Process, Executable: p.Executable}
				break
			}
		}
	}
	return all
}

// deal runs one round.
func (r *rounds) deal(ctx context.Context, hearings []*hearing) error {
	bundles := r.bundles(hearings)
	tasks := make([]task.Task[order], len(bundles))
	for i, b := range bundles {
		var err error
		if tasks[i], err = r.taskOf(b); err != nil {
			return err
		}
	}
	var done, total uint64
	return hearTask.Run(ctx, r.dealer, tasks, task.Hooks[outcome]{
		Done: func(i int, result outcome, _ string) error {
			b := bundles[i]
			if len(result.Uncached) == 0 && len(result.Answers) != len(b.hearings) {
				return errors.New("a worker did not answer for each process that it was asked about")
			}
			for j, h := range b.hearings {
				if len(result.Uncached) == 0 {
					r.conclude(ctx, h, &result.Answers[j], nil)
				} else {
					r.conclude(ctx, h, nil, result.Uncached)
				}
			}
			return nil
		},
		Progress: func(nowDone, nowTotal uint64) {
			r.counting.Lock()
			defer r.counting.Unlock()
			r.done, r.total, done, total = r.done+nowDone-done, r.total+nowTotal-total, nowDone, nowTotal
			if r.search.Progress != nil && done < total {
				r.search.Progress(r.done, r.total)
			}
		},
	})
}
