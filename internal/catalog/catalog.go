package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/archive"
	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/retention"
	"reprise.dev/reprise/internal/seal"
)

const (
	// reachTimeout is how long a cluster may take to show its manifest before it counts as
	// unreachable. It leaves room for one frozen recorder behind a long link.
	reachTimeout = 4 * time.Second
	// slack is read beyond what a span must need, since a host's promises come seconds apart.
	slack = 10 * time.Second
)

// A Catalog reads what a fleet has recorded. It is for one goroutine.
type Catalog struct {
	fleet    *client.Fleet
	archives []*archive.Archive // by cluster, or nil
	settings config.Recording
	parsed   map[client.ID]*format.Summary // those of the last listing, which the next mostly repeats
}

// Open returns the catalog of a fleet. It connects when first used.
func Open(cfg *config.Config) (*Catalog, error) {
	fleet, err := client.Dial(cfg, config.RoleClient, cfg.Home())
	if err != nil {
		return nil, err
	}
	c := &Catalog{fleet: fleet, settings: cfg.Recording}
	for i := 0; cfg.Archive != "" && i < len(fleet.Clusters); i++ {
		a, err := archive.Open(cfg.Archive, fleet.Clusters[i])
		if err != nil {
			return nil, err
		}
		c.archives = append(c.archives, a)
	}
	return c, nil
}

// Close closes the catalog's connections.
func (c *Catalog) Close() {
	c.fleet.Close()
	for _, a := range c.archives {
		a.Close()
	}
}

// A view is what the clusters had published at one moment.
type view struct {
	now       int64           // the fleet's time
	began     int64           // when the first host joined, or now
	manifests []seal.Manifest // by cluster
	failures  []error         // by cluster: why it could not be read
	copies    []Copied        // by cluster
	sealed    seal.Stretches  // what was found sealed before
	expired   seal.Stretches  // what some cluster no longer keeps
}

// look reads every cluster's manifest. It fails only if none can be had, even from the archive.
func (c *Catalog) look(ctx context.Context) (*view, error) {
	n := len(c.fleet.Clusters)
	v := &view{manifests: make([]seal.Manifest, n), failures: make([]error, n), copies: make([]Copied, n)}
	nows, sealed, gone := make([]int64, n), make([]seal.Stretches, n), make([]seal.Stretches, n)
	c.eachCluster(func(i int, cluster *client.Cluster) {
		reach, cancel := context.WithTimeout(ctx, reachTimeout)
		defer cancel()
		var wg sync.WaitGroup
		wg.Go(func() { nows[i], _ = cluster.Now(reach) }) // any one cluster's will do
		wg.Go(func() { sealed[i] = storedSeals(reach, cluster) })
		wg.Go(func() {
			kept, _ := retention.Read(reach, cluster) // failing that, what has expired shows as awaited
			gone[i] = expired(kept)
		})
		copied := c.consult(ctx, i)
		v.manifests[i], v.failures[i] = latestManifest(reach, cluster)
		if errors.Is(v.failures[i], context.DeadlineExceeded) {
			v.failures[i] = fmt.Errorf("cluster %s: no recorder answered within %v", cluster.Name, reachTimeout)
		}
		if v.copies[i] = copied(v.manifests[i], v.failures[i]); v.copies[i].Needed {
			v.manifests[i] = v.manifests[i].Merge(v.copies[i].Manifest)
		}
		wg.Wait()
	})
	if !slices.Contains(v.failures, nil) && !slices.ContainsFunc(v.copies, func(c Copied) bool { return c.Needed }) {
		return nil, fmt.Errorf("no cluster can be read: %w", errors.Join(v.failures...))
	}
	v.now, v.sealed = slices.Max(nows), seal.Stretches{}.With(slices.Concat(sealed...)...)
	v.expired = seal.Stretches{}.With(slices.Concat(gone...)...)
	for _, m := range v.manifests {
		v.now = max(v.now, m.Roster.Through)
	}
	if v.now == 0 { // the recorders have only just started
		v.now = time.Now().UnixMicro()
	}
	v.began = v.now
	for _, m := range v.manifests {
		for _, member := range m.Roster.Members {
			v.began = min(v.began, member.Since+1)
		}
	}
	if len(v.sealed) > 0 { // the first host may be in a cluster that cannot be read
		v.began = min(v.began, v.sealed[0].From)
	}
	return v, nil
}

