package client

import (
	"context"
	"time"
)

// Pause waits as long as a caller should between a failed call and the next.
func Pause(ctx context.Context) { Sleep(ctx, 200*time.Millisecond) }

// Sleep reports whether it slept for all of d, which it does unless ctx ends.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
