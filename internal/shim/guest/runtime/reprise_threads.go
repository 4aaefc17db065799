//go:build reprise

package runtime

import (
	"unsafe"

	"reprise.dev/reprise/internal/shim/port"
)

// LockOSThread only marks its goroutine. The driver gives that goroutine's system calls a thread of
// their own, once the kernel could tell the difference.

// repriseInitialized is set once every init function has run.
var repriseInitialized bool

func repriseLockThread() {
	gp := getg()
	if gp.repriseLocks++; gp.goid != 1 || repriseInitialized {
		return
	}
	// Go promises this goroutine the first thread. The others move now, before a call of theirs can block it.
	repriseGrowth.claims.Add(1)
	for !repriseAlone || repriseGrowth.outgrown {
		timeSleep(1e5)
	}
	repriseTakeSignals() // its poll tells the driver that the process is on one thread
	repriseNote(port.OpLeaveFirst, 0)
	repriseGrowth.claims.Add(-1)
}

func repriseUnlockThread() {
	gp := getg()
	if gp.repriseLocks == 1 {
		repriseReleaseThread(gp, false)
		gp.repriseThreadClock.running = false
	}
	gp.repriseLocks = max(gp.repriseLocks, 1) - 1
}

// repriseGoroutineEnds is called by gdestroy.
func repriseGoroutineEnds(gp *g) {
	if gp.repriseLocks != 0 {
		gp.repriseLocks = 0
		repriseReleaseThread(gp, true)
	}
	gp.repriseCaller, gp.repriseThreadClock.running = 0, false
}

func repriseReleaseThread(gp *g, ended bool) {
	repriseAsk(&port.Call{Op: port.OpRelease, Thread: uintptr(unsafe.Pointer(gp)), Args: [6]uintptr{uintptr(bool2int(ended))}})
}

// repriseThreadOf says whose thread a goroutine's calls belong on. A coroutine runs on that of the
// goroutine that made it, if that is locked, since Go then allows no other to resume it.
func repriseThreadOf(gp *g) (owner *g, lock port.Lock) {
	if caller := gp.repriseCaller.ptr(); caller != nil && gp.repriseLocks == 0 {
		gp = caller
	}
	switch {
	case gp.repriseLocks == 0:
		return gp, port.Unlocked
	case gp.goid == 1:
		return gp, port.LockedToFirst
	}
	return gp, port.Locked
}

// repriseNewCoroutine is called by newcoro.
func repriseNewCoroutine(coroutine *g) {
	if owner, lock := repriseThreadOf(getg()); lock != port.Unlocked {
		coroutine.repriseCaller.set(owner)
	}
}