func (c *Catalog) eachCluster(do func(int, *client.Cluster)) {
	var wg sync.WaitGroup
	for i, cluster := range c.fleet.Clusters {
		wg.Go(func() { do(i, cluster) })
	}
	wg.Wait()
}

// judge returns a verdict on the time from through to. It reads the summaries of that time and
// of the usual run-up, and looks further only while that could change the answer.
func (c *Catalog) judge(ctx context.Context, v *view, from, to int64) (*seal.Verdict, error) {
	back, ahead := (2*c.settings.CheckpointEvery + slack).Microseconds(), slack.Microseconds()
	for {
		evidence := seal.Evidence{Horizon: from - back, RunUp: c.settings.RunUp().Microseconds()}
		var err error
		if evidence.Summaries, err = c.summaries(ctx, v, evidence.Horizon, to+ahead); err != nil {
			return nil, err
		}
		evidence.Manifests = v.manifests
		verdict := seal.Judge(evidence)
		earlier := evidence.Horizon > v.began && verdict.WantsEarlier(from, to)
		later := v.storedAfter(verdict.Span(from, to), to+ahead)
		if !earlier && !later || v.unreachable() {
			return verdict, nil
		}
		if earlier {
			back *= 3
		}
		if later {
			ahead *= 3
		}
	}
}

// unreachable reports whether some cluster cannot be read, and is still waited for.
func (v *view) unreachable() bool {
	for i, m := range v.manifests {
		if v.failures[i] != nil && !v.copies[i].Needed && !seal.Sight(v.manifests, m.Cluster).IsFenced() {
			return true
		}
	}
	return false
}

// storedAfter reports whether any host that a span lacks has stored a summary after some time.
func (v *view) storedAfter(s seal.Span, t int64) bool {
	for _, m := range v.manifests {
		for host, stored := range m.Stored {
			awaited := func(w seal.Wait) bool { return w.Host == host || w.Host == "" }
			if stored > t && (slices.Contains(s.Absent, host) || slices.ContainsFunc(s.Waits, awaited)) {
				return true
			}
		}
	}
	return false
}

// summaries lists the summaries from one time through another. A cluster that fails to answer
// is struck from the view, and so is waited for. A listing that is not complete is used all the
// same: whatever it lacks shows as a gap.
func (c *Catalog) summaries(ctx context.Context, v *view, from, to int64) ([]*format.Summary, error) {
	listings := make([]client.Listing, len(c.fleet.Clusters))
	c.eachCluster(func(i int, cluster *client.Cluster) {
		if v.failures[i] == nil {
			if listings[i], v.failures[i] = cluster.List(ctx, client.TopicSummaries, from, to); v.failures[i] != nil {
				v.manifests[i] = seal.Manifest{Cluster: cluster.Name}
			}
		}
		listings[i].Entries = append(listings[i].Entries, c.archived(ctx, v, i, from, to)...)
	})
	var all []*format.Summary
	parsed := map[client.ID]*format.Summary{}
	for i, listing := range listings {
		for _, e := range listing.Entries {
			if parsed[e.ID] != nil {
				continue
			}
			s := c.parsed[e.ID]
			if s == nil {
				var err error
				if s, err = format.ParseSummary(e.Summary); err != nil {
					return nil, fmt.Errorf("cluster %s, item %x: %w", v.manifests[i].Cluster, e.ID, err)
				}
			}
			parsed[e.ID], all = s, append(all, s)
		}
	}
	c.parsed = parsed
	return all, ctx.Err()
}
