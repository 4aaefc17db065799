package client

import (
	"context"
	"errors"
	"time"
)

// Judging an epoch of a large fleet makes hundreds of calls to every group, over a minute or so. If one link is cut meanwhile, it
// costs far less to wait for it than to begin again.

// mostIncomplete is how often a listing is repeated that too few recorders answered. One that is down may stay so.
const mostIncomplete = 2

type patienceKey struct{}

// WithPatience returns a context in which each listing and each Put is repeated for up to some time, while its recorders do not answer.
func WithPatience(ctx context.Context, patience time.Duration) context.Context {
	return context.WithValue(ctx, patienceKey{}, patience)
}

// Patience returns that time, or 0.
func Patience(ctx context.Context) time.Duration {
	patience, _ := ctx.Value(patienceKey{}).(time.Duration)
	return patience
}

// patiently makes a call as often as its context allows.
func patiently(ctx context.Context, call func() (complete bool, _ error)) error {
	for deadline, incomplete := time.Now().Add(Patience(ctx)), 0; ; Pause(ctx) {
		complete, err := call()
		if err == nil && !complete {
			incomplete++
		}
		mayImprove := errors.Is(err, ErrNoQuorum) || err == nil && !complete && incomplete <= mostIncomplete
		if !mayImprove || ctx.Err() != nil || !time.Now().Before(deadline) {
			return err
		}
	}
}
