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
	Group
}

// mostRebuilt is about how many events of one round may have their reads rebuilt. Whoever deals holds those, at some 15 bytes an event.
const mostRebuilt = 30_000_000

// batches returns the tasks for the segments that are pending, which are to share some cores. It may leave some for the next round.
func (d *dealing) batches(ctx context.Context, cores int) ([]tasks.Task[batchArgs], error) {
	pending := slices.SortedFunc(maps.Keys(d.pending), byEpochAndHost)
	readers, err := d.rebuilder.trace(ctx, pending)
	if err != nil {
		return nil, err
	}
	isSupplied := map[*window.Segment]bool{}
	for _, x := range readers {
		isSupplied[x.Segment] = slices.ContainsFunc(x.senders, d.rebuilder.suppliesAlone)
	}
	var alone, uncached []*window.Segment
	var rebuilt uint64
	for _, s := range pending {
		switch {
		case !d.rebuilder.Lacks(s):
			alone = append(alone, s)
		case rebuilt < mostRebuilt || s.Epoch == uncached[len(uncached)-1].Epoch:
			if uncached = append(uncached, s); isSupplied[s] {
				rebuilt += s.Events()
			}
		}
	}
	size := batchSize(pending, cores)
	var bundles []bundle
	for _, some := range neighbours(alone, size) {
		bundles = append(bundles, bundle{some, Group{Run: some}})
	}
	units := neighbours(uncached, size)
	groups, err := d.rebuild(ctx, units)
	if err != nil {
		return nil, err
	}
	for _, g := range groups {
		b := bundle{Group: *g}
		for _, i := range g.Units {
			b.goals = append(b.goals, units[i]...)
		}
		bundles = append(bundles, b)
	}
	round, places := make([]tasks.Task[batchArgs], len(bundles)), make([]int, len(bundles))
	for i := range places {
		places[i] = i
	}
	return round, parallel.Each(ctx, places, func(i int) (err error) {
		round[i], err = d.taskOf(bundles[i], size)
		return err
	})
}

// rebuild is the Rebuilder's Groups. The senders' events count toward the replay's progress.
func (d *dealing) rebuild(ctx context.Context, units [][]*window.Segment) ([]*Group, error) {
	done, total := d.done, d.total
	return d.rebuilder.Groups(ctx, units, func(more, of uint64) {
		if d.done, d.total = done+more, total+of; d.options.Progress != nil {
			d.options.Progress(d.done, d.total)
		}
	})
}

// batchSize returns how many events a task should have, if some segments are to share some cores.
func batchSize(segments []*window.Segment, cores int) uint64 {
	var events uint64
	for _, s := range segments {
		events += s.Events()
	}
	return min(max(events/uint64(batchesPerCore*cores), leastBatch), mostBatch)
}

func byEpochAndHost(a, b *window.Segment) int {
	p, q := a.Process, b.Process
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(p.Cluster, q.Cluster), cmp.Compare(p.Host, q.Host), cmp.Compare(p.ID, q.ID), cmp.Compare(a.First, b.First))
}

// neighbours joins the segments of one host and epoch, up to some number of events. They share their log chunks,
// which are so fetched and unpacked once.
func neighbours(sorted []*window.Segment, size uint64) (lists [][]*window.Segment) {
	for len(sorted) > 0 {
		first, n, events := sorted[0], 1, sorted[0].Events()
		for ; n < len(sorted) && events+sorted[n].Events() <= size; n++ {
			if s := sorted[n]; s.Epoch != first.Epoch || s.Process.HostID() != first.Process.HostID() {
				break
			}
			events += sorted[n].Events()
		}
		lists, sorted = append(lists, sorted[:n:n]), sorted[n:]
	}
	return lists
}

// taskOf sends a bundle to the cluster that has most of its events, with a core for each size of them.
func (d *dealing) taskOf(b bundle, size uint64) (t tasks.Task[batchArgs], err error) {
	first := b.goals[0]
	t = tasks.Task[batchArgs]{Args: batchArgs{Supply: b.Supply, Logs: d.wantsOutput, Ahead: d.isAhead}, Name: first.Process.Event(first.Checkpoint).String(), Priority: tasks.Background}
	if len(b.Run) > 1 {
		t.Name += fmt.Sprintf(" and %d more", len(b.Run)-1)
	}
	var witnesses []*window.Segment
	for _, s := range b.goals {
		t.Args.Goals, witnesses = append(t.Args.Goals, s.ID()), append(witnesses, d.witnesses[s]...)
		t.Avoid = cmp.Or(t.Avoid, d.avoid[s.ID()])
	}
	byCluster := map[string]uint64{}
	for _, s := range b.Run {
		t.Weight += s.Events()
		if byCluster[s.Process.Cluster] += s.Events(); byCluster[s.Process.Cluster] > byCluster[t.Cluster] || t.Cluster == "" {
			t.Cluster = s.Process.Cluster
		}
	}
	if !slices.ContainsFunc(b.Run, func(s *window.Segment) bool { return s.Process.HostID() != first.Process.HostID() }) {
		t.Near = first.Process.Host
	}
	// Segments that wait for each other keep only about half as many cores busy.
	t.Cores = max(1, min(int(t.Weight/size), len(b.Run)/2))
	t.Args.Excerpt, err = d.plan.Excerpt(b.Run, witnesses)
	return t, err
}
