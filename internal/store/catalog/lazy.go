package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/clockbounds"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/window"
)

// Frames returns the hosts' caches as a source of frames.
func (c *Catalog) Frames() window.FrameSource {
	return func(ctx context.Context, p *format.Process, runs []format.Run) [][]byte {
		chunks, _ := c.caches.Frames(ctx, p, runs) // what a cache cannot give is regenerated
		return chunks
	}
}

// Replan brings up to date a lazy window's plan that Awaits something. It leaves the plan as it is, with its gaps,
// if that time cannot be judged now, or if a new one would lack something that the lazy window holds.
func (c *Catalog) Replan(ctx context.Context, plan, lazy *window.Manifest) error {
	if !plan.Awaits() {
		return nil
	}
	m, _, err := c.plan(ctx, Request{Span: between(plan.From, plan.To), Only: plan.Only, Partial: true, outOfTime: true})
	if err == nil && m.Covers(lazy) {
		*plan = *m
	}
	if errors.Is(err, ErrUnreached) { // another machine may find more
		return err
	}
	return nil
}

// Unabridge plans again the time of a stub's plan, if that is abridged.
func (c *Catalog) Unabridge(ctx context.Context, plan *window.Manifest) error {
	if !plan.IsAbridged() {
		return nil
	}
	fresh, _, err := c.plan(ctx, Request{
		Span: between(plan.From, plan.To), Partial: true, outOfTime: true, reportsNoSeal: true, followsCheckpoints: true, takesStored: true, Fetched: func(int, int, int64) {},
	})
	if err != nil {
		return err
	}
	return plan.Unabridge(fresh)
}

// SourceOf returns the source of the chunks that a lazy window's WholePlan names. It usually reads no summaries.
// Fetched is as in a Request.
func (c *Catalog) SourceOf(ctx context.Context, m *window.Manifest, fetched func(chunks, of int, bytes int64)) (window.Source, error) {
	if err := c.fleet.Clusters[0].CanDecrypt(); err != nil {
		return nil, err
	}
	v := &view{copies: make([]Copied, len(c.groups))}
	if c.archives != nil {
		var err error
		if v, err = c.lookToFetch(ctx, m.From, m.To); err != nil {
			return nil, err
		}
	}
	named, listed := map[string][]format.Hash{}, seal.Stretch{From: m.From, To: m.To + c.settings.RunUp().Microseconds()}
	if closed := m.Clocks.Watermarks.Latest(m.To); closed != clockbounds.Never {
		listed.To = max(listed.To, closed+slack.Microseconds())
	}
	for _, p := range m.Processes {
		group := c.likeliestGroup(&p.Process)
		named[group] = slices.AppendSeq(named[group], p.PlannedChunks)
		listed.From = min(listed.From, p.Segments[0].From-slack.Microseconds())
	}
	for i := range v.copies {
		v.copies[i].listed = listed
	}
	f := c.newFetcher(v, Request{Fetched: fetched}, named)
	f.guessed = true
	if c.archives == nil {
		return withPurpose(m, f.fetch), nil
	}
	clear(f.listed) // a chunk that a guess misses is not lost
	return withPurpose(m, c.orBySummaries(m, f)), nil
}

// orBySummaries returns a source that turns to a plan's summaries once a fetcher has missed some chunk. An archive files a chunk
// under the date of its summary, which the fetcher only guesses. That of a backlog may be long before its events, or long after.
func (c *Catalog) orBySummaries(m *window.Manifest, guessing *fetcher) window.Source {
	r := Request{Span: between(m.From, m.To), Only: m.Only, Partial: true, outOfTime: true, reportsNoSeal: true, triesDestroyed: true}
	var mu sync.Mutex
	var informed *fetcher
	inform := func(ctx context.Context) (*fetcher, error) {
		mu.Lock()
		defer mu.Unlock()
		if informed == nil {
			own := &Catalog{fleet: c.fleet, groups: c.groups, archives: c.archives, caches: c.caches, settings: c.settings, hasAllGroups: true} // its caller may be using c
			v, _, err := own.await(ctx, r)
			if err != nil {
				return nil, err
			}
			informed = own.newFetcher(v, guessing.request, guessing.named)
			informed.guessed = true
		}
		return informed, nil
	}
	return func(ctx context.Context, names []format.Hash, put func([]format.Hash, [][]byte) error) error {
		err := guessing.fetch(ctx, names, put)
		missed, ok := errors.AsType[*destroyedChunks](err)
		if !ok {
			return err
		}
		f, unjudged := inform(ctx)
		if unjudged != nil {
			return fmt.Errorf("some chunks were not found, and their summaries cannot be read: %w", unjudged)
		}
		return f.fetch(ctx, missed.names, put)
	}
}

// withPurpose has the recorders' audit log say which window a source's chunks were fetched for.
func withPurpose(m *window.Manifest, source window.Source) window.Source {
	purpose := "from " + window.Time(m.From).Format(time.RFC3339Nano) + " to " + window.Time(m.To).Format(time.RFC3339Nano)
	return func(ctx context.Context, names []format.Hash, put func([]format.Hash, [][]byte) error) error {
		return source(client.WithPurpose(ctx, purpose), names, put)
	}
}
