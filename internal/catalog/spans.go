package catalog

import (
	"cmp"
	"context"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/seal"
)

const (
	// page is the most time that is judged at once, which bounds the evidence in memory.
	page = 10 * time.Minute
	// usualLag is how far a host or a cluster must lag before it is said to hold the seal back.
	usualLag = 6 * time.Second
)

// Spans divides the last stretch of the recording by its state.
func (c *Catalog) Spans(ctx context.Context, last time.Duration) ([]seal.Span, error) {
	v, err := c.look(ctx)
	if err != nil {
		return nil, err
	}
	return c.spans(ctx, v, v.now-last.Microseconds(), v.now)
}

// spans judges whatever part of a time has not been found sealed before, and stores what it finds.
// Time that has expired is left out.
func (c *Catalog) spans(ctx context.Context, v *view, from, to int64) ([]seal.Span, error) {
	from = max(from, v.began)
	var spans []seal.Span
	for _, sealed := range v.sealed {
		if sealed.From <= to && sealed.To >= from {
			for _, s := range v.expired.Around(max(sealed.From, from), min(sealed.To, to)) {
				spans = append(spans, seal.Span{From: s.From, To: s.To})
			}
		}
	}
	for rest := v.sealed.With(v.expired...).Around(from, to); len(rest) > 0; {
		// One reading of the evidence serves all the stretches that fall within a page.
		from := rest[0].From
		end := c.pageEnd(ctx, v, from, to)
		var near seal.Stretches
		for len(rest) > 0 && rest[0].From <= end {
			near = append(near, seal.Stretch{From: rest[0].From, To: min(rest[0].To, end)})
			if rest[0].From = end + 1; rest[0].To <= end {
				rest = rest[1:]
			}
		}
		verdict, err := c.glance(ctx, v, from, near[len(near)-1].To)
		if err != nil {
			return nil, err
		}
		for _, s := range near {
			spans = append(spans, verdict.Spans(s.From, s.To)...)
		}
	}
	spans = seal.Join(spans)
	c.storeSeals(ctx, v, spans...)
	return spans, nil
}

// pageEnd returns the end of the page that begins at an instant. Time in which no host wrote a summary
// takes no memory, so such a page is doubled until it would hold one.
func (c *Catalog) pageEnd(ctx context.Context, v *view, from, to int64) int64 {
	end := from + page.Microseconds()
	for end < to && c.isEmpty(ctx, v, from+1, 2*end-from) {
		end = 2*end - from
	}
	return end
}

// isEmpty reports whether no cluster that can be read has a summary from one time through another.
func (c *Catalog) isEmpty(ctx context.Context, v *view, from, to int64) bool {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	occupied := make([]bool, len(c.fleet.Clusters))
	c.eachCluster(func(i int, cluster *client.Cluster) {
		occupied[i] = v.copies[i].Needed || v.failures[i] == nil && len(v.manifests[i].Stored) > 0 && lastSummary(ctx, cluster, to) >= from ||
			c.archiveHas(ctx, v, i, from)
	})
	return !slices.Contains(occupied, true)
}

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

// Lately is how far back OutsidePeers looks.
const Lately = 30 * time.Second

// OutsidePeers lists the outside peers that the hosts reported just before a status.
func (c *Catalog) OutsidePeers(ctx context.Context, s *Status) ([]string, error) {
	from := s.Now - Lately.Microseconds()
	summaries, err := c.summaries(ctx, s.view, from, s.Now)
	return format.UnpairedPeers(summaries, from, s.Now), err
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
	v, err := c.look(ctx)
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
	}
	for i, m := range v.manifests {
		status.Clusters = append(status.Clusters, ClusterStatus{Manifest: m, Failure: v.failures[i], Recorders: health[i]})
		if c.archives != nil {
			status.Clusters[i].Copied = &v.copies[i]
		}
	}
	return status, nil
}
