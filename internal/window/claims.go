package window

import (
	"context"
	"slices"
	"sync"

	"reprise.dev/reprise/internal/format"
)

// Several goroutines fetch for one window: one copies all of it, while others want the logs that they are about to pair.
//
// Invariant: no two ask for one chunk at once. Whoever needs a chunk that another has claimed waits until that one
// has it or has given up, and then asks for it if need be.

type claims struct {
	mu      sync.Mutex
	claimed map[format.Hash]*claim
}

// A claim is one goroutine's, on any number of chunks.
type claim struct {
	progress chan struct{} // is closed, and replaced, whenever it releases some
}

// take claims those of some chunks that are neither claimed nor here. It also returns those that others have claimed.
func (c *claims) take(names []format.Hash, isHere func(format.Hash) bool) (own *claim, taken, others []format.Hash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.claimed == nil {
		c.claimed = map[format.Hash]*claim{}
	}
	own = &claim{make(chan struct{})}
	for _, name := range names {
		switch holder := c.claimed[name]; {
		case holder == own:
		case holder != nil:
			others = append(others, name)
		case !isHere(name):
			c.claimed[name], taken = own, append(taken, name)
		}
	}
	return own, taken, others
}

func (c *claims) release(own *claim, names []format.Hash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range names {
		if c.claimed[name] == own {
			delete(c.claimed, name)
		}
	}
	close(own.progress)
	own.progress = make(chan struct{})
}

// await returns once nobody has a claim on a chunk.
func (c *claims) await(ctx context.Context, name format.Hash) error {
	for {
		c.mu.Lock()
		holder := c.claimed[name]
		if holder == nil {
			c.mu.Unlock()
			return nil
		}
		progress := holder.progress
		c.mu.Unlock()
		select {
		case <-progress:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// fetchNew fetches those of some chunks that are not here. It may be called from several goroutines.
func (w *Writer) fetchNew(ctx context.Context, source Source, each func(func(*format.Hash, use))) error {
	var names []format.Hash
	each(func(name *format.Hash, _ use) { names = append(names, *name) })
	isHere := func(name format.Hash) bool { _, here := w.packs.Fetched(name); return here }
	for len(names) > 0 {
		own, taken, others := w.claims.take(names, isHere)
		if len(taken) > 0 {
			err := source(ctx, slices.Clone(taken), func(names []format.Hash, chunks [][]byte) error {
				defer w.claims.release(own, names)
				return w.packs.PutFetched(names, chunks)
			})
			if w.claims.release(own, taken); err != nil {
				return err
			}
		}
		for _, name := range others {
			if err := w.claims.await(ctx, name); err != nil {
				return err
			}
		}
		names = others
	}
	return ctx.Err()
}

// fetched returns a chunk by the name that the store gives it.
func (w *Writer) fetched(name format.Hash) ([]byte, error) {
	h, _ := w.packs.Fetched(name) // one that is not here is then missing
	return w.packs.Get(h)
}
