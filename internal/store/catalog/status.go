package catalog

import (
	"cmp"
	"context"
	"slices"
	"time"

	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
)

// Settle returns once every host has accounted for all that has happened so far, and a manifest
// says so.
func (c *Catalog) Settle(ctx context.Context) error {
	for until := int64(0); ctx.Err() == nil; client.Pause(ctx) {
		v, err := c.look(ctx)
		if err != nil {
			continue
		}
		until = cmp.Or(until, v.now)
		if !slices.ContainsFunc(v.manifests, func(m seal.Manifest) bool { return m.Settled() < until }) {
			return nil
		}
	}
	return ctx.Err()
}

// A Status is how far the recording has come.
type Status struct {
	Now int64
	// SealedThrough is the latest instant known to be sealed, or 0. There may be holes before it.
	SealedThrough int64
	// Unsealed is all that stands in the way after that, but for the usual few seconds' lag.
	Unsealed seal.Span
	Clusters []ClusterStatus

	view *view
}

// A ClusterStatus is how one cluster is doing.
type ClusterStatus struct {
	Manifest  seal.Manifest
	Failure   error // why it could not be read
	Recorders []client.Health
	Copied    *Copied // nil if there is no archive
}

// Status finds the latest sealed instant, and who holds the seal back.
func (c *Catalog) Status(ctx context.Context) (*Status, error) {
	health := make([][]client.Health, len(c.fleet.Clusters))
	checked := make(chan struct{})
	go func() {
		defer close(checked)
		reach, cancel := context.WithTimeout(ctx, reachTimeout)
		defer cancel()
		c.eachCluster(func(i int, cluster *client.Cluster) { health[i] = cluster.Health(reach) })
	}()
	c.patience = reachTimeout // the archive's state is part of the answer
	v, err := c.look(ctx)
	c.patience = 0
	if <-checked; err != nil {
		return nil, err
	}

	status := &Status{Now: v.now, view: v}
	var spans []seal.Span
	for back := 30 * time.Second; back < time.Hour; back *= 4 {
		from := v.now - back.Microseconds()
		if spans, err = c.spans(ctx, v, from, v.now); err != nil {
			return nil, err
		}
		if n := len(v.sealed); n > 0 {
			status.SealedThrough = v.sealed[n-1].To
		}
		if status.SealedThrough >= from || from <= v.began || v.unreachable() {
			break
		}
	}
	// Everyone is awaited for the last few seconds, so those are judged apart.
	from, to := v.now, v.now-usualLag.Microseconds()
	if len(spans) > 0 { // or else it has all expired
		from = max(status.SealedThrough+1, spans[0].From)
	}
	if from <= to || v.unreachable() {
		verdict, err := c.glance(ctx, v, min(from, to), to)
		if err != nil {
			return nil, err
		}
		status.Unsealed = verdict.Span(min(from, to), to)
		if v.lagging != "" {
			status.Unsealed = status.Unsealed.Then(seal.Span{To: to, State: seal.Open, Waits: []seal.Wait{{Cluster: v.lagging, For: awaitedSeal}}})
		}
	}
	for i, m := range v.manifests {
		status.Clusters = append(status.Clusters, ClusterStatus{Manifest: m, Failure: v.failures[i], Recorders: health[i]})
		if c.archives != nil {
			status.Clusters[i].Copied = v.copiedWithAllGaps(i)
		}
	}
	return status, nil
}

// copiedWithAllGaps returns what a cluster's archive holds. Its gaps include the time that was lost with the recorders before it was copied.
func (v *view) copiedWithAllGaps(i int) *Copied {
	copied := v.copies[i]
	copied.Gaps = copied.Gaps.With(copied.Skipped...)
	if copied.Needed || copied.Began() >= v.founded[i] {
		return &copied
	}
	for _, s := range copied.Unpromised(v.manifests[i]) {
		if s.To >= v.founded[i]-1 { // its host was enrolled when the recorders were emptied
			copied.Gaps = copied.Gaps.With(seal.Stretch{From: s.From, To: min(v.founded[i]-1, copied.Through)})
		}
	}
	return &copied
}
