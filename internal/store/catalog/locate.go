package catalog

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/store/caches"
)

// A side is one end of a Widening: the earlier, or the later.
type side struct {
	epochs int   // how many it takes to hold the hits that locate found
	edge   int64 // where the full scan ends, if that is before the window does
	inside bool  // it is, so the first step only moves the edge to the window's end
}

// openEdges are the edges that narrow nothing.
var openEdges = [2]int64{0, math.MaxInt64}

// restamped is room for the correction of a hit's stamp.
const restamped = 250 * time.Millisecond

// locate has the hosts look for the plain text, outwards from Around, and sets each side by the nearest hits.
// Those only say where to begin: the answer comes from full scans and replays.
func (c *Catalog) locate(ctx context.Context, w *Widening) error {
	v, err := c.lookPatiently(ctx, w.Wait)
	if err != nil {
		return err
	}
	w.now, w.suspects = v.now, map[segmentID]bool{}
	w.sides = [2]side{{edge: openEdges[0]}, {edge: openEdges[1]}}
	w.scanner = &scanner{source: c.caches, text: w.Text, view: v, failed: map[caches.Host]string{}}
	if w.Text == "" {
		w.scanner.source = nil
	}
	around, gap := min(w.Around, w.now), w.Gap.Microseconds()
	earliest, latest := max(w.Around-w.Within.Microseconds(), v.began), min(w.Around+w.Within.Microseconds(), w.now)
	from, to, epoch := c.epochs(around, 0, 0)
	if w.plain, err = w.scanner.outwards(ctx, c.withRunUp(from), min(to, w.now), earliest, latest); err != nil {
		return err
	}
	if len(w.plain.hits) == 0 {
		w.doubles = len(w.plain.Scanned) > 0
		return nil
	}
	first, last := nearest(w.plain.hits, around, gap)
	margin := gap + restamped.Microseconds()
	_, _, firstEpoch := c.epochs(max(first-margin, earliest), 0, 0)
	lastEpoch := min(last+margin, latest) / c.settings.CheckpointEvery.Microseconds() // some process may have begun it
	earlier, later := int(max(epoch-firstEpoch, 0)), int(max(lastEpoch-epoch, 0))
	from, to, _ = c.epochs(around, earlier, later)
	for _, h := range w.plain.hits {
		if c.withRunUp(from) <= h.Time && h.Time <= to {
			first, last = min(first, h.Time), max(last, h.Time)
		}
	}
	w.sides = [2]side{{epochs: earlier, edge: first - margin}, {epochs: later, edge: last + margin}}
	return nil
}

// outwards scans for the plain text from one time through another, and then ever further on both sides, until it has a hit.
func (sc *scanner) outwards(ctx context.Context, from, to, earliest, latest int64) (*scan, error) {
	all, err := sc.scan(ctx, from, to, true)
	if err != nil {
		return nil, err
	}
	for step := max(to-from, time.Second.Microseconds()); len(all.hits) == 0 && (from > earliest || to < latest); step *= 2 {
		var scans [2]*scan
		var both errgroup.Group
		for i, times := range [2][2]int64{{max(from-step, earliest), from - 1}, {to + 1, min(to+step, latest)}} {
			both.Go(func() (err error) {
				scans[i], err = sc.scan(ctx, times[0], times[1], true)
				return err
			})
		}
		if err := both.Wait(); err != nil {
			return nil, err
		}
		all.add(scans[0])
		all.add(scans[1])
		from, to = from-step, to+step
	}
	return all, nil
}

// step returns how many epochs a side has after some steps, and opens its edge at the first.
func (c *Catalog) step(w *Widening, i, steps int) int {
	s := &w.sides[i]
	if steps > 0 {
		s.edge = openEdges[i]
	}
	switch {
	case w.doubles:
		return max(steps, min(1<<min(steps, 20)-1, int(w.Within/c.settings.CheckpointEvery)))
	case s.inside:
		return s.epochs + max(steps-1, 0)
	}
	return s.epochs + steps
}

// nearest returns the times of the first and the last of the hits around the one that is nearest to a time,
// each of which is within a gap of the next. There must be some hits.
func nearest(hits []caches.Hit, t, gap int64) (first, last int64) {
	var times []int64
	for _, h := range hits {
		times = append(times, h.Time)
	}
	slices.Sort(times)
	distance := func(x int64) int64 { return max(x-t, t-x) }
	i := slices.Index(times, slices.MinFunc(times, func(a, b int64) int { return cmp.Compare(distance(a), distance(b)) }))
	j := i
	for i > 0 && times[i]-times[i-1] < gap {
		i--
	}
	for j+1 < len(times) && times[j+1]-times[j] < gap {
		j++
	}
	return times[i], times[j]
}
