package engine

import "context"

// Distant is an Engine whose backup may be of long before a story.
type Distant interface {
	// Approach does what it can beforehand for a Restore whose recording begins at about a clock. It only saves time.
	Approach(ctx context.Context, clock int64)
}

// Large is an Image that may take much memory.
type Large interface{ Bytes() int64 }
