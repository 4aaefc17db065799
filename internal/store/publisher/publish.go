// Package publisher is a recorder's part in publishing its cluster's manifests. It also fences the hosts and
// clusters that fall silent, and removes the hosts that have said farewell.
package publisher

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/manifests"
)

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
	others   []*watch
	lastNow  int64     // the fleet's time at its last turn
	lastRead time.Time // and this machine's
	// steady is since when this recorder has taken its turns, neither frozen nor failing. Nobody
	// is blamed for silence before that.
	steady time.Time
	turned time.Time            // its last turn
	heard  map[string]time.Time // when each host's last summary came, and each incarnation's
	// farewells has the Time of each incarnation's latest summary, by roster.Key, if it was a farewell.
	farewells map[string]int64
	promised  map[string]int64 // and that Time in any case
	clones    clones
	ages      seal.Ages

	suspect   func(since int64)
	suspected map[string]int64 // by host, the last promise before a silence that has been reported
}

// Run takes a recorder's turns at publishing its cluster's manifests, until ctx ends. Place is
// the recorder's place in the cluster. No turn waits for another cluster. Suspect is told of each time from which
// some events may be lost, and must not wait.
func Run(ctx context.Context, fleet *client.Fleet, cluster *client.Cluster, place int, settings config.Recording, log *slog.Logger, suspect func(since int64)) {
	p := &publisher{cluster: cluster, settings: settings, place: place, log: log, heard: map[string]time.Time{}}
	p.farewells, p.promised = map[string]int64{}, map[string]int64{}
	p.suspect, p.suspected = suspect, map[string]int64{}
	p.ages = seal.Ages{Epoch: settings.CheckpointEvery.Microseconds(), RunUp: settings.RunUp().Microseconds()}
	var watching sync.WaitGroup
	defer watching.Wait()
	for _, other := range fleet.Clusters {
		if other != cluster {
			w := &watch{cluster: other}
			p.others = append(p.others, w)
			watching.Go(func() { w.run(ctx, min(settings.FenceAfter/4, watchEvery)) })
		}
	}
	for {
		var err error
		if p.manifest, err = manifests.Latest(ctx, cluster); err == nil {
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
	return p.round() - (time.Duration(now.UnixNano())-p.settings.CutEvery*time.Duration(p.place))%p.round()
}

// round is the time between one recorder's turns.
func (p *publisher) round() time.Duration {
	return p.settings.CutEvery * time.Duration(len(p.cluster.Recorders))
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
			if stored := p.manifest.Stored[s.Host]; s.Lost != "" && stored != 0 {
				p.suspect(min(stored, s.Since))
			}
			p.heard[s.Host] = time.Now()
			p.manifest.Stored[s.Host] = max(p.manifest.Stored[s.Host], s.Time)
			p.manifest.NoteOverhang(s)
			p.ages.Add(s)
			p.noteIncarnation(s)
		}
	}
}

// publish closes the roster through the present and stores a manifest. It notes in offset how far
// the fleet's time is ahead of this machine's.
func (p *publisher) publish(ctx context.Context, offset *time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, manifests.TurnTimeout)
	defer cancel()
	now, err := p.cluster.AgreedNow(ctx)
	if err != nil {
		return err
	}
	*offset = time.Until(time.UnixMicro(now))

	// The others may have heard from a host that has since died.
	others, err := manifests.Latest(ctx, p.cluster)
	if err != nil {
		return err
	}
	closed, err := p.cluster.Roster(ctx, now)
	if err != nil {
		return err
	}
	p.manifest = p.manifest.Merge(others)
	p.manifest.NoteCut(closed.Through)
	p.manifest = p.manifest.Merge(seal.Manifest{Roster: closed})
	if time.Since(p.turned) > p.round()+p.settings.FenceAfter/2 {
		p.steady = time.Now()
	}
	p.turned = time.Now()
	p.sightOthers(now, time.Now().Add(*offset).UnixMicro())
	p.suspectSilentHosts(now)
	p.noteChains()
	p.noteRunUps(now)
	if err := p.cluster.Put(ctx, client.Note(client.TopicManifests, now, p.manifest.Encode())); err != nil {
		return err
	}
	return errors.Join(p.fenceHosts(ctx, now), p.removeHosts(ctx, now), p.announceFences(ctx, now))
}
