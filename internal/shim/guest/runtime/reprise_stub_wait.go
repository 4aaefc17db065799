//go:build reprise

package runtime

import (
	"internal/abi"
	"internal/runtime/sys"

	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// A module's assembly may make a system call that waits for another goroutine, so on one thread its own must park.
// But that stack can be neither grown nor unwound. So the goroutine makes the call from a spare stack, as an ordinary
// one. Meanwhile its own stack stays in place, and the collector scans that conservatively; the stub has saved the
// registers there. Both stacks are in Go's memory, so the process stays exact.
// A long loop in a //go:nosplit or //go:norace function makes its preemption checks from a spare stack too.

// repriseFromStub is the bit that the stub for the instruction sets in a call's number.
const repriseFromStub = 62

// A repriseStubCall is such a call. The zero value is none.
type repriseStubCall struct {
	frame    uintptr // the arguments of repriseDirect, and then its result
	stack    stack   // the goroutine's own
	stackTop uintptr
}

// repriseTryParkStub runs on the system stack. It returns only if the goroutine cannot park, as
// within a fork. Otherwise repriseDirect returns once the call has been made.
func repriseTryParkStub(frame uintptr) {
	gp := getg().m.curg
	if !repriseAlone || gp == nil || gp.throwsplit || frame < gp.stack.lo || frame >= gp.stack.hi {
		return
	}
	if gp.m.locks != 0 && !repriseParksPinned(gp, *kernel.At[uintptr](frame)) {
		return
	}
	port.TheControl().Stuck.Trap = 0
	repriseOnSpareStack(gp, frame, abi.FuncPCABIInternal(repriseCallForStub))
}

// repriseOnSpareStack leaves the system stack for the function at pc, which must end in repriseReturnToStub.
func repriseOnSpareStack(gp *g, frame, pc uintptr) {
	const spareSize = 8 << 10
	spare := stackalloc(spareSize)
	gcController.addScannableStack(gp.m.p.ptr(), spareSize)
	gp.repriseStub = repriseStubCall{frame, gp.stack, gp.stktopsp}
	repriseUseStack(gp, spare, spare.hi-32) // it begins as that of a new goroutine does
	*kernel.At[uintptr](gp.stktopsp - 8) = abi.FuncPCABI0(goexit) + sys.PCQuantum
	gp.sched.sp, gp.sched.bp, gp.sched.pc = gp.stktopsp-8, 0, pc
	gogo(&gp.sched)
}

func repriseCallForStub() {
	gp := getg()
	panicking := gp._panic
	gp._panic = nil // the collector expects a panic's record on the stack in use
	a := kernel.At[[8]uintptr](gp.repriseStub.frame)
	a[7] = uintptr(repriseSyscall(a[0], a[1], a[2], a[3], a[4], a[5], a[6]))
	acquirem() // no collection may scan this stack from here on
	gp._panic = panicking
	mcall(repriseReturnToStub)
}

// repriseRefuelAside is the rest of repriseRefuelInPlace, which is its mcall's caller.
func repriseRefuelAside(gp *g) {
	repriseOnSpareStack(gp, gp.sched.sp, abi.FuncPCABIInternal(repriseRefuelForStub))
}

func repriseRefuelForStub() {
	gp := getg()
	panicking, fuel := gp._panic, gp.repriseFuel
	gp._panic = nil // as in repriseCallForStub
	repriseRefuel()
	acquirem()
	gp._panic, gp.repriseFuel = panicking, fuel // its other ticks must still come to a check, at which it can be offloaded
	mcall(repriseReturnToStub)
}

func repriseReturnToStub(gp *g) {
	call, spare := gp.repriseStub, gp.stack
	gp.repriseStub = repriseStubCall{}
	repriseUseStack(gp, call.stack, call.stackTop)
	gcController.addScannableStack(gp.m.p.ptr(), -int64(spare.hi-spare.lo))
	stackfree(spare)
	// Below its arguments, repriseDirect or mcall has its return address and its caller's frame pointer.
	gp.sched.sp, gp.sched.pc, gp.sched.bp = call.frame, *kernel.At[uintptr](call.frame - 8), *kernel.At[uintptr](call.frame - 16)
	releasem(gp.m)
	gogo(&gp.sched)
}
