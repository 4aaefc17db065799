package fleetsearch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
)

// Each process first runs alone, from its host's cached reads. One whose frames are gone is dealt again, with what a replay.Rebuilder
// makes in their place. It does not wait for the others' replays, which take many times as long as finding that out.
//
// Invariant: a process is dealt again only when another segment is known to lack frames, so the rounds end. Processes that lack
// frames and need each other are dealt again in one task, whichever of them is found out first.

// rounds is the tasks of one order.
type rounds struct {
	*Spread
	catalog.Order
	text      string // or "" if only a tracer listens
	traced    traced
	isWide    bool // it has many more processes than the workers have cores
	running   *errgroup.Group
	rebuilder *replay.Rebuilder

	mu    sync.Mutex
	alone map[*hearing]bool // those that await the end of their first replay, or of an earlier hearing
	next  []*hearing        // those of the round that is being gathered
	found int               // events, in all answers so far

	rebuilding sync.Mutex // is held while a round finds out which hearings it needs
}

// gatherFor is how long a round waits for more processes. Those of one host fail together, and can share their senders.
const gatherFor = 300 * time.Millisecond

// settle gives each hearing its answer, and ends it whatever becomes of it. Earlier has the hearings whose answers serve.
func (r *rounds) settle(ctx context.Context, all []*hearing, earlier map[*hearing]*hearing) error {
	r.rebuilder, r.alone = replay.NewRebuilder(r.dealer, r.Plan), map[*hearing]bool{}
	r.running, ctx = errgroup.WithContext(ctx)
	const widePerCore = 4
	var events uint64
	for _, s := range segmentsOf(all) {
		events += s.Events()
	}
	if r.isWide = r.text != "" && len(all) > widePerCore*r.dealer.Cores(); r.isWide || r.text != "" && events > threshold.Of.MostReplayed/4 {
		r.traced = max(r.traced, tracesFound)
	}
	var fresh []*bundle
	var following, uncached []*hearing
	for _, h := range all {
		defer h.end()
		switch e := earlier[h]; {
		case e != nil && e.isAnswered():
			h.answer = e.answer
			h.end()
		case e != nil:
			r.alone[h], following = true, append(following, h)
		case !slices.ContainsFunc(h.segments, r.rebuilder.Lacks):
			r.alone[h], fresh = true, append(fresh, &bundle{[]*hearing{h}, replay.Group{Run: h.segments}})
		case r.IsGuess: // which lacks the senders
			h.end()
		default:
			uncached = append(uncached, h)
		}
	}
	for _, h := range following {
		r.running.Go(func() error { return r.follow(ctx, h, earlier[h]) })
	}
	r.running.Go(func() error { return r.deal(ctx, r.byHost(fresh), r.concludeAlone) })
	r.running.Go(func() error { return r.rebuild(ctx, uncached) })
	return r.running.Wait()
}

// byHost joins the bundles of each host that run alone, if the order is wide. Their logs are in the same chunks, which are so fetched once.
func (r *rounds) byHost(all []*bundle) (joined []*bundle) {
	if !r.isWide {
		return all
	}
	of := map[hostid.ID]*bundle{}
	for _, b := range all {
		if len(b.Supply.Covers) > 0 {
			joined = append(joined, b)
			continue
		}
		host := b.hearings[0].process().HostID()
		if of[host] == nil {
			of[host] = new(bundle)
			joined = append(joined, of[host])
		}
		of[host].hearings, of[host].Run = append(of[host].hearings, b.hearings...), append(of[host].Run, b.Run...)
	}
	return joined
}

func (h *hearing) isAnswered() bool {
	select {
	case <-h.done:
		return h.answer != nil
	default:
		return false
	}
}

func (r *rounds) follow(ctx context.Context, h, earlier *hearing) error {
	select {
	case <-earlier.done:
		r.concludeAlone(ctx, h, earlier.answer, earlier.uncached)
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// claim reports whether a hearing still ran alone. It no longer does, so whatever comes of that replay is ignored.
func (r *rounds) claim(h *hearing) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer delete(r.alone, h)
	return r.alone[h]
}

func (r *rounds) concludeAlone(ctx context.Context, h *hearing, a *answer, uncached []window.SegmentID) {
	if r.claim(h) {
		r.conclude(ctx, h, a, uncached)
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
		return r.rebuild(ctx, nil)
	})
}

// learn notes the segments that a hearing's task found to lack frames. A silent host that has failed to give some is asked for no more.
func (r *rounds) learn(h *hearing, uncached []window.SegmentID) {
	h.uncached = append(h.uncached, uncached...)
	r.rebuilder.Fail(uncached...)
	if len(uncached) == 0 || r.IsSilent == nil {
		return
	}
	lost := map[hostid.ID]bool{}
	for _, p := range r.Plan.Processes {
		if r.IsSilent(p.HostID()) && slices.ContainsFunc(uncached, func(id window.SegmentID) bool { return id.Process == p.ID }) {
			lost[p.HostID()] = true
		}
	}
	for _, p := range r.Plan.Processes {
		for i := 0; lost[p.HostID()] && i < len(p.Segments); i++ {
			r.rebuilder.Lose(p.Segments[i].ID())
		}
	}
}

