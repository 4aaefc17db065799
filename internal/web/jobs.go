package web

import (
	"context"
	"maps"
	"sync"
	"time"
)

const (
	// idleJobTimeout is how long a job goes on with nobody waiting for it, so that a reload loses nothing.
	idleJobTimeout = 2 * time.Second
	// maxAnswers bounds the answers that are remembered.
	maxAnswers = 64
)

// jobs does each slow piece of work once, however many ask for it, and remembers the answer.
type jobs struct {
	mu      sync.Mutex
	byKey   map[string]*job
	working sync.WaitGroup
}

type job struct {
	meter
	cancel  context.CancelFunc
	waiting int // under jobs.mu

	done   chan struct{}
	answer any
	err    error
}

// once returns the answer of the work that a key names, and passes its progress on to m.
func once[A any](ctx context.Context, js *jobs, m *meter, key string, work func(context.Context, *meter) (A, error)) (none A, err error) {
	j := js.join(key, func(ctx context.Context, m *meter) (any, error) { return work(ctx, m) })
	defer js.leave(key, j)
	for ticks := time.Tick(tick); ; m.Store(j.Load()) {
		select {
		case <-j.done:
			if j.err != nil {
				return none, j.err
			}
			return j.answer.(A), nil
		case <-ctx.Done():
			return none, ctx.Err()
		case <-ticks:
		}
	}
}

func (js *jobs) join(key string, work func(context.Context, *meter) (any, error)) *job {
	js.mu.Lock()
	defer js.mu.Unlock()
	j := js.byKey[key]
	if j == nil || j.finished() && j.err != nil {
		if js.byKey == nil {
			js.byKey = map[string]*job{}
		} else if len(js.byKey) >= maxAnswers {
			maps.DeleteFunc(js.byKey, func(_ string, j *job) bool { return j.finished() })
		}
		ctx, cancel := context.WithCancel(context.Background())
		j = &job{cancel: cancel, done: make(chan struct{})}
		js.byKey[key] = j
		js.working.Go(func() {
			defer close(j.done)
			defer cancel()
			j.answer, j.err = work(ctx, &j.meter)
		})
	}
	j.waiting++
	return j
}

func (js *jobs) leave(key string, j *job) {
	time.AfterFunc(idleJobTimeout, func() {
		js.mu.Lock()
		defer js.mu.Unlock()
		if j.waiting--; j.waiting == 0 && !j.finished() {
			j.cancel()
			delete(js.byKey, key)
		}
	})
}

func (j *job) finished() bool {
	select {
	case <-j.done:
		return true
	default:
		return false
	}
}

func (js *jobs) close() {
	js.mu.Lock()
	for _, j := range js.byKey {
		j.cancel()
	}
	js.mu.Unlock()
	js.working.Wait()
}
