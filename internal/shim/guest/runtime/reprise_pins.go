//go:build reprise

package runtime

import (
	"internal/runtime/sys"

	"reprise.dev/reprise/internal/shim/port"
)

// A goroutine under procPin may make a system call that waits for another goroutine, which stock Go runs on another P.
// Here there is one P, so the first must park. What it was promised is that no other is given its P's id until it
// unpins. So the one P goes by another id meanwhile, which is below the GOMAXPROCS that the service is told.
//
// Invariant: the id that procPin returns is not that of a goroutine which is parked under a pin.

var reprisePins struct {
	id     int    // what procPin adds to the P's own, which is 0 on one thread
	parked uint64 // a bit for each id
}

//go:nosplit
func repriseSparePin() int { return sys.TrailingZeros64(^(reprisePins.parked | 1<<reprisePins.id)) }

// repriseParksPinned reports whether a goroutine whose thread has locks may park for a call all the same.
//
//go:nosplit
func repriseParksPinned(gp *g, nr uintptr) bool {
	return repriseAlone && gp.m.locks == gp.reprisePins && port.MayWaitForOthers(nr) && repriseSparePin() < min(int(repriseGrowth.procs), 64)
}

// runPinned is run for such a goroutine. The process keeps to one thread meanwhile, since a new P could have its id.
func (r *repriseRequest) runPinned(nr uintptr, gp *g) int64 {
	hold, id, pins := repriseHoldThreads(), reprisePins.id, gp.reprisePins
	reprisePins.id, reprisePins.parked = repriseSparePin(), reprisePins.parked|1<<id
	gp.m.locks, gp.reprisePins = 0, 0
	result := r.run(nr, gp)
	gp.m.locks, gp.reprisePins = pins, pins
	reprisePins.id, reprisePins.parked = id, reprisePins.parked&^(1<<id)
	repriseReleaseThreads(hold)
	return result
}
