package catalog

import (
	"context"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/window"
)

// maxPrefetched bounds the hosts whose summaries are read one host at a time.
const maxPrefetched = 64

// prefetch fetches the segments around the plain scan's hits. It reads only their own hosts' summaries, so it does not wait
// for the whole fleet to be judged, and can run meanwhile. It decides nothing: whatever it misses is fetched later.
func (c *Catalog) prefetch(ctx context.Context, g guess, draft *window.Draft, r Request) {
	processes, hosts := map[format.ProcessID]bool{}, map[hostid.ID]bool{}
	for _, h := range g.hits {
		processes[h.Process], hosts[h.Host] = true, true
	}
	if len(hosts) == 0 || len(hosts) > maxPrefetched {
		return
	}
	var mu sync.Mutex
	var reading sync.WaitGroup
	var summaries []*format.Summary
	named := map[string][]format.Hash{}
	for host := range hosts {
		reading.Go(func() {
			group := c.fleet.Cluster(host.Cluster).GroupOf(host.Name)
			entries, _ := group.SummariesOf(ctx, host.Name, c.withRunUp(g.epochs.From), g.epochs.To+slack.Microseconds())
			mu.Lock()
			defer mu.Unlock()
			for _, e := range entries {
				if s, err := format.ParseSummary(e.Summary); err == nil && s.Host == host.Name {
					summaries, named[group.Name] = append(summaries, s), append(named[group.Name], s.Chunks()...)
				}
			}
		})
	}
	reading.Wait()
	var segments []*window.Segment
	for _, p := range window.Plan(summaries, window.Span{From: g.epochs.From, To: g.epochs.To}).Processes {
		for _, s := range p.Segments {
			if processes[p.ID] && s.From <= g.story.To+caches.Margin && s.To >= g.story.From-caches.Margin {
				segments = append(segments, s)
			}
		}
	}
	recordersOnly := &view{copies: make([]Copied, len(c.groups))}
	_ = draft.Prefetch(ctx, segments, c.newFetcher(recordersOnly, Request{Fetched: r.Fetched}, named).fetch, c.Frames())
}

// A guess is where the plain scan puts a story.
type guess struct {
	hits          []caches.Hit
	story, epochs seal.Stretch
}

// guessAt returns the guess for a story's time, with its gaps, within a window's span.
func (c *Catalog) guessAt(hits []caches.Hit, story, span seal.Stretch) guess {
	from, _, _ := c.epochs(story.From-caches.Margin, 0, 0)
	_, to, _ := c.epochs(story.To+caches.Margin+c.checkpointRound(), 0, 0)
	return guess{
		hits:   slices.DeleteFunc(slices.Clone(hits), func(h caches.Hit) bool { return h.Time < story.From || h.Time > story.To }),
		story:  story,
		epochs: seal.Stretch{From: max(from, span.From), To: min(to, span.To)},
	}
}
