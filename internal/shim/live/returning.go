package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A process that returns from the messages level has no earlier image that a replay could run on from. If the new
// image were lost, so would be the events after its checkpoint. So the process stands still until the image is
// complete, and only then records the checkpoint. If it cannot wait that long, it drops the checkpoint, stays at
// the messages level, and tries again later. See journal/bugs/N-kill-during-a-return.md.

const (
	// idleTries is how many forks may be dropped, in the hope of an idle time, before input is made to wait for one.
	idleTries = 4

	// In ns: the longest wait for an image, unless the operator allows more, and for a writer that depends on another process.
	returnTimeout, dependentTimeout = 500e6, 50e6
)

func (d *logLayer) isReturning() bool { return d.log.messages && !d.log.lost }

// writerDepends is not 0 while a writer may be waiting for the agent, or for another process's copy of the binary.
// It is in memory that a fork shares.
func writerDepends() *uint64 { return kernel.At[uint64](sharedAt + 8) }

// mayHoldInput reports whether input may wait while a fork writes an image of a size, which takes about 1 ns a byte.
func (k *checkpoints) mayHoldInput(size int64) bool {
	return k.dropped >= idleTries && size <= max(large, k.allowed)
}

// awaitReturnImage waits for the writer or the copier to turn a part file into the image of checkpoint seq.
// It reports whether that image is complete. If not, it never will be, and the checkpoint must not be recorded.
func (d *fileLayer) awaitReturnImage(s *stop, part kernel.Text, seq uint64, holdInput bool) bool {
	const poll = 100 // µs
	k := &d.checkpoints
	began := d.clock.nanos()
	for independentAt := began; d.isWritingImage(); kernel.Sleep(poll) {
		now := d.clock.nanos()
		if kernel.Load(writerDepends()) == 0 || k.writer == 0 {
			independentAt = now
		}
		if now-began > max(returnTimeout, k.allowed) || now-independentAt > dependentTimeout || d.overdue(s) && !holdInput {
			break
		}
	}
	held := d.clock.nanos() - s.began
	if held > abi.MaxStall {
		d.poller.interrupted = true // the requests that are now late are no sign of overload
	}
	// Once the part file has no name, it cannot become an image.
	if whole := d.imageName(seq, ".image"); !part.Remove(d.folder) && whole.Exists(d.folder) {
		return true
	}
	k.dropped++
	k.retry = d.clock.fleet() + k.returnBackoff(held)/1000
	if k.dropped > idleTries {
		d.putOff(abi.Restless)
	}
	return false
}

func (d *logLayer) isWritingImage() bool {
	k := &d.checkpoints
	if k.writer != 0 {
		d.askWriter()
	}
	return k.writer != 0 || k.copying && kernel.Load(&theCopier().state) == caught
}

// returnBackoff is the time from the start of a dropped try, which held input for so long, to the next. Both are in ns.
func (k *checkpoints) returnBackoff(held int64) int64 {
	const shortest, doublings, perPause, perHold = 50_000_000, 7, 25, 5
	first := min(max(shortest, perPause*k.allowed), 10*shortest)
	return max(first<<min(max(k.dropped-idleTries, 0), doublings), perHold*min(held, returnTimeout))
}

// stopLateWriter kills the writer of a checkpoint that was dropped, but not while a close may be waiting to hear from it.
func (d *logLayer) stopLateWriter() {
	if k := &d.checkpoints; k.writer != 0 && k.dropped > 0 && kernel.Load(heldByHelper()) == 0 {
		kernel.Call3(kernel.SysKill, uintptr(k.writer), kernel.SigKill, 0)
	}
}
