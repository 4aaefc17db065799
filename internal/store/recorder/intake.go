package recorder

import (
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"reprise.dev/reprise/internal/store/client"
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

// admit waits until there is room for a request, or its caller has given up.
func (in intake) admit(w http.ResponseWriter, request *http.Request) (done func()) {
	ctx, size := request.Context(), min(request.ContentLength, callerBytes)
	if size <= smallCall {
		return func() {}
	}
	found, _ := in.shares.LoadOrStore(callerOf(ctx).Name, semaphore.NewWeighted(callerBytes))
	share := found.(*semaphore.Weighted)
	if share.Acquire(ctx, size) != nil {
		return func() {}
	}
	if in.room.Acquire(ctx, size) != nil {
		return func() { share.Release(size) }
	}
	// A sender that freezes halfway must not keep its place.
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(client.CallTimeout)) // only a simulation has none
	return func() {
		in.room.Release(size)
		share.Release(size)
	}
}
