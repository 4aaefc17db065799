package fleetsearch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// Each process first runs alone, from its host's cached reads. One whose frames are gone is dealt again with its senders, and
// with theirs if those have none either. Every such round learns of another segment that lacks frames, so the rounds end.

// rounds is the tasks of one order.
type rounds struct {
	*Spread
	catalog.Order
	text string // or "" if only a tracer listens

	mu       sync.Mutex
	uncached map[window.SegmentID]bool
	lost     map[hostid.ID]bool // silent hosts that have also given no frames
}

// settle gives each hearing its answer, and closes its done whatever becomes of it. Earlier has the hearings whose answers serve.
func (r *rounds) settle(ctx context.Context, all []*hearing, earlier map[*hearing]*hearing) error {
	r.uncached, r.lost = map[window.SegmentID]bool{}, map[hostid.ID]bool{}
	var fresh, following []*hearing
	for _, h := range all {
		defer close(h.done)
		if earlier[h] == nil {
			fresh = append(fresh, h)
		} else {
			following = append(following, h)
		}
	}
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error { return r.repeat(ctx, fresh) })
	both.Go(func() error {
		for _, h := range following {
			select {
			case <-earlier[h].done:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
			h.answer = earlier[h].answer
			r.learn(h, earlier[h].uncached)
		}
		return r.repeat(ctx, following)
	})
	return both.Wait()
}

// repeat deals rounds until each of some hearings has an answer.
func (r *rounds) repeat(ctx context.Context, left []*hearing) error {
	for round := 0; ; round++ {
		left = slices.DeleteFunc(left, func(h *hearing) bool { return h.answer != nil })
		if len(left) == 0 || r.IsGuess && round > 0 { // a guess lacks the senders
			return nil
		}
		if err := r.deal(ctx, r.bundles(left)); err != nil {
			return err
		}
	}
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
	hearings    []*hearing
	run         []*window.Segment // their segments, and the senders that those need
	regenerated []window.SegmentID
}

// bundles returns one for each hearing, but joins those that would both regenerate some segment.
func (r *rounds) bundles(left []*hearing) (all []*bundle) {
	r.mu.Lock()
	defer r.mu.Unlock()
	senders := sync.OnceValue(r.Plan.Senders)
	owner := map[*window.Segment]*bundle{} // of each that is regenerated
	for _, h := range left {
		b := &bundle{hearings: []*hearing{h}}
		for queue := slices.Clone(h.segments); len(queue) > 0; queue = queue[1:] {
			s, other := queue[0], owner[queue[0]]
			switch {
			case other == b:
			case other != nil:
				b.hearings, b.run, b.regenerated = append(b.hearings, other.hearings...), append(b.run, other.run...), append(b.regenerated, other.regenerated...)
				for _, theirs := range other.run {
					if owner[theirs] == other {
						owner[theirs] = b
					}
				}
				all = slices.DeleteFunc(all, func(x *bundle) bool { return x == other })
			case !r.IsGuess && (r.uncached[s.ID()] || s.IsUncached() || r.lost[s.Process.HostID()]):
				owner[s], b.run, b.regenerated, queue = b, append(b.run, s), append(b.regenerated, s.ID()), append(queue, senders()(s)...)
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
	o := order{Regenerated: b.regenerated, Text: r.text, Decoded: r.search.Decoded, From: first.from, To: first.to, ImagesAt: map[window.SegmentID][]int64{}}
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
func (r *rounds) deal(ctx context.Context, bundles []*bundle) error {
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
				if r.learn(h, result.Uncached); len(result.Uncached) == 0 {
					h.answer = &result.Answers[j]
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
