//go:build reprise

package runtime

import "reprise.dev/reprise/internal/shim/gate"

// Stock Go's collector works in pieces of some milliseconds, and counts on other cores to serve
// meanwhile. Here it works in pieces that are small beside a slice, and in the back lane.

// repriseMarker readies the collector's worker for a turn, if there is marking to do.
func repriseMarker(pp *p) *g {
	if gcBlackenEnabled == 0 || !gcShouldScheduleWorker(pp) || !gcController.addIdleMarkWorker() {
		return nil
	}
	node := (*gcBgMarkWorkerNode)(gcBgMarkWorkerPool.pop())
	if node == nil {
		gcController.removeIdleMarkWorker()
		return nil
	}
	repriseBack.unmarked = 0
	pp.gcMarkWorkerMode = gcMarkWorkerIdleMode
	gp := node.gp.ptr()
	trace := traceAcquire()
	casgstatus(gp, _Gwaiting, _Grunnable)
	if trace.ok() {
		trace.GoUnpark(gp, 0)
		traceRelease(trace)
	}
	return gp
}

// repriseSmallOblets is repriseAlone as it was when the collection began, since a cycle must divide objects in one way.
var repriseSmallOblets bool

// repriseOblet is how much of an object of this size is scanned at a go. Only a large object,
// which has a span to itself, can be divided.
func repriseOblet(size uintptr) uintptr {
	if repriseSmallOblets && size > maxSmallSize {
		return 8 << 10
	}
	return maxObletBytes
}

// repriseNextOblet queues the piece that follows b. Stock Go queues them all at the start, which
// with pieces this small would be a long job itself.
func repriseNextOblet(b uintptr, s *mspan, gcw *gcWork) {
	if b += repriseOblet(s.elemsize); b < s.base()+s.elemsize && !gcw.putObjFast(b) {
		gcw.putObj(b)
	}
}

// repriseEarlier moves a cycle's trigger down, to leave it an eighth of the room between the live
// heap and the goal. The pacer would leave next to none after a quiet spell.
func repriseEarlier(trigger, marked, goal uint64) uint64 {
	if !repriseAlone {
		return trigger
	}
	return min(trigger, goal-(goal-marked)/8)
}

// repriseExcused lets a goroutine in the front lane off its debt of marking, until the cycle has
// used half of its room. By then the marker has usually finished. After that everyone pays as in
// stock Go, so the heap keeps to the same goal.
func repriseExcused(gp *g) bool {
	c := &gcController
	if !repriseAlone || gp.repriseGauge.greedy() || c.heapLive.Load() > c.triggered/2+c.heapGoal()/2 {
		return false
	}
	gp.gcAssistBytes = 4 << 10
	return true
}

// repriseHeedsLimiter reports whether Go's limiter may stop assists. It is meant for a heap that is held at its memory limit. On one thread
// it also trips for a collector that stock Go's other cores would have room for, and for stalls that it takes for marking.
func repriseHeedsLimiter() bool {
	return !repriseAlone || gcController.heapGoal() < gcController.gcPercentHeapGoal.Load() && !repriseFarOverGoal()
}

// repriseFarOverGoal reports whether assists must go on although Go's limiter would stop them. On one
// stock thread the marker keeps goroutines waiting for 10 ms at a time, which slows allocation; here it
// does not. The margin leaves a service whose live heap is over its limit room to make progress.
func repriseFarOverGoal() bool {
	if !repriseAlone {
		return false
	}
	goal := gcController.heapGoal()
	return gcController.heapLive.Load() > goal+goal/16
}

// repriseLeastAssist is the least marking that a goroutine in debt does, in bytes.
func repriseLeastAssist() int64 {
	if repriseAlone {
		return 2 * gcCreditSlack
	}
	return gcOverAssistWork
}

// repriseAssistCut says that the slice ended during an assist, which is to go on in a later turn.
var repriseAssistCut bool

// repriseCutAssist is asked every few hundred pointers, and reports whether the assist must stop.
func repriseCutAssist() bool {
	if !repriseSliceOver() {
		return false
	}
	repriseAssistCut = true
	return true
}

// repriseAssistYields reports, once, that an assist was cut.
func repriseAssistYields() bool {
	if !repriseAssistCut {
		return false
	}
	repriseAssistCut = false
	return true
}

// repriseBreathe is a preemption check for the runtime's own long loops, which have no ticks.
func repriseBreathe() {
	if gp := getg(); repriseAlone && gp == gp.m.curg && canPreemptM(gp.m) && gate.Due() {
		systemstack(reprisePreempt)
		goschedguarded()
	}
}

// repriseScanned is the collector's count of its work, as of the last poll.
var repriseScanned int64

// repriseCollected reports whether the collector has the thread, or has scanned anything since the last poll.
func repriseCollected() bool {
	before, gp := repriseScanned, getg().m.curg
	repriseScanned = gcController.heapScanWork.Load() + gcController.stackScanWork.Load() + gcController.globalsScanWork.Load()
	return repriseScanned != before || (gcphase != _GCoff || !isSweepDone()) && (gp == nil || isSystemGoroutine(gp, true))
}
