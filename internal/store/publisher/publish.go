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
	unread map[string]int64     // by host, the Time of a summary that was found stored before it came
	// starved says that its own group has taken longer to answer in this turn than others are given.
	starved bool
	// farewells has the Time of each incarnation's latest summary, by roster.Key, if it was a farewell.
	farewells   map[string]int64
	promised    map[string]int64 // and that Time in any case
	clones      clones
	ages        seal.Ages
	groupsRunUp int64 // the longest that another group has asked for since the last turn

	suspect   func(since int64, silent string)
	suspected map[string]int64 // by host, the last promise before a silence that has been reported
	holes     map[string]int64 // by host, when the last hole began that has been
}

// Run takes a recorder's turns at publishing its cluster's manifests, until ctx ends. Place is
// the recorder's place in its group. No turn waits for another cluster. Suspect is told of each time from which
// some events may be lost, with the roster.Key of a machine if its silence is the only reason. It must not wait.
func Run(ctx context.Context, fleet *client.Fleet, cluster *client.Cluster, place int, settings config.Recording, log *slog.Logger, suspect func(since int64, silent string)) {
	if !cluster.IsMain() {
		forward(ctx, cluster, place, settings, log)
		return
	}
	p := &publisher{cluster: cluster, settings: settings, place: place, log: log, heard: map[string]time.Time{}}
	p.farewells, p.promised, p.unread = map[string]int64{}, map[string]int64{}, map[string]int64{}
	p.suspect, p.suspected, p.holes = suspect, map[string]int64{}, map[string]int64{}
	p.ages = newAges(settings)
	var watching sync.WaitGroup
	defer watching.Wait()
	for _, other := range fleet.Clusters {
		if other != cluster {
			w := &watch{cluster: other}
			p.others = append(p.others, w)
			watching.Go(func() { w.run(ctx, min(settings.FenceAfter/4, watchEvery)) })
		}
	}
	var ok bool
	if p.manifest, ok = awaitManifest(ctx, cluster); !ok {
		return
	}
	summaries := cluster.Follow(client.TopicSummaries, p.manifest.Settled())
	defer summaries.Close()
	if len(cluster.Groups()) > 1 {
		summaries.Also(client.TopicReceipts)
	}

	failing := false
	for offset := time.Duration(0); ; {
		p.listen(ctx, summaries, p.turns().next(time.Now().Add(offset)))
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

func newAges(settings config.Recording) seal.Ages {
	return seal.Ages{Epoch: settings.CheckpointEvery.Microseconds(), RunUp: settings.RunUp().Microseconds()}
}

// awaitManifest returns what a cluster has published, unless ctx ends before that can be read.
func awaitManifest(ctx context.Context, cluster *client.Cluster) (seal.Manifest, bool) {
	for ; ctx.Err() == nil; client.Pause(ctx) {
		if m, err := manifests.Latest(ctx, cluster); err == nil {
			return m, true
		}
	}
	return seal.Manifest{}, false
}

// turns are those of one recorder among the others of its group.
type turns struct {
	every            time.Duration
	recorders, place int
}

func (p *publisher) turns() turns {
	return turns{p.settings.CutEvery, len(p.cluster.Recorders), p.place}
}

// next returns how long it is from now, in the fleet's time, until this recorder's turn.
func (t turns) next(now time.Time) time.Duration {
	return t.round() - (time.Duration(now.UnixNano())-t.every*time.Duration(t.place))%t.round()
}

// round is the time between one recorder's turns.
func (t turns) round() time.Duration { return t.every * time.Duration(t.recorders) }

// eachEntry passes on the entries that reach a quorum, for a while.
func eachEntry(ctx context.Context, from *client.Follower, while time.Duration, take func(client.Entry)) {
	from.NeededAt(time.Now().Add(while))
	ctx, cancel := context.WithTimeout(ctx, while)
	defer cancel()
	for ctx.Err() == nil {
		entries, _ := from.Next(ctx) // it fails only when the time is up
		for _, e := range entries {
			take(e)
		}
	}
}

// listen notes the summaries that reach a quorum of any group, for a while.
func (p *publisher) listen(ctx context.Context, summaries *client.Follower, while time.Duration) {
	eachEntry(ctx, summaries, while, func(e client.Entry) {
		if e.Topic == client.TopicReceipts {
			p.takeReceipts(e)
			return
		}
		s, err := format.ParseSummary(e.Summary)
		if err != nil {
			p.log.Warn("ignoring a summary", "id", format.Hash(e.ID), "error", err)
			return
		}
		p.ages.Add(s)
		p.noteStored(receiptOf(s))
	})
}

func (p *publisher) noteStored(r receipt) {
	s := r.summary()
	if stored := p.manifest.Stored[s.Host]; s.Lost != "" && stored != 0 {
		p.suspect(min(stored, s.Since), "")
	} else if r.Hole != 0 {
		p.suspectHole(s.Host, r.Hole)
	}
	if r.Uploads {
		p.manifest.NoteUpload(s.Host, s.Time)
	}
	p.heard[s.Host] = time.Now()
	p.manifest.Stored[s.Host] = max(p.manifest.Stored[s.Host], s.Time)
	p.manifest.NoteOverhang(s, r.Overhang)
	p.manifest.NoteDisorder(r.Disorder)
	p.noteIncarnation(s)
}

// publish closes the roster through the present and stores a manifest. It notes in offset how far
// the fleet's time is ahead of this machine's.
func (p *publisher) publish(ctx context.Context, offset *time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, manifests.TurnTimeout)
	defer cancel()
	began := time.Now()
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
	if time.Since(p.turned) > p.turns().round()+p.settings.FenceAfter/2 {
		p.steady = time.Now()
	}
	p.turned, p.starved = time.Now(), time.Since(began) > watchTimeout
	p.sightOthers(now, time.Now().Add(*offset).UnixMicro())
	p.suspectSilentHosts(now)
	p.noteChains()
	p.noteRunUps(now)
	if err := p.cluster.Put(ctx, client.Note(client.TopicManifests, now, p.manifest.Encode())); err != nil {
		return err
	}
	return errors.Join(p.fenceHosts(ctx, now), p.removeHosts(ctx, now), p.announceFences(ctx, now))
}
