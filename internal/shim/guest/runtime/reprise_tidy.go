//go:build reprise

package runtime

import "unsafe"

// Most of a small service's memory is what is left of requests that it has finished with, which
// does not compress and is all new by the next checkpoint. So, when told that one is near, the
// runtime collects and turns its free memory to zeros. That is part of the process's run like
// anything else, so a replay does it too, and still compares every byte.

// repriseMaxTidy is the largest live heap that is worth an extra collection.
const repriseMaxTidy = 16 << 20

// repriseUntidy is done when a checkpoint is near.
var repriseUntidy repriseJob

func init() {
	if repriseOn {
		go repriseTidier()
	}
}

func repriseTidier() {
	for {
		repriseUntidy.await()
		// A collection that is asked for while the runtime is starting would never begin.
		if !repriseAlone || !memstats.enablegc || gcController.heapMarked > repriseMaxTidy || gcController.gcPercent.Load() < 0 {
			continue
		}
		// A pool keeps its buffers through one collection, and they are full of old messages.
		repriseInTurns(func(int) bool {
			if poolcleanup != nil {
				poolcleanup()
			}
			return false
		})
		GC()
		repriseInTurns(func(i int) bool { return i < len(mheap_.allspans) && repriseClearSpan(mheap_.allspans[i]) })
		repriseInTurns(func(i int) bool { return i < len(allgs) && repriseClearStack(allgs[i]) })
		repriseInTurns(func(int) bool {
			lock(&mheap_.lock)
			getg().m.p.ptr().pcache.flush(&mheap_.pages)
			unlock(&mheap_.lock)
			return mheap_.pages.scavenge(64<<10, nil, true) != 0
		})
	}
}

// repriseInTurns takes steps until one returns false, and lets the service run between them.
// Nothing else runs during a step. It gives up if another collection begins or the process
// spreads over other threads, since it could then no longer tell what is free.
func repriseInTurns(step func(i int) bool) {
	for i, more := 0, true; more; i++ {
		systemstack(func() { more = repriseAlone && gcphase == _GCoff && isSweepDone() && step(i) })
		if i%8 == 7 {
			Gosched()
		}
	}
}

func repriseClearSpan(s *mspan) bool {
	if repriseOffload.inUse > 0 && s.sweepgen == mheap_.sweepgen+3 {
		return true // a stretch may be allocating from it
	}
	switch s.state.get() {
	case mSpanInUse:
		for i := uintptr(s.freeindex); i < uintptr(s.nelems) && s.needzero != 0 && !s.isUserArenaChunk; i++ {
			if s.isFree(i) {
				memclrNoHeapPointers(unsafe.Pointer(s.base()+i*s.elemsize), s.elemsize)
			}
		}
	case mSpanManual:
		const link = unsafe.Sizeof(gclink{})
		for stack := s.manualFreeList; stack != 0; stack = stack.ptr().next {
			memclrNoHeapPointers(unsafe.Pointer(uintptr(stack)+link), s.elemsize-link)
		}
	}
	return true
}

// repriseClearStack clears what lies beyond the top of a stack that is not in use.
func repriseClearStack(gp *g) bool {
	const margin = 128
	if gp.repriseOffloading.hasSlot {
		return true
	}
	if status := readgstatus(gp); (status == _Gwaiting || status == _Grunnable) && gp.sched.sp > gp.stack.lo+margin && gp.sched.sp < gp.stack.hi {
		memclrNoHeapPointers(unsafe.Pointer(gp.stack.lo), min(gp.sched.sp-margin-gp.stack.lo, 1<<20))
	}
	return true
}
