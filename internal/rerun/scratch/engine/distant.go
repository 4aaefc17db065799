package engine

import "context"

// Distant is an Engine whose backup may be of long before a story.
type Distant interface {
	// Approach does what it can beforehand for a Restore whose recording begins at about a clock. It only saves time.
	Approach(ctx context.Context, clock int64)
}

// Large is an Image that may take much memory.
type Large interface{ Bytes() int64 }

type listenerKey struct{}

// WithListener returns a context under which engines say how their long steps go. They may do so from any goroutine.
func WithListener(ctx context.Context, listener func(step string)) context.Context {
	return context.WithValue(ctx, listenerKey{}, listener)
}

// Tell tells the context's listener, if it has one.
func Tell(ctx context.Context, step string) {
	if listener, ok := ctx.Value(listenerKey{}).(func(string)); ok {
		listener(step)
	}
}
