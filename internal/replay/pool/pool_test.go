package pool

import (
	"sync/atomic"
	"testing"
	"time"
)

type taskFunc func(*Worker)

func (f taskFunc) Run(w *Worker) { f(w) }

// A lost wake-up shows as a hang, in one of the many rounds in which workers go idle just as tasks arrive.
func TestEveryTaskRunsOnce(t *testing.T) {
	for _, spin := range []time.Duration{0, 20 * time.Microsecond} {
		p := New(4, spin)
		self, leave := p.Join()
		var left atomic.Int32
		finish := taskFunc(func(*Worker) {
			if left.Add(-1) == 0 {
				self.Wake()
			}
		})
		spawn := taskFunc(func(w *Worker) {
			w.Push(finish, finish)
			w.Share()
		})
		for round := range 500 {
			left.Store(int32(2 * len(p.Workers)))
			for _, w := range p.Workers {
				w.Push(spawn)
				w.Wake()
			}
			self.WorkUntil(func() bool { return left.Load() <= 0 })
			if n := left.Load(); n != 0 {
				t.Fatalf("round %d ran %d tasks too many", round, -n)
			}
		}
		leave()
		p.Close()
	}
}
