package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/archive"
	"reprise.dev/reprise/internal/store/client"
)

const (
	// fetchTimeout is how long a chunk is asked for, beyond the request's own wait, while its
	// recorders do not answer. One that is restarting is back well within it.
	fetchTimeout = 15 * time.Second
	// A batch is the chunks that are asked for in one call. A call returns only so many bytes, and a batch's calls
	// follow each other, so a short queue is cut into smaller batches.
	smallestBatch, largestBatch = 4, 64
	// singly is how many of a batch are asked for at once, when they must be asked for one by one.
	singly = 16

	// A cluster is asked for more batches at once while they come quickly, so that a long link
	// fills, and for fewer when they do not, so that none times out on a thin one.
	firstBatches, maxBatches = 4, 48
	quickCall, slowCall      = 2 * time.Second, 4 * time.Second
)

// A fetcher gets chunks from the clusters whose summaries name them, or from their archives.
type fetcher struct {
	named    map[string][]format.Hash // by group
	clusters []*client.Cluster        // the groups; the nearest is first, for the binaries that all of them hold
	sources  [][]source               // by group
	listed   []seal.Stretch           // by group, as in a Copied
	request  Request
	// guessed says that a chunk may be in another group of the cluster than the one that is said to name it.
	guessed bool

	chunks, of, bytes atomic.Int64
}

func (c *Catalog) newFetcher(v *view, r Request, named map[string][]format.Hash) *fetcher {
	f := &fetcher{named: named, clusters: c.groups, request: r}
	for i := range f.clusters {
		f.sources, f.listed = append(f.sources, c.sources(v, i)), append(f.listed, v.copies[i].listed)
	}
	return f
}

// homes returns the clusters that hold each of some chunks.
func (f *fetcher) homes(names []format.Hash) map[format.Hash][]int {
	homes := make(map[format.Hash][]int, len(names))
	for _, name := range names {
		homes[name] = nil
	}
	for i, cluster := range f.clusters {
		for _, name := range f.named[cluster.Name] {
			if known, wanted := homes[name]; wanted && !slices.Contains(known, i) {
				homes[name] = append(known, i)
			}
		}
	}
	for name, known := range homes {
		for i, other := range f.clusters {
			if f.guessed && len(known) > 0 && other.Main() == f.clusters[known[0]].Main() && !slices.Contains(known, i) {
				homes[name] = append(homes[name], i)
			}
		}
	}
	return homes
}

// fetch is a window.Source. Each cluster has a queue of its own, so a far one holds up no other.
func (f *fetcher) fetch(ctx context.Context, names []format.Hash, put func([]format.Hash, [][]byte) error) error {
	homes, queues := f.homes(names), make([][]format.Hash, len(f.clusters))
	for _, name := range names {
		if homes[name] == nil {
			return fmt.Errorf("fetching a sealed chunk: no cluster of the config names %v: %w", name, client.ErrAbsent)
		}
		queues[homes[name][0]] = append(queues[homes[name][0]], name)
	}
	f.of.Add(int64(len(names)))
	f.audit(ctx, names, queues)
	var mu sync.Mutex
	var destroyed destroyedChunks // the rest are still fetched, so that one pass finds them all
	keep := func(batch []format.Hash, chunks [][]byte, losses []error) error {
		var names []format.Hash
		var found [][]byte
		mu.Lock()
		for i, chunk := range chunks {
			if losses[i] == nil {
				names, found = append(names, batch[i]), append(found, chunk)
			} else {
				destroyed.names, destroyed.first = append(destroyed.names, batch[i]), cmp.Or(destroyed.first, losses[i])
			}
		}
		mu.Unlock()
		if len(found) == 0 {
			return nil
		}
		defer f.count(found)
		return put(names, found)
	}
	g, fetching := errgroup.WithContext(ctx)
	for i, queue := range queues {
		size := min(max(len(queue)/(maxBatches/2), smallestBatch), largestBatch)
		g.Go(func() error {
			return paced(fetching, g, slices.Collect(slices.Chunk(queue, size)), func(batch []format.Hash) (slowest time.Duration, err error) {
				for len(batch) > 0 && err == nil {
					began := time.Now()
					var chunks [][]byte
					var losses []error
					if chunks, losses, err = f.some(fetching, i, batch, homes); err == nil {
						err = keep(batch, chunks, losses)
					}
					batch, slowest = batch[len(chunks):], max(slowest, time.Since(began))
				}
				return slowest, err
			})
		})
	}
	if err := g.Wait(); err != nil || destroyed.first == nil {
		return err
	}
	f.report(ctx, destroyed.names, homes)
	return &destroyed
}

