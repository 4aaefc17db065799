package cli

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// steps returns a function that is told as each step of a command begins. While one lasts with no other progress, a line says so every few
// seconds, which also shows a dealer that the task is alive. After longest it says no more, so a task that hangs is still dealt again.
func (a *app) steps(ctx context.Context) (begin func(step string), end func()) {
	const every, longest = 5 * time.Second, 10 * time.Minute
	var mu sync.Mutex
	current, began := "", time.Now()
	ctx, cancel := context.WithCancel(ctx)
	var telling sync.WaitGroup
	telling.Go(func() {
		ticker := time.NewTicker(every)
		defer ticker.Stop()
		for ctx.Err() == nil {
			select {
			case <-ticker.C:
			case <-ctx.Done():
			}
			mu.Lock()
			isQuiet := time.Since(time.Unix(0, atomic.LoadInt64(&a.progressed))) >= every/2
			if took := time.Since(began); current != "" && isQuiet && took >= every/2 && took < longest && ctx.Err() == nil {
				fmt.Fprintf(a.stderr, "still %s, after %v\n", current, took.Round(time.Second))
			}
			mu.Unlock()
		}
	})
	begin = func(step string) {
		mu.Lock()
		defer mu.Unlock()
		current, began = step, time.Now()
	}
	return begin, func() {
		cancel()
		telling.Wait()
	}
}

// whileQuiet is steps, for one.
func (a *app) whileQuiet(ctx context.Context, step string) (end func()) {
	begin, end := a.steps(ctx)
	begin(step)
	return end
}