// A bundle is the hearings of one task.
type bundle struct {
	hearings []*hearing
	replay.Group
}

// rebuild deals some hearings that lack frames, and those that have been gathered.
func (r *rounds) rebuild(ctx context.Context, hearings []*hearing) error {
	hearings, err := r.gather(ctx, hearings)
	if err != nil || len(hearings) == 0 {
		return err
	}
	units := make([][]*window.Segment, len(hearings))
	for i, h := range hearings {
		units[i] = h.segments
	}
	groups, err := r.rebuilder.Groups(ctx, units, r.counter())
	if err != nil {
		return err
	}
	bundles := make([]*bundle, len(groups))
	for i, g := range groups {
		bundles[i] = &bundle{Group: *g}
		for _, unit := range g.Units {
			bundles[i].hearings = append(bundles[i].hearings, hearings[unit])
		}
	}
	return r.deal(ctx, r.byHost(bundles), r.conclude)
}

// gather adds to some hearings those that have failed alone. If they need others that lack frames, it also adds those that are going to fail,
// since each later round would replay the same senders again.
func (r *rounds) gather(ctx context.Context, hearings []*hearing) ([]*hearing, error) {
	r.rebuilding.Lock()
	defer r.rebuilding.Unlock()
	takeFailed := func() (alone []*hearing) {
		r.mu.Lock()
		defer r.mu.Unlock()
		hearings, r.next = append(hearings, r.next...), nil
		return slices.Collect(maps.Keys(r.alone))
	}
	alone := takeFailed()
	spreads, err := r.rebuilder.Spreads(ctx, segmentsOf(hearings))
	if err != nil || !spreads {
		return hearings, err
	}
	if err := r.rebuilder.Probe(ctx, segmentsOf(alone)); err != nil {
		return nil, err
	}
	for _, h := range alone {
		if slices.ContainsFunc(h.segments, r.rebuilder.Lacks) && r.claim(h) {
			hearings = append(hearings, h)
		}
	}
	takeFailed()
	return hearings, nil
}

func segmentsOf(hearings []*hearing) (segments []*window.Segment) {
	for _, h := range hearings {
		segments = append(segments, h.segments...)
	}
	return segments
}

func (r *rounds) taskOf(b *bundle) (t task.Task[order], err error) {
	first := b.hearings[0]
	o := order{Supply: b.Supply, Text: r.text, Decoded: r.search.Decoded, Most: r.search.Most, Traced: r.traced, From: first.from, To: first.to, ImagesAt: map[window.SegmentID][]int64{}}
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
	for _, s := range b.Run {
		t.Weight += s.Events()
	}
	o.Excerpt, err = r.Plan.Excerpt(b.Run, nil)
	t.Args, t.Name, t.Cluster, t.Cores = o, fmt.Sprint(first.process().Event(first.segments[0].Checkpoint)), first.process().Cluster, len(b.Run)
	if r.isWide { // other tasks keep the other cores busy
		t.Cores = len(b.hearings)
	}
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
func (r *rounds) deal(ctx context.Context, bundles []*bundle, conclude func(context.Context, *hearing, *answer, []window.SegmentID)) error {
	tasks := make([]task.Task[order], len(bundles))
	for i, b := range bundles {
		var err error
		if tasks[i], err = r.taskOf(b); err != nil {
			return err
		}
	}
	return hearTask.Run(ctx, r.dealer, tasks, task.Hooks[outcome]{
		Done: func(i int, result outcome, _ string) error {
			b := bundles[i]
			if len(result.Uncached) == 0 && len(result.Answers) != len(b.hearings) {
				return errors.New("a worker did not answer for each process that it was asked about")
			}
			if err := r.count(result.Answers); err != nil {
				return err
			}
			for j, h := range b.hearings {
				if len(result.Uncached) == 0 {
					conclude(ctx, h, &result.Answers[j], nil)
				} else {
					conclude(ctx, h, nil, result.Uncached)
				}
			}
			return nil
		},
		Progress: r.counter(),
	})
}

// count refuses more finds than the search may have.
func (r *rounds) count(answers []answer) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, a := range answers {
		r.found += len(a.Finds.Found)
	}
	if most := r.search.Most; most > 0 && r.found > most {
		return crowded(most)
	}
	return nil
}

// counter returns a function that adds the progress of one list of tasks to the command's.
func (s *Spread) counter() func(done, total uint64) {
	var done, total uint64
	return func(nowDone, nowTotal uint64) {
		s.counting.Lock()
		defer s.counting.Unlock()
		s.done, s.total, done, total = s.done+nowDone-done, s.total+nowTotal-total, nowDone, nowTotal
		if s.search.Progress != nil && done < total {
			s.search.Progress(s.done, s.total)
		}
	}
}
