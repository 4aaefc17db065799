package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// On all cores, a call that waits in the driver holds the port's lock, and so stops every thread. Such a call goes to
// a worker, or back to its asker. The asker is quicker, but the process cannot return to one thread until it is done.

// runUnlocked chooses between the two, for a call that is usually quick and whose goroutine can park.
// One that is not modelled keeps the process at the messages level wherever it is made.
func (d *fileLayer) runUnlocked(x *exchange) {
	suitsWorker := x.shape.Traits&port.Modelled != 0 && !x.call.Direct
	if !suitsWorker || !d.offload(x) {
		x.record.Kind, x.record.Result = abi.Pending, port.OwnThread
	}
}

// leaveRawWait has the asker of a RawSyscall make it, and reports whether it could. As in stock Go, the call then
// holds one P, and a signal can interrupt it. Of the calls that bring a message, only read can be recorded afterwards.
func (x *exchange) leaveRawWait() bool {
	const receives = port.Takes | port.WaitsOnFD
	c := x.call
	if !c.Spread || c.MayPark || c.Flushes || x.seat != 0 || x.shape.Long || x.shape.Traits&receives == receives && c.Op != kernel.SysRead {
		return false
	}
	x.record.Kind, x.record.Result = abi.Pending, port.OwnThread
	return true
}

// waitElsewhere has a call that may wait made outside the driver, and reports whether it could.
func (d *fileLayer) waitElsewhere(x *exchange) bool { return d.offload(x) || x.leaveRawWait() }
