//go:build repriselibrary

package runtime

import (
	"internal/runtime/atomic"
	"unsafe"

	shim "reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/live"
	"reprise.dev/reprise/internal/shim/port"
)

// The driver must see dials and hang-ups before the service does, and decides when held input is ready. So
// each descriptor moves from the runtime's epoll set to the driver's, and the runtime waits on that set instead.

// reprisePolls says when the service has begun to poll. Until then the runtime must not be made to open its
// epoll set, since the service may yet close every descriptor that it has inherited.
var reprisePolls struct {
	begun atomic.Uint32
	ended atomic.Uint32 // the relay has, and so makes no more calls
	first note
}

// repriseIsIntact reports whether recording can go on. If it cannot, the process goes on as stock Go.
func repriseIsIntact() bool {
	if (iscgo || kernel.OwnFilters != 0) && repriseOn {
		c := port.Call{Op: port.OpIntact, Args: [6]uintptr{2: uintptr(atomic.Load64(&repriseFromC.unseen))}}
		if repriseAsk(&c) == 0 {
			repriseOn = false
		}
	}
	return repriseOn
}

// repriseOpened is called for a descriptor that the runtime has begun to poll.
//
//go:linkname repriseOpened
func repriseOpened(pd *pollDesc) {
	if reprisePolls.begun.CompareAndSwap(0, 1) {
		notewakeup(&reprisePolls.first)
	}
	if repriseIsIntact() && repriseWatch(pd.fd, pd) == 0 {
		netpollclose(pd.fd)
	}
}

// repriseCloses is called for one that it is about to stop polling.
//
//go:linkname repriseCloses
func repriseCloses(pd *pollDesc) { repriseUnwatch(pd.fd) }

var repriseWakeups [shim.MaxWakeups]shim.Wakeup

// repriseRelay asks the driver for Wakeups whenever it may have some.
func repriseRelay() {
	const period = 20e6 // ns
	defer atomic.Store64(&repriseFromC.process, 0)
	defer reprisePolls.ended.Store(1)
	defer repriseReturnDescriptors()
	for !notetsleepg(&reprisePolls.first, period) && repriseRelayGoesOn() {
		repriseTakeWakeups()
	}
	if !repriseRelayGoesOn() {
		return
	}
	control := port.TheControl()
	set, errno := poll_runtime_pollOpen(uintptr(control.Epoll))
	if errno != 0 {
		repriseNote(port.OpIntact, uintptr(errno))
		repriseOn = false
		return
	}
	for checked := nanotime(); ; repriseTakeWakeups() {
		var ready bool
		systemstack(func() { ready = live.MayHaveInput() })
		if !ready {
			poll_runtime_pollSetDeadline(set, max(atomic.Loadint64(&control.PollBy)-nanotime(), 1), 'r')
			poll_runtime_pollWait(set, 'r')
		}
		if now := nanotime(); now-checked >= period {
			checked = now
			if !repriseRelayGoesOn() {
				return
			}
		}
	}
}

func repriseRelayGoesOn() bool {
	if repriseOn {
		repriseHeedFilter()
	}
	return repriseIsIntact()
}

// repriseTakeWakeups gives the driver a turn, and wakes the goroutines that it names.
func repriseTakeWakeups() {
	wakeups := &repriseWakeups
	clear(wakeups[:])
	repriseAsk(&port.Call{Op: shim.OpPreempt, Args: [6]uintptr{0, kernel.Addr(wakeups), unsafe.Sizeof(*wakeups), port.Outgrown}})
	systemstack(func() {
		var woken gList
		for i := 0; i < len(wakeups) && wakeups[i] != 0; i++ {
			repriseFileOf(uintptr(wakeups[i]>>shim.WakeupShift)).wake(wakeups[i], &woken)
		}
		injectglist(&woken)
	})
}

// repriseReturnDescriptors has the runtime poll them all again, once nothing relays the driver's Wakeups.
func repriseReturnDescriptors() {
	for fd := range repriseFiles {
		watcher := repriseFiles[fd].watcher
		if pd := (*pollDesc)(watcher.pointer()); pd != nil && pd.fdseq.Load() == watcher.tag() {
			netpollopen(uintptr(fd), pd)
		}
	}
}
