package rerun

import (
	"math"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/replay/pool"
)

// spinTime is how long a worker polls before it sleeps: longer than most waves, which last some hundreds of µs.
const spinTime = time.Millisecond

// An executor shares out the turns of each wave among a pool's workers. Nothing here changes what happens.
type executor struct {
	pool  *pool.Pool
	self  *pool.Worker // the goroutine that made the executor
	leave func()
	turns []turn // one for each actor

	take  func(int)
	dealt [][]pool.Task // by worker
	left  atomic.Int32  // the turns of the wave that are not over
}

// A turn is the task of one actor.
type turn struct {
	executor *executor
	actor    *actor
	index    int
}

// startExecutor makes the calling goroutine the first worker of an executor, until shutDown.
// A scoped rerun has no other: few of its waves have two turns, and its controls need the cores.
func startExecutor(actors []*actor, scoped bool) *executor {
	c := &executor{pool: pool.Here()}
	if !scoped { // few actors are due in any one wave, and more workers would only spin
		c.pool = pool.New(int(math.Sqrt(float64(len(actors)))), spinTime)
	}
	c.self, c.leave = c.pool.Join()
	c.dealt = make([][]pool.Task, len(c.pool.Workers))
	for i, a := range actors {
		a.worker = c.pool.Workers[i%len(c.pool.Workers)]
		c.turns = append(c.turns, turn{c, a, i})
	}
	return c
}

func (c *executor) shutDown() {
	c.leave()
	c.pool.Close()
}

// play is a simkernel.Executor. A process goes to the worker that had it last, whose cache may still hold
// it, unless that one has more than its share.
func (c *executor) play(processes []int, take func(int)) {
	workers := c.pool.Workers
	c.take = take
	c.left.Store(int32(len(processes)))
	share, spare := (len(processes)+len(workers)-1)/len(workers), 0
	for n, i := range processes {
		last := c.turns[i].actor.worker.Index
		to := last
		if n == len(processes)-1 && len(c.dealt[c.self.Index]) == 0 {
			to = c.self.Index // it is awake, and would only wait
		}
		for len(c.dealt[to]) == share {
			to = spare % len(workers)
			spare++
		}
		if to != last {
			spare = max(spare-1, 0)
		}
		c.dealt[to] = append(c.dealt[to], &c.turns[i])
	}
	for i, w := range workers {
		if len(c.dealt[i]) > 0 {
			w.Push(c.dealt[i]...)
			w.Wake()
			c.dealt[i] = c.dealt[i][:0]
		}
	}
	c.self.WorkUntil(func() bool { return c.left.Load() == 0 })
}

func (t *turn) Run(w *pool.Worker) {
	t.actor.worker = w
	t.executor.take(t.index)
	if t.executor.left.Add(-1) == 0 {
		t.executor.self.Wake()
	}
}
