package catalog

import (
	"context"
	"math"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/manifests"
	"reprise.dev/reprise/internal/store/retention"
)

// A stored seal shows that its time was complete, and not that the data still exists. A cluster's disks vouch for
// that only by a seal which was stored on them when their data was judged: recorders that are all emptied or
// restored lose both together. Other sealed time is in doubt, unless the archive vouches for it, and is judged again.

// destroyed is the cause of a lost span's holes.
const destroyed = "every recorder of its cluster has lost its disk, and no archive has a copy"

// noteDoubts finds the sealed time of which a cluster may no longer have its part.
func (c *Catalog) noteDoubts(v *view, i int, kept retention.Kept) {
	if v.failures[i] != nil { // nothing is known, so its seals stand
		return
	}
	cluster := v.manifests[i].Cluster
	fleetsFirst := int64(math.MaxInt64)
	for _, m := range v.manifests {
		fleetsFirst = min(fleetsFirst, v.firstHost(m.Cluster))
	}
	hadNoHost := seal.Stretch{From: fleetsFirst, To: min(v.firstHost(cluster)-1, v.now)}
	doubted := v.sealed.Without(v.held[i].Within(v.founded[i], v.now).With(hadNoHost).With(kept.Expired(1)...)).Within(1, v.now)
	v.doubted[i] = c.unarchived(v, i, doubted)
}

// unarchived returns the part of some time for which a group's archive does not vouch.
func (c *Catalog) unarchived(v *view, group int, times seal.Stretches) seal.Stretches {
	copied, m := &v.copies[group], v.manifests[v.clusterOf[group]]
	if len(times) == 0 || copied.Through == 0 || copied.holders != nil { // their manifest tells of time that the archive never had
		return times
	}
	// Time may need the summaries of the epochs around it.
	margin := (2*c.settings.CheckpointEvery + nearAhead).Microseconds()
	var near []seal.Stretch
	for _, s := range copied.Unpromised(m.Known(seal.Sight(v.manifests, m.Cluster))).With(copied.Gaps...).With(copied.MaySkip()...) {
		near = append(near, seal.Stretch{From: s.From - margin, To: s.To + margin})
	}
	return times.Without(seal.Stretches{}.With(near...).Around(copied.Began(), copied.Through-margin))
}

func (v *view) allDoubted() seal.Stretches {
	return seal.Stretches{}.With(slices.Concat(v.doubted...)...)
}

// catchUp reads the manifests again. A look reads them beside the seals, so they may be older than a seal that it found.
func (c *Catalog) catchUp(ctx context.Context, v *view) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	c.eachCluster(func(i int, cluster *client.Cluster) {
		if v.failures[i] != nil {
			return
		}
		if m, err := manifests.Latest(ctx, cluster); err != nil {
			v.unsure[i] = true
		} else {
			m.Roster.Horizon, m.Roster.Gaps = v.manifests[i].Roster.Horizon, nil // so that merging drops no host that was recalled
			v.manifests[i] = v.manifests[i].Merge(m)
		}
	})
}

// reconsider returns what to report of a span that has a stored seal, and was judged again.
func (v *view) reconsider(verdict *seal.Verdict, s seal.Span) seal.Span {
	if s.State == seal.Sealed {
		return s
	}
	if lacksAChunk(s) {
		return seal.Span{From: s.From, To: s.To, State: seal.Lost, Holes: s.Holes}
	}
	allRead := !slices.Contains(v.unsure, true) && !v.hasFailure()
	report := seal.Span{From: s.From, To: s.To}
	var blamed, suspected []seal.Hole
	for i, m := range v.manifests {
		hosts := namedHosts(s, m.Cluster, seal.Sight(v.manifests, m.Cluster))
		if len(v.doubted[i].Within(s.From, s.To)) == 0 || v.mayHoldMore(i) || len(hosts) == 0 && !allRead {
			continue // recorders that are down take back no seal
		}
		if v.hasUnreadArchive(i) {
			report.State, report.Waits = seal.Open, append(report.Waits, seal.Wait{Cluster: m.Cluster, For: awaitedArchive})
			continue
		}
		// A host stands in the way of a process that has not been found, which may be in a cluster that is down.
		ran := func(host string) bool { return verdict.RanSelected(hostid.ID{Cluster: m.Cluster, Name: host}) }
		if waits := v.clusterWaits(); len(waits) > 0 && !slices.ContainsFunc(hosts, ran) {
			report.State, report.Waits = seal.Open, append(report.Waits, waits...)
			continue
		}
		hole := func(host string) seal.Hole {
			return seal.Hole{Process: format.Process{Host: host, Cluster: m.Cluster}, Hole: format.Hole{From: s.From, To: s.To, Cause: destroyed}}
		}
		suspected = append(suspected, hole(m.Cluster))
		for _, host := range hosts {
			blamed = append(blamed, hole(host))
		}
	}
	if len(blamed) == 0 && report.State == seal.Sealed {
		blamed = suspected
	}
	if len(blamed) > 0 {
		report.State, report.Holes = seal.Lost, blamed
	}
	return report
}

// clusterWaits has a wait for each cluster that cannot be read.
func (v *view) clusterWaits() (waits []seal.Wait) {
	for _, m := range v.manifests {
		if v.cannotRead(m.Cluster) {
			waits = append(waits, seal.Wait{Cluster: m.Cluster, For: "its recorders"})
		}
	}
	return waits
}

// namedHosts lists those of a cluster's hosts that a span lacks something of.
func namedHosts(s seal.Span, cluster string, seen seal.Sighting) []string {
	hosts := slices.DeleteFunc(slices.Clone(s.Absent), func(host string) bool { return !seen.Knows(host) })
	for _, w := range s.Waits {
		if w.Cluster == cluster && w.Host != "" && w.Process == "" && w.For == seal.AwaitedLog {
			hosts = append(hosts, w.Host)
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// withLosses returns a span as lost, if any of it is.
func (c *Catalog) withLosses(ctx context.Context, v *view, s seal.Span) (seal.Span, error) {
	for _, doubted := range v.allDoubted().With(v.skipped...).Within(s.From, s.To) {
		spans, err := c.evaluateSpans(ctx, v, doubted.From, doubted.To)
		if err != nil {
			return s, err
		}
		for _, part := range spans {
			part.To = s.To
			s = s.Then(part)
		}
	}
	return s, nil
}
