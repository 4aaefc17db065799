package client

import (
	"context"
	"time"

	"github.com/cenkalti/backoff/v5"
)

// Pause waits between a failed call and the next: from 100 to 300 ms, so that the callers that one
// failure hit do not all retry together. The wait does not grow, since that would delay seals after an outage.
func Pause(ctx context.Context) {
	jittered := backoff.ExponentialBackOff{InitialInterval: 200 * time.Millisecond, RandomizationFactor: 0.5, Multiplier: 1}
	Sleep(ctx, jittered.NextBackOff())
}

// Sleep reports whether it slept for all of d, which it does unless ctx ends.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
