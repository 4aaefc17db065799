// Package catalog is the I/O around sealing. Recorders publish each cluster's manifests; a
// Catalog reads them, has package seal judge them, and pulls the windows that it allows.
package catalog

import (
	"context"
	"log/slog"
	"math"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/seal"
)

// The topics that this package writes.
const (
	topicManifests = "manifests"
	topicSeals     = "seals"
)

// turnTimeout bounds the publishing of one manifest. The next turn says all that it would have.
const turnTimeout = 10 * time.Second

// A publisher is one recorder's part in publishing its cluster's manifests.
//
// There is no leader, and so no election to wait for. The recorders take turns by the clock,
// and each manifest says all that the ones before it did. A recorder that is dead or frozen
// misses its turns, which delays a cut by one turn.
type publisher struct {
	cluster  *client.Cluster
	settings config.Recording
	place    int
	log      *slog.Logger

	manifest seal.Manifest
	// heard is when each host last made progress, or when this recorder last could not have
	// known of it. Hosts are not blamed for the time that recorders were away.
	heard map[string]time.Time
}

// Publish takes a recorder's turns at publishing its cluster's manifests, until ctx ends. Place is
// the recorder's place in the cluster. Nothing that it does crosses to another cluster.
func Publish(ctx context.Context, cluster *client.Cluster, place int, settings config.Recording, log *slog.Logger) {
	p := &publisher{cluster: cluster, settings: settings, place: place, log: log, heard: map[string]time.Time{}}
	for {
		var err error
		if p.manifest, err = latestManifest(ctx, cluster); err == nil {
			break
		}
		if client.Pause(ctx); ctx.Err() != nil {
			return
		}
	}
	summaries := cluster.Follow(client.TopicSummaries, p.manifest.Settled())
	defer summaries.Close()

	failing := false
	for offset := time.Duration(0); ; {
		p.listen(ctx, summaries, p.nextTurn(time.Now().Add(offset)))
		if ctx.Err() != nil {
			return
		}
		err := p.publish(ctx, &offset)
		if err != nil {
			clear(p.heard)
		}
		if err != nil && !failing && ctx.Err() == nil {
			log.Warn("cannot publish manifests; still trying", "error", err)
		} else if err == nil && failing {
			log.Info("publishing manifests again")
		}
		failing = err != nil
	}
}

// nextTurn returns how long it is from now, in the fleet's time, until this recorder's turn.
func (p *publisher) nextTurn(now time.Time) time.Duration {
	round := p.settings.CutEvery * time.Duration(len(p.cluster.Recorders))
	return round - (time.Duration(now.UnixNano())-p.settings.CutEvery*time.Duration(p.place))%round
}

// listen notes the summaries that reach a quorum, for a while.
func (p *publisher) listen(ctx context.Context, summaries *client.Follower, while time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, while)
	defer cancel()
	for ctx.Err() == nil {
		entries, _ := summaries.Next(ctx) // it fails only when the time is up
		for _, e := range entries {
			s, err := format.ParseSummary(e.Summary)
			if err != nil {
				p.log.Warn("ignoring a summary", "id", format.Hash(e.ID), "error", err)
				continue
			}
			p.heard[s.Host] = time.Now()
			p.manifest.Stored[s.Host] = max(p.manifest.Stored[s.Host], s.Time)
		}
	}
}

// publish closes the roster through the present and stores a manifest. It notes in offset how far
// the fleet's time is ahead of this machine's.
func (p *publisher) publish(ctx context.Context, offset *time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, turnTimeout)
	defer cancel()
	now, err := p.cluster.Now(ctx)
	if err != nil {
		return err
	}
	*offset = time.Until(time.UnixMicro(now))

	// The others may have heard from a host that has since died.
	others, err := latestManifest(ctx, p.cluster)
	if err != nil {
		return err
	}
	closed, err := p.cluster.Roster(ctx, now)
	if err != nil {
		return err
	}
	p.manifest = p.manifest.Merge(others).Merge(seal.Manifest{Roster: closed})
	text := p.manifest.Encode()
	if err := p.cluster.Put(ctx, client.Item{ID: format.Sum(text), Topic: topicManifests, Time: now, Summary: text}); err != nil {
		return err
	}
	return p.fence(ctx, now)
}

// fence takes the hosts that have stayed silent off the roster, so that the others can have
// partial windows. A host that was only slow loses nothing: its promises count whenever they come.
func (p *publisher) fence(ctx context.Context, now int64) error {
	for _, m := range p.manifest.Roster.Members {
		if m.Until != 0 {
			continue
		}
		if _, ok := p.heard[m.Host]; !ok {
			p.heard[m.Host] = time.Now()
		}
		limit, last := p.settings.FenceAfter, p.manifest.Heard(m)
		if time.Since(p.heard[m.Host]) < limit || now-last < limit.Microseconds() {
			continue
		}
		p.log.Warn("fencing a silent host", "host", m.Host, "last_heard", time.UnixMicro(last).UTC())
		if _, err := p.cluster.Fence(ctx, m.Host, last); err != nil {
			return err
		}
	}
	return nil
}

// latestManifest returns all that a cluster has published, which may be nothing yet.
func latestManifest(ctx context.Context, c *client.Cluster) (seal.Manifest, error) {
	m := seal.Manifest{Cluster: c.Name, Stored: map[string]int64{}}
	listing, err := c.Last(ctx, topicManifests, math.MaxInt64, len(c.Recorders))
	if err != nil {
		return m, err
	}
	for _, e := range listing.Entries {
		published, err := seal.ParseManifest(e.Summary)
		if err != nil {
			return m, err
		}
		m = m.Merge(published)
	}
	return m, nil
}
