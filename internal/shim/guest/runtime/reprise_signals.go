//go:build reprise

package runtime

import (
	"internal/abi"
	"internal/runtime/atomic"
	"internal/runtime/sys"
	"unsafe"

	shim "reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/live"
	"reprise.dev/reprise/internal/shim/port"
)

// The kernel holds the same action for each signal as it would under stock Go, so children inherit
// what they should, and ignoring SIGCHLD reaps them. But no handler of Go's runs for a signal that is
// sent. Most are blocked, and the driver reads them from a signalfd; repriseCatch, in assembly, passes
// it the rest. Either way the signal is an event, and repriseSignal acts on it.

// repriseActions holds the kernel's action for each signal that Go does not handle: _SIG_DFL or _SIG_IGN.
// Asking the kernel for it would give a replay another answer.
var repriseActions [_NSIG]uintptr

// These give repriseCatch its addresses and its set of signals.
const (
	repriseCaughtAt  = shim.DriverBase + unsafe.Offsetof(port.Control{}.Caught)
	repriseBellAt    = shim.DriverBase + unsafe.Offsetof(port.Control{}.Bell)
	repriseRingingAt = shim.DriverBase + unsafe.Offsetof(port.Control{}.Ringing)
	repriseFaults    = 1<<_SIGILL | 1<<_SIGTRAP | 1<<_SIGBUS | 1<<_SIGFPE | 1<<_SIGSEGV | 1<<_SIGSYS
)

// repriseReadActions runs before the first checkpoint.
func repriseReadActions() {
	for signal := uint32(1); signal < _NSIG; signal++ {
		if handlingSig[signal] == 0 && getsig(signal) == _SIG_IGN {
			repriseActions[signal] = _SIG_IGN
		}
	}
}

func repriseNotifiable(signal uint32) bool {
	return signal < uint32(len(sigtable)) && signal != _SIGPROF && sigtable[signal].flags&_SigNotify != 0
}

// repriseEnableSignal stands in for sigenable, less its thread.
func repriseEnableSignal(signal uint32) {
	if repriseNotifiable(signal) && atomic.Cas(&handlingSig[signal], 0, 1) {
		atomic.Storeuintptr(&fwdSig[signal], repriseActions[signal])
		setsig(signal, abi.FuncPCABIInternal(sighandler))
	}
}

// repriseDisableSignal stands in for sigdisable.
func repriseDisableSignal(signal uint32) {
	if repriseNotifiable(signal) && !sigInstallGoHandler(signal) {
		repriseSetAction(signal, atomic.Loaduintptr(&fwdSig[signal]))
	}
}

// repriseIgnoreSignal stands in for sigignore.
func repriseIgnoreSignal(signal uint32) {
	if repriseNotifiable(signal) {
		repriseSetAction(signal, _SIG_IGN)
	}
}

func repriseSetAction(signal uint32, action uintptr) {
	atomic.Store(&handlingSig[signal], 0)
	repriseActions[signal] = action
	setsig(signal, action)
}

// repriseNoteAction is called for the service's own call of rt_sigaction.
func repriseNoteAction(r *repriseRequest) {
	r.follow()
	if signal, action := r.Args[0], (*uintptr)(unsafe.Pointer(r.Args[1])); action != nil && signal < _NSIG {
		if *action <= _SIG_IGN {
			repriseActions[signal] = *action
		}
		atomic.Store(&handlingSig[signal], uint32(bool2int(*action > _SIG_IGN)))
	}
}

// repriseSignal does for a signal that came as an event what the kernel and sighandler would have.
func repriseSignal(signal uint32) {
	if signal >= uint32(len(sigtable)) {
		return
	}
	if atomic.Load(&handlingSig[signal]) == 0 {
		const harmless = 1<<_SIGCHLD | 1<<_SIGCONT | 1<<_SIGURG | 1<<_SIGWINCH | 1<<_SIGTSTP | 1<<_SIGTTIN | 1<<_SIGTTOU
		if repriseActions[signal] == _SIG_DFL && uint64(harmless)>>signal&1 == 0 {
			repriseDie(signal)
		}
		return
	}
	if sigsend(signal) || signal_ignored(signal) {
		return
	}
	switch s := &sigtable[signal]; {
	case s.flags&_SigKill != 0:
		repriseDie(signal)
	case s.flags&(_SigThrow|_SigPanic) != 0:
		throw(s.name)
	}
}

// repriseTakeSignals acts on the signals that are pending. Stock Go has done so by the time that a
// call which signals the process returns, and before it replaces its program.
func repriseTakeSignals() {
	if mp := getg().m; mp.locks != 0 || mp.p == 0 {
		return
	}
	systemstack(func() {
		if !repriseAlone {
			repriseTakeSignalsInTurn()
			return
		}
		for repriseForcePoll() == shim.Signal {
		}
	})
}

// repriseTakeSignalsInTurn does that on all cores. The caller may hold the only P, so it cannot wait for the spreader.
func repriseTakeSignalsInTurn() {
	var woken gList
	var input live.Input
	var wakeups [shim.MaxWakeups]shim.Wakeup
	for more := true; more; more = atomic.Load64(&port.TheControl().Caught) != 0 {
		repriseTakeInput(&input, &wakeups, &woken)
	}
	// Another thread may just have taken the signal. It notes that before it unlocks the port.
	if !repriseIsChild() {
		live.Lock()
		live.Unlock()
	}
	port.TheControl().RingBell() // as in repriseNetpoll
	injectglist(&woken)
	repriseHandleNotedSignals()
}

var repriseSignalsLock mutex

// repriseHandleNotedSignals returns once some thread has acted on each of repriseGrowth.signals.
func repriseHandleNotedSignals() {
	lock(&repriseSignalsLock)
	for signals := atomic.Xchg64(&repriseGrowth.signals, 0); signals != 0; signals &= signals - 1 {
		repriseSignal(uint32(1 + sys.TrailingZeros64(signals)))
		repriseWakeNotes()
	}
	unlock(&repriseSignalsLock)
}
