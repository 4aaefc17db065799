package task

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// A Gate bounds the tasks that run in one process. Each priority has all the cores to itself, so an interactive task
// never waits for a background one to end; the kernel shares the cores between them. Within a priority, tasks go in turn.
type Gate struct {
	cores int
	lanes [priorities]lane
}

type lane struct {
	started   *semaphore.Weighted // bounds the tasks that hold memory, though they may be only fetching
	computing *semaphore.Weighted
	moves     *atomic.Uint64 // counts the times that any of its tasks has progressed or ended
}

// NewGate returns the gate of a process with some cores.
func NewGate(cores int) *Gate {
	g := &Gate{cores: cores}
	for _, p := range []Priority{Background, Prerequisite} {
		g.lanes[p] = lane{semaphore.NewWeighted(int64(longDepth * cores)), semaphore.NewWeighted(int64(cores)), new(atomic.Uint64)}
	}
	// Interactive tasks may be long, and mostly idle, as when their output goes to a pager. So more of them are let in.
	const overcommit = 4
	g.lanes[Interactive] = lane{semaphore.NewWeighted(int64(depth * overcommit * cores)), semaphore.NewWeighted(int64(overcommit * cores)), new(atomic.Uint64)}
	return g
}

// A pass is one task's place in a lane.
type pass struct {
	lane
	weight   int64
	hasCores bool
	queued   func()
}

func (g *Gate) enter(ctx context.Context, c Call, queued func()) (*pass, error) {
	p := &pass{queued: queued, lane: g.lanes[Background], weight: int64(coresOf(c, g.cores))}
	if c.Priority >= 0 && c.Priority < priorities {
		p.lane = g.lanes[c.Priority]
	}
	if err := p.acquire(ctx, p.started); err != nil {
		return nil, err
	}
	if err := p.takeCores(ctx); err != nil {
		p.leave()
		return nil, err
	}
	return p, nil
}

// acquire waits for a place. Meanwhile it says now and then that the task is only queued, for as long as those ahead of it move.
func (p *pass) acquire(ctx context.Context, places *semaphore.Weighted) error {
	if places.TryAcquire(p.weight) {
		return nil
	}
	waiting, stop := context.WithCancel(ctx)
	var telling sync.WaitGroup
	defer telling.Wait()
	defer stop()
	telling.Go(func() {
		for seen := p.moves.Load(); ; {
			select {
			case <-time.After(stuckAfter / 4):
			case <-waiting.Done():
				return
			}
			if now := p.moves.Load(); now != seen {
				seen = now
				p.queued()
			}
		}
	})
	return places.Acquire(ctx, p.weight)
}

func (p *pass) takeCores(ctx context.Context) error {
	err := p.acquire(ctx, p.computing)
	p.hasCores = err == nil
	return err
}

func (p *pass) releaseCores() {
	if p.hasCores {
		p.hasCores = false
		p.computing.Release(p.weight)
	}
}

func (p *pass) leave() {
	p.moves.Add(1)
	p.releaseCores()
	p.started.Release(p.weight)
}
