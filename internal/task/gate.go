package task

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// A Gate bounds the tasks that run in one process. Each priority has all the cores to itself, so an interactive task
// never waits for a background one to end; the kernel shares the cores between them. Within a priority, tasks go in turn.
type Gate struct {
	cores int
	lanes [Background + 1]lane
}

type lane struct {
	started   *semaphore.Weighted // bounds the tasks that hold memory, though they may be only fetching
	computing *semaphore.Weighted
}

// NewGate returns the gate of a process with some cores.
func NewGate(cores int) *Gate {
	g := &Gate{cores: cores}
	g.lanes[Background] = lane{semaphore.NewWeighted(int64(depth * cores)), semaphore.NewWeighted(int64(cores))}
	// Interactive tasks may be long, and mostly idle, as when their output goes to a pager. So more of them are let in.
	const overcommit = 4
	g.lanes[Interactive] = lane{semaphore.NewWeighted(int64(depth * overcommit * cores)), semaphore.NewWeighted(int64(overcommit * cores))}
	return g
}

// A pass is one task's place in a lane.
type pass struct {
	lane
	weight   int64
	hasCores bool
}

func (g *Gate) enter(ctx context.Context, c Call) (*pass, error) {
	p := &pass{lane: g.lanes[Background], weight: int64(coresOf(c, g.cores))}
	if c.Priority == Interactive {
		p.lane = g.lanes[Interactive]
	}
	if err := p.started.Acquire(ctx, p.weight); err != nil {
		return nil, err
	}
	if err := p.takeCores(ctx); err != nil {
		p.leave()
		return nil, err
	}
	return p, nil
}

func (p *pass) takeCores(ctx context.Context) error {
	err := p.computing.Acquire(ctx, p.weight)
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
	p.releaseCores()
	p.started.Release(p.weight)
}
