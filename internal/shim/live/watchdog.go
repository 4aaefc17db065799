package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// The watchdog is a timer on the CPU time of the thread that runs Go. Polls keep putting it off, so its
// signal comes only to a process that has stopped polling. The runtime then suspends a goroutine that is
// stuck where there are no ticks; see reprise_assembly.go there.
type watchdog struct {
	thread  int64 // whose timer it is, or 0 if there is none
	timer   int32
	armedAt int64
	off     bool // there may be no timer
}

const (
	sysTimerCreate, sysTimerSettime, sysTimerDelete = 222, 223, 226

	// In µs: the time between two postponements, and the CPU time until the first signal.
	watchdogPeriod, watchdogDelay = 50_000, 150_000
)

func (w *watchdog) open() {
	w.off = !kernel.Survives(sysTimerCreate, sysTimerSettime, sysTimerDelete)
}

// polled is part of each poll. On all cores Go preempts by itself, and there is no watchdog.
func (w *watchdog) polled(now int64, spread bool) {
	if spread {
		w.remove()
		w.armedAt = 0
		return
	}
	stuck := &port.TheControl().Stuck
	stuck.G, stuck.For, stuck.Waited, stuck.Trap = 0, 0, 0, 0
	if now-w.armedAt >= watchdogPeriod {
		w.armedAt = now
		w.postpone()
	}
}

// postpone must also follow each change of the thread that runs Go.
func (w *watchdog) postpone() { w.arm(watchdogDelay) }

func (w *watchdog) arm(delay int64) {
	if w.off {
		return
	}
	if thread := kernel.Call3(sysGettid, 0, 0, 0); thread != w.thread {
		const toThread = 4
		w.remove()
		event := [16]int32{0: port.WatchdogValue, 2: port.WatchdogSignal, 3: toThread, 4: int32(thread)}
		if kernel.Call3(sysTimerCreate, kernel.ClockThread, kernel.Addr(&event), kernel.Addr(&w.timer)) != 0 {
			w.off = true
			return
		}
		w.thread = thread
	}
	times := [2]kernel.Timespec{{Nsec: port.WatchdogInterval * 1000}, {Nsec: delay * 1000}}
	kernel.Call(sysTimerSettime, uintptr(w.timer), 0, kernel.Addr(&times), 0, 0, 0)
}

func (w *watchdog) remove() {
	if w.thread != 0 {
		kernel.Call3(sysTimerDelete, uintptr(w.timer), 0, 0)
		w.thread = 0
	}
}

// beforeCall is called before each system call of the service. A new action for one of the timer's signals could end the process.
func (w *watchdog) beforeCall(c *port.Call) {
	if c.TakesWatchdogSignal() {
		w.end()
	}
}

// end removes the watchdog for good. The process then takes all cores at its next poll; see driver.weigh.
func (w *watchdog) end() {
	w.remove()
	w.off, port.TheControl().Stuck.Trap = true, 0
}

// suspend answers OpSuspend. No replay could find the instruction, and no image holds the registers.
func (d *fileLayer) suspend() {
	var cause kernel.Text
	cause.Add(abi.Suspended + ", or in Go code with no preemption check, for over 0.1 s, and was interrupted so that others could run")
	d.clock.read()
	d.fallBack(&cause)
	d.checkpoints.unshared++
}

// resume answers OpResume. The goroutine is interrupted again after one interval, unless it polls first.
func (d *fileLayer) resume() {
	d.checkpoints.unshared--
	d.watchdog.armedAt = 0
	d.watchdog.arm(port.WatchdogInterval)
}
