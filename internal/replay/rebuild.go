package replay

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	tasks "reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
)

// A segment whose frames no cache has needs the bytes that its senders wrote. A busy service has hundreds of senders, so a task that ran
// them all beside it would grow with the fleet. But a sender that has its own frames needs nobody. So each of those is replayed in an ordinary
// task, in its own cluster, and returns just the bytes that were read from it. supply.go has those tasks, and this file what they are for.
//
// Invariant: a Group has a sender only if that lacks frames too, or could not supply its bytes alone. See journal/rebuilding-reads.md.

// A Rebuilder finds what the segments of a plan need in place of their frames. It is safe for concurrent use.
type Rebuilder struct {
	priority tasks.Priority
	dealer   *tasks.Dealer
	plan     *window.Manifest
	isCut    bool
	segments func() map[window.SegmentID]*window.Segment
	senders  func() func(*window.Segment, window.Cover) []*window.Segment
	diverged func(*suspect) // if set, hears of each sender's divergence

	mu       sync.Mutex
	lost     map[window.SegmentID]bool // its host may not have the frames that it cached
	probed   map[window.SegmentID]bool
	restored map[window.SegmentID]bool // whether it is, of those that lack frames and have been asked for
	together map[window.SegmentID]bool // it has its frames, and must run beside its readers all the same
}

// NewRebuilder returns one for a plan that will not change.
func NewRebuilder(dealer *tasks.Dealer, plan *window.Manifest) *Rebuilder {
	return &Rebuilder{
		dealer: dealer, plan: plan, isCut: plan.Ordered, segments: sync.OnceValue(plan.SegmentsByID), senders: sync.OnceValue(plan.Senders),
		lost: map[window.SegmentID]bool{}, probed: map[window.SegmentID]bool{}, together: map[window.SegmentID]bool{}, restored: map[window.SegmentID]bool{},
	}
}

// Lose notes that a host does not give the frames of some segments.
func (r *Rebuilder) Lose(ids ...window.SegmentID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range ids {
		if s := r.segments()[id]; s != nil && len(s.OuterFrames()) > 0 {
			r.lost[id] = true
		}
	}
}

// Fail is Lose for segments that a task could not replay, and so could not recall either.
func (r *Rebuilder) Fail(ids ...window.SegmentID) {
	r.Lose(ids...)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range ids {
		r.restored[id] = false
	}
}

func (r *Rebuilder) isRestored(id window.SegmentID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.restored[id]
}

// regain has a segment's host asked again.
func (r *Rebuilder) regain(id window.SegmentID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.lost, id)
	delete(r.probed, id)
}

// known grows with all that the Rebuilder learns.
func (r *Rebuilder) known() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := len(r.lost) + len(r.together) + len(r.restored)
	for _, is := range r.restored {
		if !is {
			n++
		}
	}
	return n
}

// needs returns the cover that a segment is known to need.
func (r *Rebuilder) needs(s *window.Segment) window.Cover {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.restored[s.ID()]:
		return window.CoversNothing
	case r.lost[s.ID()]:
		return window.CoversAll
	case s.IsUncached():
		return window.CoversNeverCached
	}
	return window.CoversNothing
}

// Lacks reports whether a segment is known to lack some frame.
func (r *Rebuilder) Lacks(s *window.Segment) bool { return r.needs(s) != window.CoversNothing }

