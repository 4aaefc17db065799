package replay

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"reprise.dev/reprise/internal/parallel"
	tasks "reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// This file divides the segments of one round of a dealt replay into tasks.

const (
	// batchesPerCore is how many tasks there are for each core, if the segments allow. The last to end decides the wait.
	batchesPerCore = 12
	// A batch has at least leastBatch events, so that its fixed costs are small, and at most mostBatch, which take some 15 s.
	// That is a host's whole epoch in most fleets, whose log chunks are then fetched and unpacked once.
	leastBatch, mostBatch = 20_000, 900_000
)

// A bundle is the segments of one task.
type bundle struct {
	goals []*window.Segment
	run   []*window.Segment // those, and the senders that they need
}

// batches returns the tasks for the segments that are pending, which are to share some cores.
func (d *dealing) batches(cores int) ([]tasks.Task[batchArgs], error) {
	var alone, uncached []*window.Segment
	var events uint64
	for _, s := range slices.SortedFunc(maps.Keys(d.pending), byEpochAndHost) {
		if events += s.Events(); d.isUncached(s) {
			uncached = append(uncached, s)
		} else {
			alone = append(alone, s)
		}
	}
	size := min(max(events/uint64(batchesPerCore*cores), leastBatch), mostBatch)
	bundles := slices.Concat(bundleNeighbours(alone, size), d.bundleWithSenders(uncached))
	round, places := make([]tasks.Task[batchArgs], len(bundles)), make([]int, len(bundles))
	for i := range places {
		places[i] = i
	}
	return round, parallel.Each(context.Background(), places, func(i int) (err error) {
		round[i], err = d.taskOf(bundles[i], size)
		return err
	})
}

func byEpochAndHost(a, b *window.Segment) int {
	p, q := a.Process, b.Process
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(p.Cluster, q.Cluster), cmp.Compare(p.Host, q.Host), cmp.Compare(p.ID, q.ID), cmp.Compare(a.First, b.First))
}

// bundleNeighbours joins the segments of one host and epoch, up to some number of events. They share their log chunks,
// which are so fetched and unpacked once.
func bundleNeighbours(sorted []*window.Segment, size uint64) (bundles []bundle) {
	for len(sorted) > 0 {
		first, n, events := sorted[0], 1, sorted[0].Events()
		for ; n < len(sorted) && events+sorted[n].Events() <= size; n++ {
			if s := sorted[n]; s.Epoch != first.Epoch || s.Process.HostID() != first.Process.HostID() {
				break
			}
			events += sorted[n].Events()
		}
		bundles, sorted = append(bundles, bundle{goals: sorted[:n], run: sorted[:n]}), sorted[n:]
	}
	return bundles
}

// sendersOf returns those that an uncached segment needs.
func (d *dealing) sendersOf(s *window.Segment) []*window.Segment {
	if d.lost[s] {
		return d.senders(s)
	}
	return d.sendersOfUncached(s)
}

// bundleWithSenders joins the uncached segments that need each other, or are of one host and epoch, and adds their senders. A sender
// that has its own frames may so run in several bundles: to join those too would make one task of nearly a whole epoch.
// If no cache has an epoch, that is one bundle, since its messages cross between clusters too often for it to be divided.
func (d *dealing) bundleWithSenders(goals []*window.Segment) (bundles []bundle) {
	neighbours, senders := map[*window.Segment][]*window.Segment{}, map[*window.Segment][]*window.Segment{}
	join := func(a, b *window.Segment) {
		neighbours[a], neighbours[b] = append(neighbours[a], b), append(neighbours[b], a)
	}
	for i, s := range goals {
		if i > 0 && s.Epoch == goals[i-1].Epoch && s.Process.HostID() == goals[i-1].Process.HostID() {
			join(s, goals[i-1])
		}
	}
	for queue := slices.Clone(goals); len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		if _, visited := senders[s]; visited {
			continue
		}
		senders[s] = d.sendersOf(s)
		for _, sender := range senders[s] {
			if d.isUncached(sender) {
				join(s, sender)
				queue = append(queue, sender)
			}
		}
	}
	bundled := map[*window.Segment]bool{}
	for _, first := range goals {
		if bundled[first] {
			continue
		}
		b, needed := bundle{run: []*window.Segment{first}}, map[*window.Segment]bool{}
		bundled[first] = true
		for i := 0; i < len(b.run); i++ {
			s := b.run[i]
			if d.pending[s] {
				b.goals = append(b.goals, s)
			}
			for _, other := range neighbours[s] {
				if !bundled[other] {
					bundled[other], b.run = true, append(b.run, other)
				}
			}
			for _, sender := range senders[s] {
				needed[sender] = true
			}
		}
		for sender := range needed {
			if !d.isUncached(sender) {
				b.run = append(b.run, sender)
			}
		}
		bundles = append(bundles, b)
	}
	return bundles
}

// taskOf sends a bundle to the cluster that has most of its events, with a core for each size of them.
func (d *dealing) taskOf(b bundle, size uint64) (t tasks.Task[batchArgs], err error) {
	first := b.goals[0]
	t = tasks.Task[batchArgs]{Args: batchArgs{Logs: d.wantsOutput, Ahead: d.isAhead}, Name: first.Process.Event(first.Checkpoint).String(), Priority: tasks.Background}
	if len(b.run) > 1 {
		t.Name += fmt.Sprintf(" and %d more", len(b.run)-1)
	}
	var witnesses []*window.Segment
	for _, s := range b.goals {
		t.Args.Goals, witnesses = append(t.Args.Goals, s.ID()), append(witnesses, d.witnesses[s]...)
		t.Avoid = cmp.Or(t.Avoid, d.avoid[s.ID()])
	}
	byCluster := map[string]uint64{}
	for _, s := range b.run {
		t.Weight += s.Events()
		if byCluster[s.Process.Cluster] += s.Events(); byCluster[s.Process.Cluster] > byCluster[t.Cluster] || t.Cluster == "" {
			t.Cluster = s.Process.Cluster
		}
		if d.lost[s] {
			t.Args.Regenerated = append(t.Args.Regenerated, s.ID())
		} else if d.neverCached[s] {
			t.Args.Patched = append(t.Args.Patched, s.ID())
		}
	}
	if !slices.ContainsFunc(b.run, func(s *window.Segment) bool { return s.Process.HostID() != first.Process.HostID() }) {
		t.Near = first.Process.Host
	}
	// Segments that wait for each other keep only about half as many cores busy.
	t.Cores = max(1, min(int(t.Weight/size), len(b.run)/2))
	t.Args.Excerpt, err = d.plan.Excerpt(b.run, witnesses)
	return t, err
}
