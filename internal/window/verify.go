package window

import (
	"context"
	"sync/atomic"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
)

// A use is what a chunk is for.
type use uint32

const (
	forTable use = iota
	forLog
	forFrame
	forImage
	forBinary
)

// Sizes is how a window's chunks divide up, in stored bytes. A chunk that is shared counts once.
type Sizes struct {
	Log        int64 `json:"log_bytes"`
	Payload    int64 `json:"payload_bytes"`
	Checkpoint int64 `json:"checkpoint_bytes"`
	Binary     int64 `json:"binary_bytes"`
	Table      int64 `json:"table_bytes"`
	Cached     int64 `json:"cached_bytes,omitempty"` // frames of the hosts' payload caches
}

// Verify checks the hash of every chunk.
func (w *Window) Verify(ctx context.Context) error {
	_, err := w.Measure(ctx)
	return err
}

// Measure checks that every chunk is there and has its hash, and adds up their sizes.
func (w *Window) Measure(ctx context.Context) (Sizes, error) {
	uses, err := w.uses(ctx)
	if err != nil {
		return Sizes{}, err
	}
	var sizes [forBinary + 1]atomic.Int64
	var payloads atomic.Int64
	err = w.packs.Verify(ctx, func(n int, chunk []byte) error {
		u := use(uses[n].Load())
		if sizes[u].Add(int64(len(chunk))); u != forLog {
			return nil
		}
		payload, err := format.PayloadBytes(chunk)
		if payloads.Add(int64(payload)); err != nil {
			return damagedChunk(format.Sum(chunk), err)
		}
		return nil
	})
	return Sizes{
		Log: sizes[forLog].Load() - payloads.Load(), Payload: payloads.Load(), Cached: sizes[forFrame].Load(),
		Checkpoint: sizes[forImage].Load(), Binary: sizes[forBinary].Load(), Table: sizes[forTable].Load(),
	}, err
}

// uses reads every table, and returns the use of each chunk by its number.
func (w *Window) uses(ctx context.Context) ([]atomic.Uint32, error) {
	uses := make([]atomic.Uint32, w.packs.Len())
	return uses, parallel.Each(ctx, w.Processes, func(p *Process) (failure error) {
		mark := func(h *format.Hash, u use) {
			if n, err := w.packs.Find(*h); err != nil {
				failure = err
			} else {
				uses[n].Store(uint32(u))
			}
		}
		for i := range p.Executable {
			mark(&p.Executable[i], forBinary)
		}
		for _, s := range p.Segments {
			if s.table.IsZero() {
				continue
			}
			c, err := w.Contents(s)
			if c.eachName(mark); err != nil {
				return err
			}
		}
		return failure
	})
}
