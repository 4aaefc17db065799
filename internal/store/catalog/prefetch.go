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
const maxPrefetched = 256

// A guess is where the first hits put a story.
type guess struct {
	hits   []caches.Hit
	epochs seal.Stretch
	next   int64 // when the epoch after those begins
	edges  seal.Stretch

	// These are the Widening's.
	fetched func(chunks, of int, bytes int64)
	found   func([]Sighted)
	apart   Apart
}

// Sighted is the whole frames of one process in which its host has found a text. Each is checked against a stored summary.
type Sighted struct {
	Process format.Process
	Frames  []*format.Frame
}

// prefetch fetches the segments around the first hits. It reads only their own hosts' summaries, so it does not wait
// for the whole fleet to be judged, and can run meanwhile. It decides nothing: whatever it misses is fetched later.
func (c *Catalog) prefetch(ctx context.Context, g guess, early *earlyFetch) {
	hits, hosts := byProcess(g.hits), map[hostid.ID]bool{}
	for _, h := range g.hits {
		hosts[h.Host] = true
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
	if g.found != nil {
		defer reading.Wait()
		reading.Go(func() {
			early.opening.Wait()
			g.found(c.sighted(ctx, summaries, hits))
		})
	}
	plan, frames := window.Plan(summaries, window.Span{From: g.epochs.From, To: g.epochs.To}), c.Frames()
	hasHit := func(s *window.Segment) bool {
		return slices.ContainsFunc(hits[s.Process.ID], func(h caches.Hit) bool { return isNear(s, h) })
	}
	if g.apart != nil {
		frames = nil
		g.apart(Order{
			Plan: plan, Segments: segmentsOf(plan, func(s *window.Segment) bool { return hasHit(s) && s.To >= plan.From && s.From < g.next }),
			Within: g.edges, Located: true, Moments: momentsOf(g.hits), IsGuess: true,
		})
	}
	recordersOnly := &view{copies: make([]Copied, len(c.groups))}
	early.add(ctx, segmentsOf(plan, hasHit), c.newFetcher(recordersOnly, Request{Fetched: g.fetched}, named).fetch, frames)
}

// An earlyFetch fetches segments into a draft from several plans at once, and asks for no frame twice. The draft does the same for chunks.
type earlyFetch struct {
	draft   *window.Draft
	asked   sync.Map // the frames, by name
	opening sync.WaitGroup

	imageless bool // so it needs no small frames
}

// openTunnels begins to open some to the hosts of some hits, since that takes longer than learning which frames to ask for.
func (e *earlyFetch) openTunnels(ctx context.Context, source caches.Source, hits []caches.Hit) {
	const mostOfHost = 6 // it keeps only so many idle
	wanted := map[hostid.ID]int{}
	for _, own := range byProcess(hits) {
		if wanted[own[0].Host]++; !e.imageless { // one for its whole frames, and one for its small ones
			wanted[own[0].Host]++
		}
	}
	for host, n := range wanted {
		for range min(n, mostOfHost) {
			e.opening.Go(func() { _, _ = source.Frames(ctx, &format.Process{Host: host.Name, Cluster: host.Cluster}, nil) }) // a failure is met again
		}
	}
}

// add leaves whatever fails for the draft's Write, which reports it. Frames is as for Prefetch.
func (e *earlyFetch) add(ctx context.Context, segments []*window.Segment, source window.Source, frames window.FrameSource) {
	newFrames := func(ctx context.Context, p *format.Process, runs []format.Run) [][]byte {
		if !slices.ContainsFunc(runs, func(run format.Run) bool { _, taken := e.asked.Load(run.Frame); return !taken }) {
			return nil
		}
		for _, run := range runs {
			e.asked.Store(run.Frame, true)
		}
		e.opening.Wait()
		return frames(ctx, p, runs)
	}
	if frames == nil {
		newFrames = nil
	}
	_ = e.draft.Prefetch(ctx, segments, source, newFrames)
}

// sighted fetches the first few frames of each process that have hits.
func (c *Catalog) sighted(ctx context.Context, summaries []*format.Summary, hits map[format.ProcessID][]caches.Hit) []Sighted {
	const mostFrames = 4
	var all []Sighted
	runs := map[format.ProcessID][]format.Run{}
	for _, s := range summaries {
		for _, r := range s.Reports {
			for _, run := range r.Runs {
				isHit := slices.ContainsFunc(hits[r.ID], func(h caches.Hit) bool { return run.First <= h.Seq && h.Seq <= run.Last })
				if !isHit || run.Frame.IsZero() || len(runs[r.ID]) == mostFrames {
					continue
				}
				if runs[r.ID] == nil {
					all = append(all, Sighted{Process: r.Process})
				}
				runs[r.ID] = append(runs[r.ID], run)
			}
		}
	}
	var fetching sync.WaitGroup
	for i := range all {
		fetching.Go(func() {
			s := &all[i]
			chunks, _ := c.caches.WholeFrames(ctx, &s.Process, runs[s.Process.ID]) // the replay will list what they hold
			for _, chunk := range chunks {
				if frame, err := format.ParseFrame(chunk); err == nil {
					s.Frames = append(s.Frames, frame)
				}
			}
		})
	}
	fetching.Wait()
	return all
}
