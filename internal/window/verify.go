package window

import (
	"context"
	"sync"
	"sync/atomic"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
)

// A use is what a chunk is for.
type use uint32

const (
	forNothing use = iota // as are the logs just past the cut, which a wider pull may want
	forTable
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

// Verify checks the hash of every chunk. A Remote checks each as it fetches it.
func (w *Window) Verify(ctx context.Context) error {
	if w.IsRemote() {
		return nil
	}
	_, err := w.Measure(ctx)
	return err
}

// Measure checks that every chunk is there and has its hash, and adds up their sizes.
func (w *Window) Measure(ctx context.Context) (Sizes, error) {
	uses, err := w.uses(ctx)
	if err != nil {
		return Sizes{}, err
	}
	var mu sync.Mutex
	var sum Sizes
	err = w.packs.Verify(ctx, func(n int, chunk []byte) error {
		sizes, err := sizesOf(chunk, use(uses[n].Load()))
		mu.Lock()
		defer mu.Unlock()
		sum.Add(sizes)
		return err
	})
	return sum, err
}

// Add adds the sizes of other chunks.
func (s *Sizes) Add(t Sizes) {
	s.Log, s.Payload, s.Checkpoint = s.Log+t.Log, s.Payload+t.Payload, s.Checkpoint+t.Checkpoint
	s.Binary, s.Table, s.Cached = s.Binary+t.Binary, s.Table+t.Table, s.Cached+t.Cached
}

func sizesOf(chunk []byte, u use) (s Sizes, _ error) {
	switch size := int64(len(chunk)); u {
	case forTable:
		s.Table = size
	case forFrame:
		s.Cached = size
	case forImage:
		s.Checkpoint = size
	case forBinary:
		s.Binary = size
	case forLog:
		payload, err := format.PayloadBytes(chunk)
		if err != nil {
			return s, damagedChunk(format.Sum(chunk), err)
		}
		s.Log, s.Payload = size-int64(payload), int64(payload)
	}
	return s, nil
}

// uses reads every table, and returns the use of each chunk by its number.
func (w *Window) uses(ctx context.Context) ([]atomic.Uint32, error) {
	uses := make([]atomic.Uint32, w.packs.Len())
	for _, h := range append([]format.Hash{w.List}, w.Plan...) {
		if n, err := w.packs.Find(h); err == nil { // whoever reads one that is missing says so
			uses[n].Store(uint32(forTable))
		}
	}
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
			mark(&s.table, forTable)
			c, err := w.Contents(s)
			if c.eachName(mark); err != nil {
				return err
			}
		}
		return failure
	})
}
