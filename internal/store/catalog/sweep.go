package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/window"
)

// A sweep is the hosts' search of all the time that a history may cover. A story can resume after any silence, as a retry does.
type sweep struct {
	hits      []caches.Hit
	unscanned []unscanned
	gaps      []window.Gap // in which events are missing
	failure   error        // why it is not known what there was to scan
}

// An unscanned is some time of a process that its host did not scan.
type unscanned struct {
	seal.Stretch
	process string
}

// sweep follows locate, and widens the sides to every hit. It also widens them to all that the hosts could not scan, if that
// time has no gap and at most SpareEvents. Otherwise unswept names it.
func (c *Catalog) sweep(ctx context.Context, w *Widening) error {
	w.listing.Wait() // a Catalog is for one goroutine, and the plan lists summaries too
	if w.limit.From > w.limit.To {
		return nil
	}
	// The plan comes first, so that the hosts have cached all that is in it.
	m, _, err := c.plan(ctx, Request{Span: between(w.limit.From, w.limit.To), Partial: true, needsProcess: true, reportsNoSeal: true, outOfTime: true})
	if err != nil {
		if m = new(window.Manifest); !errors.Is(err, errIdle) {
			w.swept.failure = err
		}
	}
	// Every host is awaited for the last few seconds.
	w.swept.gaps = slices.DeleteFunc(m.Gaps(m.From, w.now-usualLag.Microseconds()), func(g window.Gap) bool { return g.Level != format.LevelMissing })
	full, err := w.scanner.scan(ctx, c.withRunUp(w.limit.From), w.limit.To, false)
	if err != nil {
		return err
	}
	if w.swept.unscanned = full.lacks(m, w.limit); len(w.swept.unscanned) > 0 || w.swept.failure != nil {
		plain, err := w.scanner.scan(ctx, w.limit.From, w.limit.To, true) // a full scan for a number stops at protobuf
		if err != nil {
			return err
		}
		full.hits = append(full.hits, plain.hits...)
	}
	w.swept.hits = slices.DeleteFunc(full.hits, func(h caches.Hit) bool { return h.Time < w.limit.From || h.Time > w.limit.To })

	var times []int64
	for _, h := range w.swept.hits {
		times = append(times, h.Time, cmp.Or(h.Began, h.Time))
	}
	if w.canReplay(m) {
		for _, u := range w.swept.unscanned {
			times = append(times, min(u.From+w.margin(), w.Around), max(u.To-w.margin(), w.Around))
		}
	}
	if len(times) > 0 {
		c.reach(w, slices.Min(times), min(slices.Max(times), w.limit.To))
	}
	return nil
}

// canReplay reports whether a whole plan may be fetched in place of a scan. A gap would be of no use to the search, and could
// keep its window from being rerun.
func (w *Widening) canReplay(m *window.Manifest) bool {
	return m.CountEvents(m.From, m.To) <= w.SpareEvents && len(w.swept.gaps) == 0
}

// lacks returns what a scan did not cover of a plan, within some time.
func (s *scan) lacks(m *window.Manifest, within seal.Stretch) (all []unscanned) {
	for _, p := range m.Processes {
		for _, segment := range p.Segments {
			if its := s.uncovered(segment, within.From, within.To); len(its) > 0 {
				all = append(all, unscanned{seal.Stretch{From: max(its[0].From, within.From), To: min(its[len(its)-1].To, within.To)}, p.Name})
			}
		}
	}
	return all
}

// unswept describes what nobody has searched before one time, and after another.
func (w *Widening) unswept(from, to int64) (list []string) {
	const mostNames = 8
	for i, beyond := range [2]seal.Stretch{{From: w.limit.From, To: from - 1}, {From: to + 1, To: w.limit.To}} {
		side, processes := [2]string{"earlier", "later"}[i], map[string]bool{}
		if beyond.From > beyond.To {
			continue
		}
		if w.swept.failure != nil {
			list = append(list, fmt.Sprintf("%s: it is not known whether the hosts scanned all of that time: %v", side, w.swept.failure))
		}
		gaps := slices.DeleteFunc(slices.Clone(w.swept.gaps), func(g window.Gap) bool { return !g.Overlaps(beyond.From, beyond.To) })
		if len(gaps) > 0 {
			list = append(list, fmt.Sprintf("%s: the record lacks %v (gap 1 of %d)", side, gaps[0], len(gaps)))
		}
		first, last := beyond.To, beyond.From
		for _, u := range w.swept.unscanned {
			if u.From <= beyond.To && u.To >= beyond.From {
				processes[u.process], first, last = true, min(first, max(u.From, beyond.From)), max(last, min(u.To, beyond.To))
			}
		}
		names := slices.Sorted(maps.Keys(processes))
		if len(names) > mostNames {
			names = append(names[:mostNames], fmt.Sprintf("and %d more", len(processes)-mostNames))
		}
		if len(names) > 0 {
			list = append(list, fmt.Sprintf("%s: from %s to %s no host could scan %s; a longer --gap has that replayed",
				side, window.Time(first).Format(TimeLayout), window.Time(last).Format(TimeLayout), strings.Join(names, ", ")))
		}
	}
	return list
}
