package hostdir

import (
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
)

// SetCores tells the services how each core has just been used.
func (d *Dir) SetCores(cores *[abi.MaxCores]abi.Core) {
	d.host.Cores.All = *cores
	atomic.StoreInt64(&d.host.Cores.MeasuredAt, d.monotonic())
}

// ThreadTime returns the CPU time that the process's one thread has used, or 0 if it is not being recorded exactly.
func (r *Ring) ThreadTime() (used time.Duration) {
	r.touch(func(h *abi.Ring) {
		if h.Exact() {
			used = time.Duration(atomic.LoadInt64(&h.ThreadTime)) * time.Microsecond
		}
	})
	return used
}
