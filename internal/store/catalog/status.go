package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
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
	Draining []Draining

	view   *view
	digest *digest // nil if it was judged here
	stale  bool    // nobody has judged the present, and the digest is an old one
}

// A ClusterStatus is how one cluster is doing.
type ClusterStatus struct {
	Manifest  seal.Manifest
	Failure   error           // why it could not be read
	Recorders []client.Health // of all its groups
	Copied    *Copied         // what is copied of all of them, or nil if there is no archive
}

// Status finds the latest sealed instant, and who holds the seal back.
func (c *Catalog) Status(ctx context.Context) (*Status, error) {
	groups := c.listedGroups()
	health := make([][]client.Health, len(groups))
	digests := make([]digest, len(c.fleet.Clusters))
	checked := make(chan struct{})
	go func() {
		defer close(checked)
		reach, cancel := context.WithTimeout(ctx, reachTimeout)
		defer cancel()
		var reading sync.WaitGroup
		defer reading.Wait()
		for i, cluster := range c.fleet.Clusters {
			reading.Go(func() { digests[i] = latestDigest(reach, cluster) })
		}
		c.eachListedGroup(func(i int, cluster *client.Cluster) { health[i] = cluster.Health(reach) })
	}()
	c.patience = reachTimeout // the archive's state is part of the answer
	v, err := c.look(ctx)
	c.patience = 0
	if <-checked; err != nil {
		return nil, err
	}

	status := &Status{Now: v.now, view: v}
	if status.takeDigest(digests) {
		status.digest = &digests[0]
	} else if v.isLarge() {
		status.takeStored(digests[len(digests)-1])
	} else if status, err = c.judgeStatus(ctx, v); err != nil {
		return nil, err
	}
	v = status.view
	for i, m := range v.manifests {
		status.Clusters = append(status.Clusters, ClusterStatus{Manifest: m, Failure: v.failures[i], Recorders: health[i]})
		if c.archives != nil {
			status.Clusters[i].Copied = v.copiedWithAllGaps(i)
		}
	}
	for i := len(v.manifests); i < len(groups); i++ {
		status.Clusters[c.clusterOf(i)].addGroup(v.failures[i], health[i], v.copies[i])
	}
	status.Draining, _ = c.drainingIn(ctx, v) // a group that cannot be read is its cluster's Failure
	return status, nil
}

func (s *ClusterStatus) addGroup(failure error, health []client.Health, copied Copied) {
	s.Failure, s.Recorders = errors.Join(s.Failure, failure), append(s.Recorders, health...)
	if s.Copied != nil {
		both := *s.Copied
		both.Through = min(both.Through, copied.Through)
		both.Needed, both.Failure = both.Needed || copied.Needed, errors.Join(both.Failure, copied.Failure)
		s.Copied = &both
	}
}

// takeDigest fills in how far the fleet is sealed, if every cluster has a digest that is fresh and still true. It puts the oldest first.
func (s *Status) takeDigest(digests []digest) bool {
	slices.SortFunc(digests, func(a, b digest) int { return cmp.Compare(a.Now, b.Now) })
	d := digests[0]
	isStale := max(s.Now-d.Now, d.Now-s.Now) > d.life().Microseconds()
	if isStale || d.Sealed != 0 && len(s.view.sealed.Within(d.Sealed, d.Sealed)) == 0 {
		return false
	}
	s.use(d)
	return true
}

func (s *Status) use(d digest) {
	s.SealedThrough = d.Sealed
	s.Unsealed = seal.Span{From: d.Sealed + 1, To: d.Now - usualLag.Microseconds(), State: seal.State(d.State), Holes: d.Holes, Waits: d.Waits, Absent: d.Absent}
}

// takeStored fills in what the stored seals and the manifests show, with no verdict. The last digest may be the zero value.
func (s *Status) takeStored(last digest) {
	v := s.view
	s.SealedThrough, s.digest, s.stale = v.sealedThrough(), &last, true
	if from, to := max(s.SealedThrough+1, v.began), v.now-usualLag.Microseconds(); from <= to {
		s.Unsealed = v.unjudged(from, to)
	}
}

// judgeStatus reads the summaries, but answers without them if that takes too long.
func (c *Catalog) judgeStatus(ctx context.Context, v *view) (*Status, error) {
	judging, cancel := context.WithTimeout(ctx, judgingTimeout)
	defer cancel()
	status := &Status{Now: v.now, view: v}
	err := c.evaluateStatus(judging, v, status)
	if err == nil || judging.Err() == nil || ctx.Err() != nil {
		return status, err
	}
	if v, err = c.look(ctx); err != nil { // the first has struck out the clusters that it gave up on
		return nil, err
	}
	status = &Status{Now: v.now, view: v}
	status.takeStored(digest{})
	return status, nil
}

func (v *view) sealedThrough() int64 {
	if len(v.sealed) == 0 {
		return 0
	}
	return v.sealed[len(v.sealed)-1].To
}

// evaluateStatus does so from the summaries.
func (c *Catalog) evaluateStatus(ctx context.Context, v *view, status *Status) (err error) {
	var spans []seal.Span
	for back := 30 * time.Second; back < time.Hour; back *= 4 {
		from := v.now - back.Microseconds()
		if spans, err = c.spans(ctx, v, from, v.now); err != nil {
			return err
		}
		status.SealedThrough = v.sealedThrough()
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
		if status.Unsealed, err = c.spanOf(ctx, v, min(from, to), to); err != nil {
			return err
		}
		if v.lagging != "" {
			status.Unsealed = status.Unsealed.Then(seal.Span{To: to, State: seal.Open, Waits: []seal.Wait{{Cluster: v.lagging, For: awaitedSeal}}})
		}
	}
	return nil
}

// spanOf judges as one the time from through to, which has no stored seal.
func (c *Catalog) spanOf(ctx context.Context, v *view, from, to int64) (seal.Span, error) {
	whole := seal.Span{From: from}
	if latest := to - c.settings.CheckpointEvery.Microseconds(); from < latest && c.isCostly(v, seal.Stretches{{From: from, To: to}}) {
		spans, err := c.evaluateSpans(ctx, v, from, latest-1)
		if err != nil {
			return whole, err
		}
		for _, s := range spans {
			whole = whole.Then(s)
		}
		from = latest
	}
	verdict, err := c.evaluateStates(ctx, v, from, to)
	if err != nil {
		return whole, err
	}
	return whole.Then(verdict.Span(from, to)), nil
}

// copiedWithAllGaps returns what a cluster's archive holds. Its gaps are those of all its groups, and include the time that was lost with the recorders before it was copied.
func (v *view) copiedWithAllGaps(i int) *Copied {
	copied := v.copies[i]
	copied.Gaps, copied.Promised = copied.Gaps.With(copied.Skipped...), map[string]int64{}
	for group, other := range v.copies {
		if v.clusterOf[group] != i {
			continue
		}
		copied.Gaps = copied.Gaps.With(other.Gaps...).With(other.Lacking...)
		for machine, promised := range other.Promised {
			copied.Promised[machine] = max(copied.Promised[machine], promised)
		}
	}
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
