// Package catalog is the I/O around sealing. Recorders publish each cluster's manifests; a
// Catalog reads them, has package seal judge them, and pulls the windows that it allows.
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
	// nearAhead is how far beyond a span every host's summaries are kept. After that, only those of the
	// hosts that the span lacks are.
	nearAhead = 3 * slack
)

// A Catalog reads what a fleet has recorded. It is for one goroutine.
type Catalog struct {
	fleet    *client.Fleet
	archives []*archive.Archive // by cluster, or nil
	settings config.Recording
	signs    bool                          // it is a recorder's, and stores seals itself
	parsed   map[client.ID]*format.Summary // those of the last listing, which the next mostly repeats
	listed   seal.Stretch                  // and its time
	wanted   func(*format.Summary) bool    // if not nil, a listing keeps only these
}

// Open returns the catalog of a fleet. It connects when first used.
func Open(cfg *config.Config) (*Catalog, error) {
	fleet, err := client.Dial(cfg, config.RoleClient, cfg.Home())
	if err != nil {
		return nil, err
	}
	return open(fleet, cfg.Recording)
}

func open(fleet *client.Fleet, settings config.Recording) (*Catalog, error) {
	c := &Catalog{fleet: fleet, settings: settings}
	for i := 0; settings.Archive != "" && i < len(fleet.Clusters); i++ {
		a, err := archive.Open(settings.Archive, fleet.Clusters[i])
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
	c.closeArchives()
}

func (c *Catalog) closeArchives() {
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
	expired   seal.Stretches  // what some cluster no longer keeps, which includes what follows
	// unlisted has the time that may need a cluster which was taken out of the config, by its name.
	unlisted map[string]seal.Stretch

	sealsStored int64
}

// look reads every cluster's manifest. It fails only if none can be had, even from the archive.
func (c *Catalog) look(ctx context.Context) (*view, error) {
	n := len(c.fleet.Clusters)
	v := &view{manifests: make([]seal.Manifest, n), failures: make([]error, n), copies: make([]Copied, n)}
	nows, sealed, kept := make([]int64, n), make([]seal.Stretches, n), make([]retention.Kept, n)
	c.eachCluster(func(i int, cluster *client.Cluster) {
		reach, cancel := context.WithTimeout(ctx, reachTimeout)
		defer cancel()
		var wg sync.WaitGroup
		wg.Go(func() { nows[i], _ = cluster.Now(reach) }) // any one cluster's will do
		wg.Go(func() { sealed[i] = storedSeals(reach, cluster) })
		wg.Go(func() { kept[i], _ = retention.Read(reach, cluster) }) // failing that, what has expired shows as awaited
		copied := c.consult(ctx, i)
		v.manifests[i], v.failures[i] = latestManifest(reach, cluster)
		if errors.Is(v.failures[i], context.DeadlineExceeded) {
			v.failures[i] = errSilent(cluster)
		}
		if v.copies[i] = copied(v.manifests[i], v.failures[i]); v.copies[i].isRead() {
			v.manifests[i] = withArchived(v.manifests[i], v.copies[i].Manifest)
		}
		wg.Wait()
	})
	if !slices.Contains(v.failures, nil) && !slices.ContainsFunc(v.copies, func(c Copied) bool { return c.Needed }) {
		return nil, fmt.Errorf("no cluster can be read: %w", errors.Join(v.failures...))
	}
	if err := c.noteUnlisted(v); err != nil {
		return nil, err
	}
	v.noteSplits(nows)
	v.now, v.sealed = slices.Max(nows), seal.Stretches{}.With(slices.Concat(sealed...)...)
	for i, cluster := range c.fleet.Clusters {
		v.expired = v.expired.With(expired(kept[i], v.firstHost(cluster.Name))...)
		if horizon := seal.Sight(v.manifests, cluster.Name).Horizon; horizon != 0 { // its hosts before that are not all known
			v.expired = v.expired.With(seal.Stretch{From: 1, To: horizon})
		}
	}
	for _, m := range v.manifests {
		v.now = max(v.now, m.Roster.Through)
		v.sealed = v.sealed.Without(m.Disproved())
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

// noteSplits finds the clusters that disagree about the time, in case their recorders cannot reach
// each other. Nows has each cluster's present, or 0.
func (v *view) noteSplits(nows []int64) {
	for i, now := range nows {
		for _, other := range v.manifests {
			if now != 0 && other.Cluster != v.manifests[i].Cluster {
				v.manifests[i].NoteSplit(other.Cluster, other.Roster.Through, now+reachTimeout.Microseconds(), other.Leaps...)
			}
		}
	}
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
	return c.judgeBack(ctx, v, from, to, (2*c.settings.CheckpointEvery + slack).Microseconds())
}

// glance is judge for those who want only states. It reads back no further than the checkpoints that
// are usually the latest, which is a third as much; a window would be the poorer for that.
func (c *Catalog) glance(ctx context.Context, v *view, from, to int64) (*seal.Verdict, error) {
	epoch, margin := c.settings.CheckpointEvery.Microseconds(), (3 * c.settings.CutEvery).Microseconds()
	settled := from - c.settings.Stagger().Microseconds() - margin
	return c.judgeBack(ctx, v, from, to, max(from-settled/epoch*epoch+margin, seal.Margin))
}

func (c *Catalog) judgeBack(ctx context.Context, v *view, from, to, back int64) (*seal.Verdict, error) {
	defer func() { c.wanted = nil }()
	lacking := map[string]bool{}
	c.wanted = func(s *format.Summary) bool { return s.Since <= to+nearAhead.Microseconds() || lacking[s.Host] }
	for ahead := slack.Microseconds(); ; {
		evidence := seal.Evidence{Horizon: from - back, RunUp: c.settings.RunUp().Microseconds()}
		for _, m := range v.manifests { // the config may have changed since
			evidence.RunUp = max(evidence.RunUp, m.LongestRunUp(from))
		}
		var err error
		if evidence.Summaries, err = c.summaries(ctx, v, evidence.Horizon, to+ahead); err != nil {
			return nil, err
		}
		evidence.Manifests = v.manifests
		verdict := seal.Judge(evidence)
		if verdict.Span(from, to).State != seal.Sealed && v.fillGaps(verdict, evidence.Horizon, to) {
			continue
		}
		earlier := evidence.Horizon > v.began && verdict.WantsEarlier(from, to)
		later := false
		for host, stored := range v.lackingHosts(verdict, verdict.Span(from, to), evidence.RunUp) {
			later = later || stored > to+ahead || !lacking[host] && stored > to+nearAhead.Microseconds()
			lacking[host] = true
		}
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

// lackingHosts returns how far each host is stored whose later summaries could change a span's state.
// A host ships in order, so after its first promise beyond the span it can add only the fate of a
// checkpoint, and no later than a run-up away.
func (v *view) lackingHosts(verdict *seal.Verdict, s seal.Span, runUp int64) map[string]int64 {
	hosts, promised := map[string]int64{}, map[string]int64{}
	for _, summary := range verdict.Summaries() {
		promised[summary.Host] = max(promised[summary.Host], summary.Time)
	}
	unnamed := verdict.WantsLater(s.From, s.To)
	for _, m := range v.manifests {
		for host, stored := range m.Stored {
			awaited := unnamed || slices.ContainsFunc(s.Waits, func(w seal.Wait) bool { return w.Host == host || w.Host == "" })
			absent := slices.Contains(s.Absent, host)
			if awaited && promised[host] <= s.To+runUp || absent && promised[host] <= s.To {
				hosts[host] = max(hosts[host], stored)
			}
		}
	}
	return hosts
}