// suppliesAlone reports whether a sender can run in a task of its own, as far as is known.
func (r *Rebuilder) suppliesAlone(s *window.Segment) bool {
	if r.Lacks(s) || !s.IsExact() { // a replay says what is wrong with a read from the messages level
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.together[s.ID()]
}

// A reader is a segment that lacks frames, and the senders that it needs for those.
type reader struct {
	*window.Segment
	cover   window.Cover
	senders []*window.Segment
}

// trace returns those of some segments that lack frames, and their senders that do, and so on. It asks the senders' hosts as it goes.
func (r *Rebuilder) trace(ctx context.Context, round []*window.Segment) (readers []reader, _ error) {
	if err := r.Probe(ctx, slices.DeleteFunc(slices.Clone(round), func(s *window.Segment) bool { return !r.Lacks(s) })); err != nil {
		return nil, err
	}
	seen := map[*window.Segment]bool{}
	for len(round) > 0 {
		next := map[*window.Segment]bool{}
		for _, s := range round {
			if cover := r.needs(s); cover != window.CoversNothing && !seen[s] {
				senders := r.senders()(s, cover)
				seen[s], readers = true, append(readers, reader{s, cover, senders})
				for _, sender := range senders {
					next[sender] = true
				}
			}
		}
		round = slices.SortedFunc(maps.Keys(next), byEpochAndHost)
		if err := r.Probe(ctx, round); err != nil {
			return nil, err
		}
	}
	return readers, nil
}

// Spreads reports whether the segments of a list that lack frames need others that do too.
func (r *Rebuilder) Spreads(ctx context.Context, segments []*window.Segment) (bool, error) {
	readers, err := r.trace(ctx, segments)
	return slices.ContainsFunc(readers, func(x reader) bool {
		return slices.ContainsFunc(x.senders, func(s *window.Segment) bool { return s != x.Segment && r.Lacks(s) })
	}), err
}

// A Group is the segments of one task, and what they have in place of frames.
type Group struct {
	Units  []int             // their places in the list that Groups was given
	Run    []*window.Segment // those of the units, and the senders that must run with them
	Supply window.Supply

	isTangled bool // some that lack frames need others that do
}

// Groups has the senders of some units replayed, and returns each unit in one Group. Units are joined if they need the same segment that lacks frames.
// If no cache has an epoch, that is one Group, since its messages cross between clusters too often for it to be divided.
// Progress, if not nil, is told how many events of senders have been replayed.
func (r *Rebuilder) Groups(ctx context.Context, units [][]*window.Segment, progress func(done, total uint64)) ([]*Group, error) {
	g := &gathering{Rebuilder: r, progress: progress, reads: map[window.SegmentID]map[uint64][]byte{}, supplied: map[route]window.Cover{}, fresh: map[window.SegmentID]bool{}}
	for {
		readers, err := r.trace(ctx, slices.Concat(units...))
		if err != nil {
			return nil, err
		}
		asked, err := g.supply(ctx, readers)
		if err != nil {
			return nil, err
		}
		if !asked { // so no sender has turned out to lack frames since they were traced
			groups := g.join(units, readers)
			return groups, cmp.Or(g.store(ctx), tooLong(groups))
		}
	}
}

// tooLong refuses a group of more epochs than one machine can take.
func tooLong(groups []*Group) error {
	for _, g := range groups {
		var seconds int64
		processes := map[*window.Process]bool{}
		for _, s := range g.Run {
			seconds, processes[s.Process] = seconds+(s.To-s.From)/1_000_000, true
		}
		if most := threshold.Of.MostOnOneMachine; seconds > most && len(g.Run) > 2*len(processes) {
			return tasks.Mistake(fmt.Errorf("no cache has what %d processes read from each other, so one machine must replay them all, and that is too much for it; ask about at most %v",
				len(processes), time.Duration(most/int64(len(processes))/2)*time.Second))
		}
	}
	return nil
}

// join divides some units, and the readers that were traced from them, into groups.
func (g *gathering) join(units [][]*window.Segment, readers []reader) (groups []*Group) {
	sets := partition{}
	for _, x := range readers {
		sets[x.Segment] = x.Segment
	}
	for _, x := range readers {
		for _, sender := range x.senders {
			if sets[sender] != nil {
				sets.join(x.Segment, sender)
			}
		}
	}
	for _, unit := range units {
		for _, s := range unit {
			sets.join(unit[0], s)
		}
	}

	bySet, runs := map[*window.Segment]*Group{}, map[*Group]map[*window.Segment]bool{}
	add := func(group *Group, s *window.Segment) {
		if !runs[group][s] {
			runs[group][s], group.Run = true, append(group.Run, s)
		}
	}
	for i, unit := range units {
		group := bySet[sets.leader(unit[0])]
		if group == nil {
			group = &Group{Supply: window.Supply{Covers: map[window.SegmentID]window.Cover{}, Reads: map[window.SegmentID][]window.Read{}}}
			bySet[sets.leader(unit[0])], runs[group], groups = group, map[*window.Segment]bool{}, append(groups, group)
		}
		group.Units = append(group.Units, i)
		for _, s := range unit {
			add(group, s)
		}
	}
	for _, x := range readers {
		group := bySet[sets.leader(x.Segment)]
		add(group, x.Segment)
		cover := x.cover
		if cover == window.CoversAll {
			cover = window.CoversAlone
		}
		for _, sender := range x.senders {
			if g.supplied[route{x.ID(), sender.ID()}] < x.cover {
				add(group, sender)
				group.isTangled = group.isTangled || sender.Process != x.Process && g.Lacks(sender)
				cover = x.cover // if its host has the frames after all, the two need not run at once
			}
		}
		group.Supply.Covers[x.ID()], group.Supply.Reads[x.ID()] = cover, g.readsOf(x.ID())
	}
	return groups
}

// A partition has, for each segment, another of its set, or itself if it is the set's leader. One that it lacks is a set by itself.
type partition map[*window.Segment]*window.Segment

func (p partition) leader(s *window.Segment) *window.Segment {
	for p[s] != nil && p[s] != s {
		p[s] = p[p[s]]
		s = p[s]
	}
	return s
}

func (p partition) join(a, b *window.Segment) {
	a, b = p.leader(a), p.leader(b)
	p[a], p[b] = a, a
}

// RebuildFor returns the window.Rebuild of a plan that will not change. It asks for the dealer only if some segment lacks frames.
func RebuildFor(plan *window.Manifest, dealer func() (*tasks.Dealer, error), progress func(done, total uint64)) window.Rebuild {
	var r *Rebuilder
	return func(ctx context.Context, lacking map[window.SegmentID]window.Cover) (none window.Supply, run []window.SegmentID, _ error) {
		if r == nil {
			d, err := dealer()
			if err != nil {
				return none, nil, err
			}
			r = NewRebuilder(d, plan)
		}
		var unit []*window.Segment
		for id, cover := range lacking {
			if unit = append(unit, r.segments()[id]); cover == window.CoversAll {
				r.Lose(id)
			}
		}
		slices.SortFunc(unit, byEpochAndHost)
		g, err := r.groupOf(ctx, unit, progress)
		if err != nil {
			return none, nil, err
		}
		for _, s := range g.Run {
			run = append(run, s.ID())
		}
		return g.Supply, run, nil
	}
}

// groupOf is Groups for one unit that is to be written in a window. Segments that need each other are first restored, if workers can
// store their reads, so that the window need not hold them all.
func (r *Rebuilder) groupOf(ctx context.Context, unit []*window.Segment, progress func(done, total uint64)) (*Group, error) {
	for mayRestore := true; ; {
		groups, err := r.Groups(ctx, [][]*window.Segment{unit}, progress)
		if err != nil {
			return nil, err
		}
		g := groups[0]
		if g.isTangled && mayRestore && r.dealer.HasWorkers(ctx) {
			if mayRestore, err = false, r.restore(ctx, g, progress); err != nil {
				return nil, err
			}
			continue
		}
		if all, err := r.addRestored(ctx, g); all || err != nil {
			return g, err
		}
	}
}
