package inspect

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// TileBuckets is how many equal stretches of time a tile has.
const TileBuckets = 128

// A Tile sums up a stretch of a window, for a picture in which single events would be too many.
type Tile struct {
	// Counts has, for each of the window's processes in order, the messages that it sent or was
	// delivered in each bucket. It is nil for a process that had none.
	Counts [][]uint32 `json:"counts"`
	// Marks are the faults, signals, exits and starts: a process's first of each kind in each bucket.
	Marks []Event `json:"marks"`
}

// Tile returns the tile that begins at a time, and whose buckets are step µs long.
func (in *Inspector) Tile(ctx context.Context, from, step int64) (*Tile, error) {
	if step < 1 || step > math.MaxInt32*1000 {
		return nil, fmt.Errorf("a tile cannot have buckets of %d µs", step)
	}
	counts, marks := make([][]uint32, len(in.Processes)), make([][]Event, len(in.Processes))
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(runtime.GOMAXPROCS(0))
	for i, p := range in.Processes {
		g.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			scan := Scan{Window: in.Window, Processes: []*window.Process{p}, Keep: func(_ *window.Segment, r *abi.Record) bool {
				return isMark(r) || r.Kind != abi.Output && speaks(r)
			}}
			marked := map[abi.Kind]int64{}
			for s, r := range scan.Records(from, from+step*TileBuckets-1) {
				bucket := (r.Time - from) / step
				if !isMark(r) {
					if counts[i] == nil {
						counts[i] = make([]uint32, TileBuckets)
					}
					counts[i][bucket]++
				} else if marked[r.Kind] <= bucket {
					marked[r.Kind], marks[i] = bucket+1, append(marks[i], in.Describe(s, r))
				}
			}
			return cmp.Or(scan.Err, ctx.Err())
		})
	}
	err := g.Wait()
	return &Tile{Counts: counts, Marks: append([]Event{}, slices.Concat(marks...)...)}, err
}
