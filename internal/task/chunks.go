package task

import (
	"container/list"
	"context"
	"os"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/window"
)

// A whole window is read three times: to order it, to check it and to replay it. The recorders could not send it so often in the
// time that the workers need. So the tasks of one host go to one worker (Task.Near), which keeps the chunks that it has fetched.
//
// Invariant: a kept chunk is served only with the hash that it had when it was fetched, and only to jobs of the same Owner.

// A chunkCache has a file for each chunk. One that cannot be written or read is fetched again.
type chunkCache struct {
	dir func() (string, error)

	mu      sync.Mutex
	entries map[chunkKey]*list.Element
	recent  list.List // of *cachedChunk, the last used first
	bytes   int64
	limit   int64 // nothing is kept until Evict has set it
}

type chunkKey struct {
	owner string
	name  format.Hash
}

type cachedChunk struct {
	chunkKey
	path string
	sum  xxh3.Uint128
	size int64
	used time.Time
}

func (c *chunkCache) get(key chunkKey) []byte {
	c.mu.Lock()
	e := c.entries[key]
	if e == nil {
		c.mu.Unlock()
		return nil
	}
	cached := e.Value.(*cachedChunk)
	cached.used = time.Now()
	c.recent.MoveToFront(e)
	c.mu.Unlock()
	if chunk, err := os.ReadFile(cached.path); err == nil && xxh3.Hash128(chunk) == cached.sum {
		return chunk
	}
	return nil
}

func (c *chunkCache) put(key chunkKey, chunk []byte) {
	const block = 4 << 10
	c.mu.Lock()
	hasRoom := c.limit > 0
	c.mu.Unlock()
	if !hasRoom {
		return
	}
	dir, err := c.dir()
	if err != nil || os.MkdirAll(dir, 0o700) != nil { // it may have been wiped
		return
	}
	f, err := os.CreateTemp(dir, "")
	if err != nil {
		return
	}
	_, err = f.Write(chunk)
	if f.Close() != nil || err != nil {
		_ = os.Remove(f.Name()) // what stays goes with the site's folder
		return
	}
	cached := &cachedChunk{key, f.Name(), xxh3.Hash128(chunk), int64(len(chunk)) + block, time.Now()}
	c.mu.Lock()
	var freed []string
	if old := c.entries[key]; old != nil {
		freed = append(freed, c.drop(old))
	}
	c.entries[key], c.bytes = c.recent.PushFront(cached), c.bytes+cached.size
	for c.bytes > c.limit {
		freed = append(freed, c.drop(c.recent.Back()))
	}
	c.mu.Unlock()
	removeAll(freed)
}

// drop returns the file to remove. The caller holds mu.
func (c *chunkCache) drop(e *list.Element) string {
	cached := c.recent.Remove(e).(*cachedChunk)
	delete(c.entries, cached.chunkKey)
	c.bytes -= cached.size
	return cached.path
}

func removeAll(paths []string) {
	for _, path := range paths {
		_ = os.Remove(path) // what stays goes with the site's folder
	}
}

func (c *chunkCache) evict(limit int64, idle time.Duration) {
	var freed []string
	c.mu.Lock()
	c.limit = limit
	for c.bytes > 0 && (c.bytes > limit || time.Since(c.recent.Back().Value.(*cachedChunk).used) >= idle) {
		freed = append(freed, c.drop(c.recent.Back()))
	}
	c.mu.Unlock()
	removeAll(freed)
}

// Source is the Fleet's SourceOf, for chunks that later tasks at this worker are likely to want too. It may be called concurrently.
// Fetched may be nil.
func (e *Env) Source(m *window.Manifest, fetched func(chunks, of int)) window.Source {
	cache, owner := &e.site.chunks, e.job.Owner()
	return func(ctx context.Context, names []format.Hash, put func([]format.Hash, [][]byte) error) error {
		var lacking []format.Hash
		for _, name := range names {
			if chunk := cache.get(chunkKey{owner, name}); chunk == nil {
				lacking = append(lacking, name)
			} else if err := put([]format.Hash{name}, [][]byte{chunk}); err != nil {
				return err
			}
		}
		if len(lacking) == 0 {
			return nil
		}
		source, err := e.SourceOnce(ctx, m, fetched)
		if err != nil {
			return err
		}
		return source(ctx, lacking, func(names []format.Hash, chunks [][]byte) error {
			for i, name := range names {
				cache.put(chunkKey{owner, name}, chunks[i])
			}
			return put(names, chunks)
		})
	}
}

// SourceOnce is Source for chunks that are not worth keeping.
func (e *Env) SourceOnce(ctx context.Context, m *window.Manifest, fetched func(chunks, of int)) (window.Source, error) {
	fleet, err := e.Fleet()
	if err != nil {
		return nil, err
	}
	e.sourcing.Lock() // a Fleet is for one goroutine, though its sources are not
	defer e.sourcing.Unlock()
	return fleet.SourceOf(ctx, m, func(chunks, of int, _ int64) {
		if fetched != nil {
			fetched(chunks, of)
		}
	})
}
