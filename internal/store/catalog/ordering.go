package catalog

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

const (
	// shortestSlice is the least time between two seams. Each slice reads about 16 s more than its own.
	shortestSlice = time.Minute
	// fewestDealt is the size, in events, from which a pull has workers order a window. A smaller one takes a second or two here.
	fewestDealt = 5_000_000
)

// seams returns where a long window's ordering is divided: soon after a round of checkpoints.
func (c *Catalog) seams() window.Seams {
	epoch := c.settings.CheckpointEvery
	return window.Seams{Every: ((shortestSlice + epoch - 1) / epoch * epoch).Microseconds(), Offset: c.checkpointRound() + window.SeamLookBack}
}

// orderer returns the Orderer of a request's window, or nil if this process is to order it.
func (r Request) orderer(ctx context.Context, m *window.Manifest) window.Orderer {
	if r.Dealer == nil || r.opened == nil && m.CountEvents(m.From, m.To) < fewestDealt || !r.OnWorker && !r.Dealer.HasWorkers(ctx) {
		return nil
	}
	var mu sync.Mutex
	var dealt, done int
	count := func(n *int) {
		mu.Lock()
		defer mu.Unlock()
		if *n++; r.Ordered != nil {
			r.Ordered(done, dealt)
		}
	}
	return func(ctx context.Context, t *window.OrderTask) (*window.Ordering, error) {
		encoded, err := t.Encode()
		if err != nil {
			return nil, err
		}
		count(&dealt)
		defer count(&done)
		// A result is stored in its worker's cluster, so the same task must go to the same one.
		plan, key := t.Plan(), encoded.Key()
		var cluster string
		if n := len(plan.Processes); n > 0 {
			cluster = plan.Processes[int(binary.LittleEndian.Uint32(key[:]))%n].Cluster
		}
		return orderKind.One(ctx, r.Dealer, task.Task[window.EncodedOrderTask]{
			Args: encoded, Name: "order from " + window.Time(plan.From).Format(time.TimeOnly), Cluster: cluster,
			Weight: t.Events(), Cores: coresToOrder, Priority: task.Background,
		})
	}
}

// coresToOrder is how many a task keeps busy, since its sweep has one.
const coresToOrder = 4

var orderKind = task.Define("order", order)

// order runs an OrderTask, unless its result is stored.
func order(ctx context.Context, env *task.Env, encoded window.EncodedOrderTask) (*window.Ordering, error) {
	t, err := encoded.Parse()
	if err != nil {
		return nil, err
	}
	if stored, ok := env.Recall(ctx, encoded.Key()); ok {
		if o, err := task.Decode[*window.Ordering](stored); err == nil && t.Admits(o) {
			return t.Needed(o), nil
		}
	}
	fleet, err := env.Fleet()
	if err != nil {
		return nil, err
	}
	dir, err := env.Dir()
	if err != nil {
		return nil, err
	}
	// The first half of the progress is fetching, and the rest is reading the same chunks.
	var done, chunks atomic.Uint64
	var run func(read func()) (*window.Ordering, error)
	err = env.Fetching(ctx, func() error {
		source, err := fleet.SourceOf(ctx, t.Plan(), func(fetched, of int, _ int64) {
			chunks.Store(uint64(of))
			env.Progress(uint64(fetched), 2*uint64(of))
		})
		if err == nil {
			run, err = t.Fetch(ctx, dir, source)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	o, err := run(func() {
		read := done.Add(1)
		env.Progress(chunks.Load()+read, max(2*chunks.Load(), chunks.Load()+read+1))
	})
	if err != nil {
		return nil, err
	}
	if stored, err := task.Encode(o); err == nil {
		env.Store(ctx, encoded.Key(), stored)
	}
	return t.Needed(o), nil
}
