package inspect

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"reprise.dev/reprise/internal/causal"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

const (
	// TileBuckets is how many equal stretches of time a tile has.
	TileBuckets = 128
	// partLength is about the longest that an agent gathers one part of a log.
	partLength = 2 * time.Second
	// TileBudget is how many events can be decoded in the time that a page may keep someone waiting.
	TileBudget = 3_000_000
)

// A Tile sums up a stretch of a window, for a picture in which single events would be too many.
type Tile struct {
	// Counts has, for each of the window's processes in order, its deliveries in each bucket. It is
	// nil for a process that had none.
	Counts [][]uint32 `json:"counts"`
	// Rough is set if the counts are from the window's tables, and so may be a second or two out of place.
	Rough bool `json:"rough"`
	// Marks are every start and exit, and faults, but not those that closely follow another of their process.
	Marks []Event `json:"marks"`
}

// Tile returns the tile that begins at a time, and whose buckets are step µs long. It is rough if
// it holds more events than the budget.
func (in *Inspector) Tile(ctx context.Context, from, step int64, budget int) (*Tile, error) {
	if step < 1 || step > math.MaxInt64/TileBuckets/4 {
		return nil, fmt.Errorf("a tile cannot have buckets of %d µs", step)
	}
	to := from + step*TileBuckets - 1
	tile := &Tile{Counts: make([][]uint32, len(in.Processes)), Rough: in.eventsBetween(from, to) > float64(budget)}
	marks, l := make([][]Event, len(in.Processes)), &logs{in: in}
	apart := step * int64(1+len(in.Processes)/100) // which bounds the marks, however large the fleet
	parallel.For(len(in.Processes), func(i int) {
		row := tileRow{from: from, step: step}
		p, nextFault := in.Processes[i], from
		began := int64(0) // the time after which the next part's events are
		for at := range l.parts(causal.Span{Process: uint64(p.ID), Last: math.MaxUint64, Since: from - partLength.Microseconds(), Through: to}, false) {
			if began = max(began, at.segment.From-1, at.To-partLength.Microseconds()); tile.Rough {
				row.spread(at.Deliveries, began+1, at.To)
			}
			began = at.To
			marked := at.first == 0 || at.isLast() || at.Faults > 0 && at.To >= nextFault
			if at.To < from || ctx.Err() != nil || !marked && (tile.Rough || at.Deliveries == 0) {
				continue
			}
			c := at.records(in.Window)
			for r := &c.Record; c.Next() && r.Time <= to; {
				switch {
				case r.Time < from:
				case !tile.Rough && format.IsDelivery(r):
					row.spread(1, r.Time, r.Time)
				case r.IsFiring() && r.Time >= nextFault:
					nextFault = r.Time + apart
					fallthrough
				case r.Kind == abi.Start, r.Kind == abi.Exit:
					marks[i] = append(marks[i], in.Describe(at.segment, r))
				}
			}
			l.fail(c.Err())
		}
		tile.Counts[i] = row.counts
	})
	tile.Marks = append([]Event{}, slices.Concat(marks...)...)
	return tile, cmp.Or(l.failure(), ctx.Err())
}

// eventsBetween estimates, from the manifest alone.
func (in *Inspector) eventsBetween(from, to int64) (n float64) {
	for _, p := range in.Processes {
		for _, s := range p.Segments {
			n += float64(s.Last-s.First+1) * overlap(s, from, to)
		}
	}
	return n
}

func overlap(s *window.Segment, from, to int64) float64 {
	return float64(max(0, min(s.To, to)-max(s.From, from)+1)) / float64(s.To-s.From+1)
}

type tileRow struct {
	from, step int64
	counts     []uint32
}

// spread counts n deliveries as if they came evenly from one time through another.
func (row *tileRow) spread(n uint64, from, through int64) {
	from = min(from, through)
	before := func(t int64) uint32 { return uint32(int64(n) * max(0, min(t, through+1)-from) / (through + 1 - from)) }
	for i := max(0, (from-row.from)/row.step); n > 0 && i < TileBuckets && row.from+i*row.step <= through; i++ {
		if row.counts == nil {
			row.counts = make([]uint32, TileBuckets)
		}
		row.counts[i] += before(row.from+(i+1)*row.step) - before(row.from+i*row.step)
	}
}
