//go:build reprise

package runtime

import (
	"internal/runtime/atomic"
	"internal/runtime/syscall/linux"
	"unsafe"

	shim "reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/gate"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// A process that has outgrown its thread spreads over all cores, and later gathers itself back.
// In between Go's own scheduler runs, with sysmon and signals. System calls still go through the
// port, one at a time, because the driver holds the other end of every tagged stream. The driver
// opens a hole before it says to spread, and ends it after the gathering; so no replay comes here.

var repriseGrowth struct {
	procs    int32                         // how many Ps stock Go would have had
	claims   atomic.Int64                  // reasons to keep to one thread, whatever it costs
	direct   atomic.Int64                  // calls that may be made on Go's threads, which cannot end meanwhile
	errand   atomic.Pointer[repriseErrand] // for the porter to run
	porter   guintptr                      // while it is parked
	outgrown bool                          // from the driver's word until the porter has gathered
	spread   bool                          // the driver's latest word
	epoll    int32                         // the driver's, to sleep on
	netpolls bool                          // the runtime's own poller has been made, for its timers
	leaving  atomic.Bool                   // threads are to end
}

func init() {
	if repriseOn {
		go reprisePorter()
	}
}

// repriseTellLoad adds to a poll what the driver needs to judge the load.
func repriseTellLoad(c *port.Call) {
	switch w := &repriseGrowth; {
	case w.outgrown:
		c.Args[port.Waiting] = port.Outgrown
	case w.procs > 1 && w.claims.Load() == 0 && w.porter != 0:
		c.Args[port.Waiting] = 1 + repriseWaiting(getg().m.p.ptr())
	}
	c.Args[port.Late], repriseLate.replies = uintptr(uint32(repriseLate.replies)), 0
	if repriseAlone {
		c.Args[port.Late] |= uintptr(gcount(true)) << port.AliveShift
	}
}

// repriseHeedLoad acts on the driver's judgement.
func repriseHeedLoad(c *port.Call) {
	w := &repriseGrowth
	if c.Kind != shim.Poll {
		return
	}
	if w.spread = c.Result > 0; w.spread {
		w.epoll = int32(c.Result) // a dup2 may have moved it
	}
	if w.spread && !w.outgrown {
		w.outgrown = true
		ready(w.porter.ptr(), 0, true)
		w.porter = 0
	}
}

// repriseBeginDirect reports whether a call may be made on the caller's thread. If so, the caller must
// take one from repriseGrowth.direct afterwards.
func repriseBeginDirect() bool {
	w, mp := &repriseGrowth, acquirem()
	direct := !repriseAlone && repriseWantsCores()
	if direct {
		w.direct.Add(1)
	}
	releasem(mp)
	return direct
}

func repriseWantsCores() bool {
	w := &repriseGrowth
	return w.spread && w.claims.Load() == 0
}

// A repriseErrand is a function that must run on the process's first thread.
type repriseErrand struct {
	run  func()
	done uint32
}

// repriseOnLastingThread runs f on a thread that a gathering will not end. Linux sends a child its
// Pdeathsig when the thread that started it ends.
//
//go:linkname repriseOnLastingThread
func repriseOnLastingThread(f func()) {
	defer repriseReleaseThreads(repriseHoldThreads())
	if _, lock := repriseThreadOf(getg()); repriseAlone || lock != port.Unlocked {
		f()
		return
	}
	errand := &repriseErrand{run: f}
	for !repriseGrowth.errand.CompareAndSwap(nil, errand) {
		timeSleep(1e5)
	}
	semacquire(&errand.done)
}

// repriseHoldThreads keeps the process on one thread, or on many, whichever it is, until its result is released.
func repriseHoldThreads() (hold *atomic.Int64) {
	mp := acquirem()
	if hold = &repriseGrowth.direct; repriseAlone {
		hold = &repriseGrowth.claims
	}
	hold.Add(1)
	releasem(mp)
	return hold
}

func repriseReleaseThreads(hold *atomic.Int64) { hold.Add(-1) }

// reprisePorter spreads the process, brings in its input meanwhile, and gathers it again.
func reprisePorter() {
	w := &repriseGrowth
	for ; ; w.outgrown = false {
		gopark(func(gp *g, _ unsafe.Pointer) bool {
			repriseGrowth.porter.set(gp)
			return true
		}, nil, waitReasonIOWait, traceBlockSystemGoroutine, 1)
		if !repriseSpread() {
			continue
		}
		for repriseWantsCores() || w.direct.Load() != 0 || !repriseGather() {
			repriseAwaitInput()
			systemstack(func() { reprisePoll(shim.OpPreempt, 0) })
			if errand := w.errand.Load(); errand != nil {
				errand.run()
				w.errand.Store(nil)
				semrelease(&errand.done)
			}
		}
	}
}

// repriseAwaitInput sleeps outside the port. It wakes every millisecond, for the driver's timers.
func repriseAwaitInput() {
	input := struct {
		fd          int32
		events, got uint16
	}{fd: repriseGrowth.epoll, events: kernel.PollIn}
	entersyscallblock()
	linux.Syscall6(kernel.SysPoll, uintptr(unsafe.Pointer(&input)), 1, 1, 0, 0, 0)
	exitsyscall()
}

// repriseSpread reports whether it could. The porter keeps the first thread to itself, so that it
// is there when the others have gone: that is the one which a checkpoint describes.
func repriseSpread() bool {
	w := &repriseGrowth
	defer startTheWorldGC(stopTheWorldGC(stwGOMAXPROCS))
	if w.claims.Load() != 0 || !w.netpolls && !repriseTwoDescriptorsFree() {
		return false
	}
	netpollGenericInit()
	repriseAlone, repriseFuel, debug.asyncpreemptoff = false, 0, 0
	if !w.netpolls {
		w.netpolls = true
		netpollinit()
	}
	lock(&sched.lock)
	globrunqputbatch(&repriseBack.queue)
	repriseBack.old = 0
	unlock(&sched.lock)
	dolockOSThread()
	m0.procid = uint64(gettid()) // a standby may have the first thread's place
	repriseMaskSignal(_SIG_UNBLOCK, sigPerThreadSyscall)
	systemstack(func() { newm(sysmon, nil, -1) })
	newprocs = w.procs
	return true
}

// repriseTwoDescriptorsFree says whether netpollinit will work. It ends the process if not.
func repriseTwoDescriptorsFree() bool {
	first, second := kernel.Call3(kernel.SysDup, uintptr(repriseGrowth.epoll), 0, 0), kernel.Call3(kernel.SysDup, uintptr(repriseGrowth.epoll), 0, 0)
	kernel.Close(first)
	kernel.Close(second)
	return first >= 0 && second >= 0
}

// repriseGather ends every other thread. One that only slept could still write to Go's memory
// after the next checkpoint, and would keep rights that the service later gave up.
// It reports false if one of them is still needed.
func repriseGather() bool {
	defer startTheWorldGC(stopTheWorldGC(stwGOMAXPROCS))
	if repriseGrowth.direct.Load() != 0 {
		return false
	}
	repriseGrowth.leaving.Store(true)
	for repriseDismiss() {
		netpollBreak()
		usleep(50)
	}
	repriseGrowth.leaving.Store(false)
	repriseNow = max(repriseNow, nanotime())
	repriseVforking.known, repriseChildWrites = false, port.ChildWrites{}
	repriseAlone, repriseFuel, debug.asyncpreemptoff = true, repriseTank, 1
	repriseMaskSignal(_SIG_BLOCK, sigPerThreadSyscall)
	dounlockOSThread()
	newprocs = 1
	return true
}

// repriseDismiss wakes the threads that sleep, and reports whether any has yet to end.
func repriseDismiss() (left bool) {
	lock(&sched.lock)
	for mp := mget(); mp != nil; mp = mget() {
		notewakeup(&mp.park)
	}
	if sched.sysmonwait.Load() {
		sched.sysmonwait.Store(false)
		notewakeup(&sched.sysmonnote)
	}
	left = allm != &m0 || m0.alllink != nil
	for mp := sched.freem; mp != nil; mp = mp.freelink {
		left = left || mp.freeWait.Load() == freeMWait
	}
	unlock(&sched.lock)
	return left
}

// repriseMayLeave is called by threads that have no P. No collection is under way while they
// leave, so they need none.
func repriseMayLeave(system bool) {
	if !repriseGrowth.leaving.Load() {
		return
	}
	if system {
		lock(&sched.lock)
		sched.nmsys--
		unlock(&sched.lock)
	}
	mexit(false)
}

var reprisePortLock mutex

// repriseAskInTurn is repriseAsk for a process that has spread. The caller's stack stays where it is.
//
//go:nosplit
func repriseAskInTurn(c *port.Call) {
	systemstack(func() {
		if repriseIsChild() {
			gate.Ask(c)
			return
		}
		lock(&reprisePortLock)
		repriseLendInTurn(c)
		if gate.Ask(c); repriseIsChild() {
			return // the lock is its parent's
		}
		repriseWall = c.Wall * 1000
		unlock(&reprisePortLock)
		if mp := getg().m; mp.signalPending.Swap(0) != 0 {
			mp.preemptGen.Add(1) // the signal may have been ignored, so have it sent again
		}
	})
}

// repriseInPort reports whether a signal has interrupted the driver, where it must be ignored.
//
//go:nosplit
func repriseInPort() bool {
	return uintptr(unsafe.Pointer(getg()))-shim.DriverBase < shim.PageSize
}

// repriseMaskSignals gives a new thread the first one's mask, but lets it be preempted.
func repriseMaskSignals() { kernel.SetSignalMask(port.AsyncSignals &^ (1 << (sigPreempt - 1))) }

func repriseMaskSignal(how int32, signal int) {
	var set sigset
	sigaddset(&set, signal)
	sigprocmask(how, &set, nil)
}

// repriseForceStore copies bytes into read-only memory, and reports whether it could. A change of protection
// would interrupt every core that the process is using, and wait for them all.
func repriseForceStore(to uintptr, from unsafe.Pointer, size uintptr) bool {
	const memory = "/proc/self/mem\x00"
	fd := kernel.Call3(kernel.SysOpen, uintptr(unsafe.Pointer(unsafe.StringData(memory))), kernel.OWriteOnly|kernel.OCloexec, 0)
	if fd < 0 {
		return false
	}
	stored, _, _ := linux.Syscall6(kernel.SysPwrite, uintptr(fd), uintptr(from), size, to, 0, 0)
	kernel.Close(fd)
	return stored == size
}
