//go:build reprise

package runtime

import (
	"internal/abi"
	"unsafe"

	shim "reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/gate"
	"reprise.dev/reprise/internal/shim/port"
)

// A goroutine that computes while another waits is offloaded. It parks, as far as the scheduler knows, and a compute
// thread runs it until it comes to a gate. There is a gate before everything that synchronises, or that touches the
// runtime's shared state. So in a program with no data race that stretch commutes with all that other goroutines
// do meanwhile, and a tape runs it at the Poll that tells of its end. A stretch that must end sooner is recalled: it
// stops at a preemption check, whose number is recorded.
//
// A stretch has no M of its own. It may write only to its own goroutine, its own slot and the service's memory.

// A goroutine's repriseGate is 0, repriseArmed, or during a stretch the address of its port.Stretch. A gate sets it to 0.
// So one that stays armed from one preemption check to the next has passed no gate.
const repriseArmed = 1

// repriseGated stands for the running goroutine's repriseGate, in package atomic.
//
//go:linkname repriseGated
var repriseGated uintptr = shim.GoroutineLocal + unsafe.Offsetof(g{}.repriseGate)

// A driver's goroutine in name only must be large enough to pass a gate.
const _ = unsafe.Sizeof(port.Control{}.FakeG) - 8 - unsafe.Offsetof(g{}.repriseGate)

// repriseOffloading is a goroutine's own part in this.
type repriseOffloading struct {
	quiet   uint16 // preemption checks since it last passed a gate
	backoff uint8  // how often the number of those that it needs has doubled
	slot    uint8  // of its latest stretch
	hasSlot bool   // from the start of a stretch until it next runs on the serial thread
}

type repriseSlot struct {
	gp       guintptr
	cutShort bool // the stretch was recalled, or ran out of spans, so its length says nothing of its goroutine
	heap     repriseSlotHeap
	draws    repriseDraws
}

// The linker sets repriseUncheckedLinks if it lets packages call any function of the runtime, even one with no gate.
var repriseUncheckedLinks string

var repriseOffload struct {
	setting shim.Offload
	used    bool  // there has been a stretch
	inUse   int   // slots
	drains  int   // goroutines that wait for that to be 0
	drained gList // those of them that are parked

	keepsParts bool // see abi.Offloaded
	counted    bool // some package has plain counters of coverage, on which stretches would race

	stretches shim.Stretches
	slots     [shim.MaxStretches]repriseSlot
}

// repriseNoteCounters is told the -covermode of each package that has one, before any of its code runs.
func repriseNoteCounters(mode uint8) {
	const set, count = 1, 2
	repriseOffload.counted = repriseOffload.counted || mode == set || mode == count
}

// repriseStretch gives the assembly its offsets.
type repriseStretch port.Stretch

// repriseEnterStretch switches from a driver's stack to the goroutine of a port.Stretch.
func repriseEnterStretch(stretch uintptr)

// repriseGate is the slow path of a gate. In a stretch it ends that, and returns on the serial thread.
//
//go:linkname repriseGate
func repriseGate()

// repriseStretchDue counts one check of a stretch, and reports whether that must stop.
func repriseStretchDue() bool

// repriseCheckStretch is the preemption check of a stretch.
func repriseCheckStretch(gp *g) {
	gp.repriseGauge.inTime()
	gp.repriseFuel = gp.repriseGauge.fuelLimit()
	if gp.repriseGate > repriseArmed && repriseStretchDue() { // the prologue may have been a gate
		repriseOffload.slots[gp.repriseOffloading.slot].cutShort = true
		repriseGate()
	}
}

// repriseMayOffload is part of a preemption check on the serial thread. It reports whether gp should begin a stretch.
func repriseMayOffload(gp *g) bool {
	o := &repriseOffload
	slots := min(int(repriseGrowth.procs)-1, len(o.slots))
	switch {
	case o.setting == shim.AlwaysOffload:
		slots = max(slots, 3)
	case o.setting != shim.OffloadIfBusy || !repriseWorthOffloading(gp):
		return false
	}
	if repriseUncheckedLinks != "" || o.counted || o.inUse >= slots || o.drains > 0 || repriseGrowth.outgrown || o.inUse > 0 && repriseNewItabs != nil {
		return false
	}
	if repriseHasViews() { // a compute thread could not ask for a page
		return false
	}
	observed := traceEnabled() || prof.hz.Load() != 0 || goroutineProfile.active || debug.malloc
	return !observed && gp.repriseLocks == 0 && gp.repriseStub.frame == 0 && gp.bubble == nil && gp.secret == 0
}

// repriseBeginStretch returns on a compute thread, unless the goroutine has something to do for the runtime first.
// It reports false if it has done nothing.
func repriseBeginStretch(gp *g) bool {
	switch trigger := (gcTrigger{kind: gcTriggerHeap}); {
	case repriseNewItabs != nil:
		repriseAddNewItabs()
	case trigger.test():
		gcStart(trigger)
	case gcBlackenEnabled != 0 && gp.gcAssistBytes < 0 && repriseFarOverGoal():
		return false // it pays its debt of marking when it next allocates
	default:
		mcall(repriseLaunch)
	}
	return true
}