// audit has a pull logged whose chunks all come from archives, if any cluster's recorders answer. They log whoever asks for a chunk.
func (f *fetcher) audit(ctx context.Context, names []format.Hash, queues [][]format.Hash) {
	var idle *client.Cluster
	for i, sources := range f.sources {
		if recorders, ok := sources[0].(*client.Cluster); ok && len(queues[i]) > 0 {
			return
		} else if ok {
			idle = recorders
		}
	}
	if idle != nil && len(names) > 0 {
		idle.Some(ctx, client.IDs(names[:1]))
	}
}

// paced starts each batch in a group, as many at once as their slowest calls allow.
func paced(ctx context.Context, g *errgroup.Group, batches [][]format.Hash, do func([]format.Hash) (time.Duration, error)) error {
	done := make(chan time.Duration, maxBatches)
	running, limit := 0, firstBatches
	for _, batch := range batches {
		for running >= limit {
			select {
			case took := <-done:
				if running--; took < quickCall {
					limit = min(limit+int(min(quickCall/max(took, 1), 3)), maxBatches)
				} else if took > slowCall {
					limit = max(limit-1, 1)
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		running++
		g.Go(func() error {
			took, err := do(batch)
			done <- took
			return err
		})
	}
	return nil
}

func (f *fetcher) count(chunks [][]byte) {
	var size int64
	for _, chunk := range chunks {
		size += int64(len(chunk))
	}
	f.request.Fetched(int(f.chunks.Add(int64(len(chunks)))), int(f.of.Load()), f.bytes.Add(size))
}

// some returns the first of a batch's chunks, at least one. What one recorder cannot give in one
// call is sought everywhere, a chunk at a time. Losses has an error for each of those that has no copy left.
func (f *fetcher) some(ctx context.Context, cluster int, batch []format.Hash, homes map[format.Hash][]int) (chunks [][]byte, losses []error, _ error) {
	if recorders, ok := f.sources[cluster][0].(*client.Cluster); ok {
		chunks = recorders.Some(ctx, client.IDs(batch))
	}
	for _, other := range homes[batch[0]][1:] {
		if f.guessed && len(chunks) > 0 && chunks[0] == nil {
			chunks = f.clusters[other].Some(ctx, client.IDs(batch))
		}
	}
	if spare, ok := f.sources[cluster][len(f.sources[cluster])-1].(spareSource); ok && len(chunks) == 0 {
		chunks = spare.Some(ctx, client.IDs(batch))
	}
	if len(chunks) == 0 {
		chunks = make([][]byte, len(batch))
	}
	losses = make([]error, len(chunks))
	g, stopped := errgroup.WithContext(ctx)
	g.SetLimit(singly)
	for i := range chunks {
		if chunks[i] == nil {
			g.Go(func() (err error) {
				chunks[i], err = f.one(stopped, batch[i], homes[batch[i]])
				if errors.Is(err, errNoCopy) {
					losses[i], err = err, nil
				}
				return err
			})
		}
	}
	return chunks, losses, cmp.Or(g.Wait(), ctx.Err())
}

var errNoCopy = errors.New("a sealed chunk has no copy left")

func (f *fetcher) one(ctx context.Context, name format.Hash, homes []int) ([]byte, error) {
	for deadline := time.Now().Add(f.request.Wait + fetchTimeout); ; client.Pause(ctx) {
		var failures error
		mayCome, withheld := false, false
		for _, home := range homes {
			for _, source := range f.sources[home] {
				chunk, err := source.Get(ctx, name)
				if err == nil {
					return chunk, nil
				}
				failures = errors.Join(failures, err)
				mayCome = mayCome || !errors.Is(err, client.ErrAbsent) && !archive.Lacks(err)
				withheld = withheld || archive.IsWithheld(err)
			}
		}
		if !mayCome && !withheld {
			return nil, fmt.Errorf("%w: %w", errNoCopy, failures)
		}
		if !mayCome || ctx.Err() != nil || time.Now().After(deadline) {
			return nil, fmt.Errorf("fetching a sealed chunk: %w", failures)
		}
	}
}
