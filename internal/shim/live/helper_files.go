package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A checkpoint's helper, a copier or a writer, has a copy of each of the process's descriptors until it has closed them.
//
// Invariant: the service does not go on from a close while a helper has a copy of that descriptor. A copier shares the process's
// table until it first runs, which may be long on a crowded host. So a close does not wait for that, and the copier waits for the close.

// The values of heldByHelper, besides 0.
const (
	helperHasCopies = iota + 1
	helperShares    // a copier has yet to take its copies
	helperIsBarred  // and may not, since the question in hand closes a descriptor
)

// heldByHelper is 0 if there is no helper, or it has closed its copies. It is in memory that a fork shares.
func heldByHelper() *uint64 { return kernel.At[uint64](sharedAt) }

// awaitRelease waits until the helper has closed its copies. Otherwise a port would stay in use,
// or a file locked, until the helper got a core. The wait gives the helper this thread's.
func (d *logLayer) awaitRelease() {
	const timeout, poll = 2_000_000, 20 // in µs; a debugger may hold the helper
	if kernel.Load(heldByHelper()) == 0 {
		return
	}
	end := kernel.Now(0, kernel.ClockMonotonic)/1000 + timeout
	for kernel.Load(heldByHelper()) != 0 && d.keepWriterRunning() && kernel.Now(0, kernel.ClockMonotonic)/1000 < end {
		kernel.Sleep(poll)
	}
	*heldByHelper() = 0
}

// beforeClose is called before the process closes a descriptor that a helper may not keep.
func (d *logLayer) beforeClose() {
	barred := !d.outgrown && kernel.Swap(heldByHelper(), helperShares, helperIsBarred)
	if d.checkpoints.barsCopier = d.checkpoints.barsCopier || barred; !d.checkpoints.barsCopier {
		d.awaitRelease()
	}
}

// afterClose follows every answer. A close that has become a job may be made after the copier has taken its copies.
func (d *logLayer) afterClose(answer abi.Kind) {
	if !d.checkpoints.barsCopier {
		return
	}
	d.checkpoints.barsCopier = false
	kernel.Swap(heldByHelper(), helperIsBarred, helperShares)
	if answer == abi.Pending {
		d.awaitRelease()
	}
}

// beginCopyingFiles is called by a copier before it makes its own table of descriptors.
func beginCopyingFiles() {
	const poll = 20 // µs
	for !kernel.Swap(heldByHelper(), helperShares, helperHasCopies) && kernel.Load(heldByHelper()) > helperHasCopies {
		kernel.Sleep(poll)
	}
}
