package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/window"
)

// A sweep is the hosts' search of all the time that a history may cover. A story can resume after any silence, as a retry does.
// It runs while the first hits are replayed. The hosts say themselves what they could not scan, so none of that time is planned.
type sweep struct {
	parts   []sweepPart
	decoded seal.Stretch // the time in which encodings are undone, unless that is all
	run     func() error // once

	// These are set once it has been awaited.
	hits      []caches.Hit
	unscanned []unscanned
	followed  bool // the sides reach to them
}

// An unscanned is some time of a host that it did not scan.
type unscanned struct {
	seal.Stretch
	host    string
	process format.ProcessID // 0 for all
}

// prepareSweep comes before locate, which sets the parts. The sweep stops when ctx ends.
func (w *Widening) prepareSweep(ctx context.Context) {
	w.swept.run = sync.OnceValue(func() error { return w.scanner.scanAll(ctx, w.swept.parts) })
}

// start begins the sweep, unless it has begun.
func (s *sweep) start() {
	go func() { _ = s.run() }() // awaitSweep takes the result
}

// awaitSweep returns the sweep's hits.
func (w *Widening) awaitSweep() ([]caches.Hit, error) {
	if err := w.swept.run(); err != nil {
		return nil, err
	}
	w.swept.hits, w.swept.unscanned = nil, nil
	for _, part := range w.swept.parts {
		w.swept.hits = append(w.swept.hits, w.within(part.hits)...)
		from, to := max(part.Query.From, w.limit.From), min(part.Query.To, w.limit.To)
		// Every host is awaited for the last few seconds.
		for host, member := range w.scanner.members(from, min(to, w.now-usualLag.Microseconds())) {
			account := part.Accounts[host]
			for _, m := range member {
				for _, t := range account.Unlisted(m.From, m.To) {
					w.swept.unscanned = append(w.swept.unscanned, unscanned{t, host.Name, 0})
				}
			}
			if account == nil {
				continue
			}
			for id, lacks := range account.Lacks {
				for _, t := range lacks.Within(from, to) {
					w.swept.unscanned = append(w.swept.unscanned, unscanned{t, host.Name, id})
				}
			}
		}
	}
	return w.swept.hits, nil
}

// Follow is told where the messages lead that were found in the suspects of the latest Widen. It reports whether the same call
// would now choose more. If not, it describes what was neither scanned nor replayed, outside that call's time and within the Widening's.
func (c *Catalog) Follow(ctx context.Context, w *Widening, leads []caches.Lead) (again bool, unfinished []string, err error) {
	if !w.swept.followed {
		w.swept.followed = true
		w.doing("waiting for the hosts to search the rest of the time")
		if again, err = c.followSweep(ctx, w); err != nil {
			return false, nil, err
		}
	}
	w.suspects.leads = append(w.suspects.leads, leads...)
	if again || slices.ContainsFunc(w.suspects.skipped, func(s skipped) bool { return w.isNamed(s, leads) }) {
		return true, nil, nil
	}
	return false, append(w.unswept(), w.undecoded()...), nil
}

// followSweep widens the sides to every hit of the sweep, and to all that the hosts could not scan if that may be replayed.
// It reports whether that adds anything to the first step.
func (c *Catalog) followSweep(ctx context.Context, w *Widening) (adds bool, _ error) {
	hits, err := w.awaitSweep()
	if err != nil {
		return false, err
	}
	known := map[caches.Hit]bool{}
	for _, h := range w.latest.hits {
		known[h] = true
	}
	if len(hits) > 0 {
		adds = c.reach(w, spanOf(hits)) || slices.ContainsFunc(hits, func(h caches.Hit) bool { return !known[h] && !w.suspects.has(h) })
	}
	isBeyond := func(u unscanned) bool { return u.From < w.stretch.From || u.To > w.stretch.To }
	goesBeyond := slices.ContainsFunc(w.swept.unscanned, isBeyond)
	if !goesBeyond && len(w.suspects.skipped) == 0 || !w.Thorough && !c.isCheapToReplay(ctx, w) {
		return adds, ctx.Err()
	}
	w.suspects.all = true
	if goesBeyond {
		all := w.stretch
		for _, u := range w.swept.unscanned {
			all = seal.Stretch{From: min(all.From, u.From), To: max(all.To, u.To)}
		}
		c.reach(w, seal.Stretch{From: all.From + w.margin(), To: all.To - w.margin()})
	}
	return true, nil
}

// isCheapToReplay reports whether all of the limit may be fetched in place of a scan. A gap would be of no use to the search, and could
// keep its window from being rerun.
func (c *Catalog) isCheapToReplay(ctx context.Context, w *Widening) bool {
	if w.density*float64(w.limit.To-w.limit.From) > float64(w.SpareEvents) { // so a large fleet's time is not even planned
		return false
	}
	if w.scanner.lacksFailedHost(min(w.limit.To, w.now-usualLag.Microseconds())) { // a plan would only wait for it
		return false
	}
	m, _, err := c.plan(ctx, Request{Span: between(w.limit.From, w.limit.To), Partial: true, needsProcess: true, reportsNoSeal: true, outOfTime: true})
	if errors.Is(err, errIdle) {
		w.swept.unscanned = nil
	}
	if err != nil {
		return false
	}
	gaps := slices.DeleteFunc(m.Gaps(m.From, w.now-usualLag.Microseconds()), func(g window.Gap) bool { return g.Level != format.LevelMissing })
	return m.CountEvents(m.From, m.To) <= w.SpareEvents && len(gaps) == 0
}

// unswept describes what nobody has searched before the latest stretch, and after it.
func (w *Widening) unswept() (list []string) {
	for i, beyond := range [2]seal.Stretch{{From: w.limit.From, To: w.stretch.From - 1}, {From: w.stretch.To + 1, To: w.limit.To}} {
		var names []string
		first, last := beyond.To, beyond.From
		for _, u := range w.swept.unscanned {
			if from, to := max(u.From, beyond.From), min(u.To, beyond.To); from <= to {
				names, first, last = append(names, w.nameOf(u)), min(first, from), max(last, to)
			}
		}
		if len(names) > 0 {
			list = append(list, fmt.Sprintf("%s: from %s to %s no host could scan %s; %s, as far as it was recorded",
				[2]string{"earlier", "later"}[i], window.Time(first).Format(TimeLayout), window.Time(last).Format(TimeLayout), someOf(names), askForReplay))
		}
	}
	return list
}

func (w *Widening) nameOf(u unscanned) string {
	if u.process == 0 {
		return "whatever ran on " + u.host
	}
	return cmp.Or(w.names[u.process], "a process on "+u.host)
}
