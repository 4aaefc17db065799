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
		if events += s.Events(); d.uncached[s] {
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

// bundleWithSenders joins uncached segments with their senders, and any bundles that share one. If no cache has
// an epoch, that is one bundle: its messages cross between clusters too often for it to be divided.
func (d *dealing) bundleWithSenders(goals []*window.Segment) (bundles []bundle) {
	neighbours, visited := map[*window.Segment][]*window.Segment{}, map[*window.Segment]bool{}
	for queue := slices.Clone(goals); len(queue) > 0; queue = queue[1:] {
		if s := queue[0]; d.uncached[s] && !visited[s] {
			visited[s] = true
			for _, sender := range d.senders(s) {
				neighbours[s], neighbours[sender], queue = append(neighbours[s], sender), append(neighbours[sender], s), append(queue, sender)
			}
		}
	}
	bundled := map[*window.Segment]bool{}
	for _, first := range goals {
		if bundled[first] {
			continue
		}
		b := bundle{run: []*window.Segment{first}}
		bundled[first] = true
		for i := 0; i < len(b.run); i++ {
			if s := b.run[i]; d.uncached[s] && d.pending[s] {
				b.goals = append(b.goals, s)
			}
			for _, other := range neighbours[b.run[i]] {
				if !bundled[other] {
					bundled[other], b.run = true, append(b.run, other)
				}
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
	}
	byCluster := map[string]uint64{}
	for _, s := range b.run {
		t.Weight += s.Events()
		if byCluster[s.Process.Cluster] += s.Events(); byCluster[s.Process.Cluster] > byCluster[t.Cluster] || t.Cluster == "" {
			t.Cluster = s.Process.Cluster
		}
		if d.uncached[s] {
			t.Args.Regenerated = append(t.Args.Regenerated, s.ID())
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
