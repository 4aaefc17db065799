package publisher

import (
	"context"
	"strings"
	"sync"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/board"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/manifests"
	"reprise.dev/reprise/internal/store/roster"
)

// A host or a cluster that stays silent is fenced, so that the others can have partial windows.
// Silence is not death, and a fence takes nothing away: promises count whenever they come. So a
// wrong decision makes no answer wrong. But every reader of a fenced host keeps what it reads, which loads the recorders.
//
// Invariant: a recorder blames nobody for its own delay. It fences only in a turn that ran promptly, and only
// once a host's own group has been asked for summaries that have not come by the usual way.

// watchEvery is how often a recorder looks at each other cluster, at least.
const watchEvery = 10 * time.Second

// watchTimeout is how long another cluster may take to show its manifest.
const watchTimeout = 4 * time.Second

// overdue reports whether a promise that has stood at one time is too old. The fleet's time alone
// cannot say, since the recorders may have been away, and an old promise may be a backlog's.
func (p *publisher) overdue(promise, now int64, heard time.Time) bool {
	limit := p.settings.FenceAfter
	return !p.starved && now-promise > limit.Microseconds() && min(time.Since(heard), time.Since(p.steady)) > limit
}

// fenceHosts takes the cluster's silent hosts off its roster.
func (p *publisher) fenceHosts(ctx context.Context, now int64) error {
	var overdue []suspectHost
	for _, m := range p.manifest.Roster.Members {
		if last := p.manifest.Heard(m); m.Until == 0 && !p.leaving(m.Host) && p.overdue(max(last, p.returned(m.Host, last)), now, p.heard[m.Host]) {
			overdue = append(overdue, suspectHost{name: m.Host, last: last, unread: p.unread[m.Host]})
		}
	}
	p.seekUnread(ctx, overdue, now)
	for _, h := range overdue {
		if h.unread > max(h.last, p.unread[h.name]) {
			p.log.Warn("a host's summaries are stored, and this recorder is behind in reading them", "host", h.name)
			p.unread[h.name], p.heard[h.name] = h.unread, time.Now()
			continue
		}
		p.log.Warn("fencing a silent host", "host", h.name, "last_heard", time.UnixMicro(h.last).UTC())
		if _, err := p.cluster.Fence(ctx, h.name, h.last); err != nil {
			return err
		}
		delete(p.unread, h.name)
		p.suspectUntilFenced(h.last, now)
	}
	return nil
}

// A suspectHost is one that has not been heard from.
type suspectHost struct {
	name         string
	last, unread int64 // the Times of its last summary in the manifest, and of the last that was found on a disk
}

// seekUnread asks each host's group for its later summaries. A group that does not answer has none.
func (p *publisher) seekUnread(ctx context.Context, hosts []suspectHost, now int64) {
	byGroup := map[*client.Cluster][]*suspectHost{}
	for i, h := range hosts {
		group := p.cluster.GroupOf(h.name)
		byGroup[group] = append(byGroup[group], &hosts[i])
	}
	var seeking sync.WaitGroup
	for group, hosts := range byGroup {
		seeking.Go(func() {
			for _, h := range hosts {
				reach, cancel := context.WithTimeout(ctx, watchTimeout)
				entries, err := group.SummariesOf(reach, h.name, max(h.last, h.unread)+1, now)
				if cancel(); err != nil && len(entries) == 0 {
					return
				}
				for _, e := range entries {
					if s, err := format.ParseSummary(e.Summary); err == nil && s.Host == h.name {
						h.unread = max(h.unread, s.Time)
					}
				}
			}
		})
	}
	seeking.Wait()
}

// returned is when a host first joined again after a restart, if its last promise was a farewell, or else 0.
// Nothing was expected of it before that.
func (p *publisher) returned(host string, promise int64) (first int64) {
	farewell := false
	for _, in := range p.manifest.Roster.IncarnationsOf(host) {
		farewell = farewell || p.farewells[roster.Key(host, in.ID)] >= promise
		if in.Since > promise && (first == 0 || in.Since < first) {
			first = in.Since
		}
	}
	if !farewell {
		return 0
	}
	return first
}

// sightOthers notes in the manifest what has been seen of the other clusters, and fences those
// that are silent. Now is the time of the turn, and latest the present, in case the turn was held up.
func (p *publisher) sightOthers(now, latest int64) {
	expected := latest
	if p.lastNow != 0 {
		expected = p.lastNow + time.Since(p.lastRead).Microseconds()
	}
	p.lastNow, p.lastRead = latest, time.Now()
	for _, w := range p.others {
		name := w.cluster.Name
		sighted, leaps := w.latest()
		seen := p.manifest.Others[name].Merge(sighted)
		p.manifest.NoteSplit(name, seen.Through, latest, leaps...)
		p.manifest.NoteSplit(name, now, expected) // this cluster was the one behind, and has just caught up
		if !seen.IsFenced() && p.overdue(seen.Through, now, time.Time{}) {
			p.log.Warn("fencing a silent cluster", "cluster", name)
			p.suspect(seen.Through, "")
			p.suspectUntilFenced(seen.Through, now)
			seen.Fenced = now - p.settings.FenceAfter.Microseconds()
		}
		seen.Listed = max(seen.Listed, now)
		p.manifest.Others[name] = seen
	}
}

// announceFences has the fleet's services keep what they read from a fenced cluster's hosts, which
// may still be running. Its own recorders cannot be relied on to say so.
func (p *publisher) announceFences(ctx context.Context, now int64) error {
	var notices []*api.Notice
	for name, seen := range p.manifest.Others {
		if seen.IsFenced() {
			notices = append(notices, &api.Notice{
				Key: board.Fenced + name + "/by/" + p.cluster.Name, Value: []byte(strings.Join(seen.Hosts(), "\n")),
				Posted: now, Expires: now + (10*p.settings.CutEvery + manifests.TurnTimeout).Microseconds(),
			})
		}
	}
	if notices == nil {
		return nil
	}
	return p.cluster.Post(ctx, notices...)
}

// A watch reads another cluster's manifests, apart from the turns, which may not wait on a long link.
type watch struct {
	cluster *client.Cluster
	mu      sync.Mutex
	seen    seal.Sighting
	leaps   seal.Stretches
	runUps  map[int64]int64
}

func (w *watch) run(ctx context.Context, every time.Duration) {
	for ctx.Err() == nil {
		reach, cancel := context.WithTimeout(ctx, watchTimeout)
		m, _ := manifests.Latest(reach, w.cluster) // a failure is the silence that is watched for
		cancel()
		w.mu.Lock()
		w.seen, w.leaps = w.seen.Merge(m.Sighting()), w.leaps.With(m.Leaps...)
		if m.RunUps != nil {
			w.runUps = m.RunUps
		}
		w.mu.Unlock()
		client.Sleep(ctx, every)
	}
}

func (w *watch) latest() (seal.Sighting, seal.Stretches) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.seen, w.leaps
}
