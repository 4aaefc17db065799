package recorder

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	// intakeBytes bounds the large calls that are read at once. When a new binary is deployed, or
	// a recorder comes back, every host of the cluster has megabytes to send in the same second.
	intakeBytes = 64 << 20
	// callerBytes is one caller's share of that. It is more than an agent has on its way to one recorder.
	callerBytes = intakeBytes / 2
	// smallCall is the size up to which a call never waits, so that seals do not queue behind those.
	smallCall = 256 << 10
)

// An intake makes large calls wait their turn in their senders' memory, and not in the recorder's.
type intake struct {
	room   *semaphore.Weighted
	shares *sync.Map // by caller's name, a *semaphore.Weighted of callerBytes
}

func newIntake() intake { return intake{semaphore.NewWeighted(intakeBytes), new(sync.Map)} }

// admit waits until there is room for a request of some size. It fails if the caller gives up first.
func (in intake) admit(ctx context.Context, size int64) (done func(), _ error) {
	size = min(size, callerBytes)
	if size <= smallCall {
		return func() {}, nil
	}
	found, _ := in.shares.LoadOrStore(callerOf(ctx).Name, semaphore.NewWeighted(callerBytes))
	share := found.(*semaphore.Weighted)
	if err := share.Acquire(ctx, size); err != nil {
		return nil, unavailable(err)
	}
	if err := in.room.Acquire(ctx, size); err != nil {
		share.Release(size)
		return nil, unavailable(err)
	}
	return func() {
		in.room.Release(size)
		share.Release(size)
	}, nil
}
