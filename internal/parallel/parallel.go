// Package parallel runs a loop on all cores.
package parallel

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
)

var spared atomic.Int64

// Spare has every later loop leave some of the process's threads to its other work.
func Spare(threads int) { spared.Store(int64(threads)) }

// For calls f with each number below n. They are begun in order, and the caller's goroutine takes
// its share, so a short loop costs next to nothing.
func For(n int, f func(i int)) {
	var taken atomic.Int64
	work := func() {
		for i := taken.Add(1) - 1; i < int64(n); i = taken.Add(1) - 1 {
			f(int(i))
		}
	}
	var others sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0)-int(spared.Load()), n) - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
}

// Each calls f for each item, until one fails or ctx ends. Unlike an errgroup, it returns the error
// of the first item in order, so that a window always fails in the same way.
func Each[T any](ctx context.Context, items []T, f func(T) error) error {
	errs := make([]error, len(items))
	var failed atomic.Int64 // the place of one that has, from 1
	For(len(items), func(i int) {
		if at := failed.Load(); at != 0 && at <= int64(i) || ctx.Err() != nil {
			return
		}
		errs[i] = f(items[i])
		if errs[i] != nil {
			failed.Store(int64(i) + 1)
		}
	})
	return cmp.Or(cmp.Or(errs...), ctx.Err())
}
