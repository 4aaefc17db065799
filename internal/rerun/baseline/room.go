package baseline

import (
	"math"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// BriefWait is a wait for room in a socket that counts as a detail of timing, in µs. A reader that is at work makes room sooner.
const BriefWait = 25_000

// noteRoom takes the answer to a write. A wait that no later write ends lasts for ever.
func (o *Opening) noteRoom(r *abi.Record) {
	switch isFull := r.Result == -int64(unix.EAGAIN); {
	case isFull && o.full.since == 0:
		o.full.since, o.full.before, o.WaitedForRoom = r.Time, o.WaitedForRoom, math.MaxInt64
	case isFull || o.full.since == 0:
	case r.Time-o.full.since > BriefWait:
		o.full.since, o.WaitedForRoom = 0, r.Time
	default:
		o.full.since, o.WaitedForRoom = 0, o.full.before
	}
}
