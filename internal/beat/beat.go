// Package beat makes a process's periodic work fall on the same instants, so that it wakes once for all of it.
package beat

import (
	"context"
	"sync"
	"time"
)

// phase differs between processes, so that those of one machine do not all wake together.
var phase = sync.OnceValue(func() int64 { return time.Now().UnixNano() % int64(time.Minute) })

// After is time.After, for the next multiple of a period.
func After(period time.Duration) <-chan time.Time {
	offset := phase()
	return time.After(period - time.Duration(time.Now().UnixNano()-offset)%period)
}

// Next waits for that, and reports false if ctx ends first.
func Next(ctx context.Context, period time.Duration) bool {
	select {
	case <-After(period):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
