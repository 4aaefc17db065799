package cli

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// steps returns a function that is told as each step of a command begins. While one lasts, a line says so every few seconds, which
// also shows a dealer that the task is alive. After longest it says no more, so a task that hangs is still dealt again.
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
			if took := time.Since(began); current != "" && took >= every/2 && took < longest && ctx.Err() == nil {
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