func repriseLaunch(gp *g) {
	o, own := &repriseOffload, &gp.repriseOffloading
	for next := uint8(0); o.slots[own.slot].gp != 0; next++ {
		own.slot = next
	}
	n, s := int(own.slot), &o.slots[own.slot]
	casGToWaiting(gp, _Grunning, waitReasonPreempted)
	dropg()
	if gcphase != _GCoff && !gp.gcscandone { // the marker cannot scan a stack that is in use
		stopped := suspendG(gp)
		gcController.stackScanWork.Add(scanstack(gp, &getg().m.p.ptr().gcw))
		gp.gcscandone = true
		resumeG(stopped)
	}
	s.heap.stock()
	s.gp.set(gp)
	s.cutShort, own.hasSlot = false, true
	o.inUse++
	o.keepsParts = true
	o.used, o.stretches[n].Awaits = true, uint32(shim.StretchRan)
	gp.m = getg().m // some libraries read its fields by their offsets
	gp.preempt, gp.stackguard0 = false, gp.stack.lo+stackGuard
	gp.repriseGate = uintptr(unsafe.Pointer(port.TheStretch(n)))
	repriseTellOfStretch(port.OpLaunch, n, shim.MaxStretchValue)
	schedule()
}

func repriseTellOfStretch(op shim.Op, slot int, limit uint64) {
	gate.Ask(&port.Call{Op: op, Args: [6]uintptr{uintptr(slot), uintptr(repriseOffload.slots[slot].gp), abi.FuncPCABIInternal(repriseEnterStretch), uintptr(limit)}})
}

// repriseHandleOffload acts on a Wakeup. One that its slot does not await comes only in a replay that has diverged.
func repriseHandleOffload(w shim.Wakeup, woken *gList) {
	step, n, value := w.OffloadStep()
	o := &repriseOffload
	s, stretch := &o.slots[n], &o.stretches[n]
	switch {
	case step == shim.OffloadSet:
		o.setting = shim.Offload(value)
	case uint32(step) != stretch.Awaits:
	case step == shim.StretchRan:
		repriseTellOfStretch(port.OpJoin, n, value)
		stretch.Awaits, stretch.Checks = uint32(shim.StretchRejoins), uint32(port.TheStretch(n).Checks)
	case step == shim.StretchRejoins:
		gp := s.gp.ptr()
		stretch.Awaits = 0
		s.heap.markNew(gp)
		s.draws.note(gp)
		if own := &gp.repriseOffloading; value&shim.ShortStretch == 0 {
			own.backoff = max(own.backoff, 1) - 1
			repriseNeed.Computed(repriseNow, int64(value)*1000)
		} else if !s.cutShort || stretch.Checks == 1 {
			own.backoff = min(own.backoff+1, repriseMaxBackoff)
		}
		woken.push(gp)
	}
}

// repriseExecutes is called for each goroutine that is about to run.
//
//go:nosplit
func repriseExecutes(gp *g) {
	if gp.repriseFuel == 0 && repriseAlone {
		gp.repriseFuel = gp.repriseGauge.fuelLimit()
	}
	if gp.repriseOffloading.hasSlot {
		repriseFreeSlot(gp)
	}
}

func repriseFreeSlot(gp *g) {
	o := &repriseOffload
	gp.repriseOffloading.hasSlot, o.slots[gp.repriseOffloading.slot].gp = false, 0
	o.inUse--
	for o.inUse == 0 && !o.drained.empty() {
		ready(o.drained.pop(), 0, true)
	}
}

// repriseRecall has every stretch end soon.
func repriseRecall() { gate.Ask(&port.Call{Op: port.OpRecall}) }

// repriseDrain returns once no slot is in use, and none has any spans. That lasts until the caller yields.
// A gate is not a safe point for the collector, which is why a goroutine keeps its slot until it has run on.
func repriseDrain() {
	o := &repriseOffload
	if !repriseAlone || !o.used {
		return
	}
	if o.inUse > 0 {
		o.drains++
		repriseRecall()
		gopark(func(gp *g, _ unsafe.Pointer) bool {
			repriseOffload.drained.push(gp)
			return true
		}, nil, waitReasonPreempted, traceBlockPreempted, 1)
		o.drains--
	}
	systemstack(func() {
		for n := range repriseOffload.slots {
			repriseOffload.slots[n].heap.release()
		}
	})
}

func repriseCatchInStretch()

// repriseStretchFaults handles a signal that the processor raised in a stretch. It runs on a driver's goroutine.
// As sighandler does, it has gp call sigpanic, which is a gate. Any other signal is raised again on the serial thread.
func repriseStretchFaults(gp *g, info *siginfo, context unsafe.Pointer) {
	c := sigctxt{info, context}
	signal, pc := uint32(info.si_signo), uintptr(c.rip())
	if sigtable[signal].flags&_SigPanic == 0 {
		c.pushCall(abi.FuncPCABIInternal(repriseGate), pc-uintptr(bool2int(signal == _SIGTRAP)))
		c.regs().r14 = uint64(uintptr(unsafe.Pointer(gp)))
		return
	}
	gp.sig, gp.sigcode0, gp.sigcode1, gp.sigpc = signal, uintptr(c.sigcode()), c.fault(), pc
	if caller := *(*uintptr)(unsafe.Pointer(uintptr(c.rsp()))); pc == 0 || !findfunc(pc).valid() && findfunc(caller).valid() {
		c.set_rip(uint64(abi.FuncPCABI0(sigpanic0)))
	} else {
		c.pushCall(abi.FuncPCABI0(sigpanic0), pc)
	}
}
