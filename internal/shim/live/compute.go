package live

import (
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// computeThreads run offloaded goroutines. A stretch is one uninterrupted run of such a goroutine, which ends
// before it touches shared state; see the runtime's reprise_offload.go.
// The thread that runs the rest of Go never waits for them.
type computeThreads struct {
	told   abi.Offload // the setting that was last sent to the runtime
	busy   int         // stretches between OpLaunch and OpJoin; no checkpoint may be taken while there is one
	heldAt int64       // if not 0, the last monotonic time at which a checkpoint was waiting for them
	used   bool        // there has been a stretch in this segment, so a data race could make it diverge
	marked bool        // and an event has had the flag abi.FirstOffloaded
	each   [abi.MaxStretches]computeThread
}

type computeThread struct {
	state, asleep uint64
	retired       uint64 // 1 once it must end
	awaited       bool   // no Poll has told of its stretch yet
	launched      int64  // these are monotonic times in ns
	began, ended  int64
	thread        kernel.Thread
	signalStack   [port.SignalStackSize]byte
}

// The states of a computeThread.
const (
	computeIdle = iota
	computeAsked
)

// launch answers OpLaunch.
func (d *fileLayer) launch(c *port.Call) {
	ts, slot := &d.compute, int(c.Args[0])
	t, stretch := &ts.each[slot], port.TheStretch(slot)
	stretch.Load(c)
	ts.busy++
	ts.used, ts.marked = true, ts.used && ts.marked
	t.awaited, t.launched = true, d.clock.nanos()
	d.load.Offloaded(t.launched / 1000)
	if ts.heldAt != 0 {
		stretch.Limit = 0
	}
	if !t.start() {
		stretch.Limit = 0
		stretch.Run()
		t.began, t.ended = t.launched, t.launched
		port.TheControl().Deadline = 1
		return
	}
	kernel.Swap(&t.state, computeIdle, computeAsked)
	t.wake()
}

// rejoin answers OpJoin.
func (d *fileLayer) rejoin(slot int) {
	t := &d.compute.each[slot]
	d.compute.busy--
	ring().Stretches++
	ring().Offloaded += 1 + (t.ended-t.began)/1000
}

// start reports whether there is a thread that may be given a stretch.
func (t *computeThread) start() bool {
	if t.thread.Running() {
		return t.retired == 0
	}
	t.retired, t.asleep = 0, 0
	mask := kernel.SetSignalMask(^uint64(0))
	started := t.thread.StartSharingFiles(compute)
	kernel.SetSignalMask(mask)
	return started
}

func (t *computeThread) wake() {
	if kernel.Swap(&t.asleep, 1, 0) {
		kernel.Wake(&t.asleep)
	}
}

// compute is the main loop of a compute thread, which finds its slot from the address of its stack.
func compute() {
	const faults = 1<<(4-1) | 1<<(5-1) | 1<<(7-1) | 1<<(8-1) | 1<<(11-1) // ILL, TRAP, BUS, FPE and SEGV
	d := kernel.At[driver](port.State)
	var signalStack [3]uintptr
	slot := int((kernel.Addr(&signalStack) - kernel.Addr(&d.compute.each)) / unsafe.Sizeof(computeThread{}))
	t := &d.compute.each[slot]
	signalStack = [3]uintptr{kernel.Addr(&t.signalStack), 0, port.SignalStackSize}
	kernel.Call3(kernel.SysSigaltstack, kernel.Addr(&signalStack), 0, 0)
	kernel.SetSignalMask(^uint64(faults))
	for t.awaitStretch(&d.clock) {
		t.began = d.clock.nanos()
		port.TheStretch(slot).Run()
		t.ended = d.clock.nanos()
		kernel.Swap(&t.state, computeAsked, computeIdle)
		port.TheControl().Deadline = 1 // ends the slice, so that the goroutine need not wait for that
		port.TheControl().RingBell()
	}
}

// awaitStretch reports false if the thread must end. It spins at first, since a goroutine is often back soon after a gate.
func (t *computeThread) awaitStretch(c *clock) bool {
	const spin = 100_000 // ns
	for began := c.nanos(); ; {
		sleeps := c.nanos()-began > spin
		if sleeps {
			kernel.Swap(&t.asleep, 0, 1)
		}
		retired := kernel.Load(&t.retired) != 0
		switch {
		case kernel.Load(&t.state) == computeAsked:
			return true
		case retired:
			return false
		case sleeps:
			kernel.Await(&t.asleep, 1)
		default:
			const sysSchedYield = 24
			kernel.Call3(sysSchedYield, 0, 0, 0)
		}
	}
}

// recall has every stretch stop at its next preemption check.
func (ts *computeThreads) recall() {
	for slot := range ts.each {
		if ts.each[slot].awaited {
			port.TheStretch(slot).Limit = 0
		}
	}
}

// retire ends every compute thread, since each has a stale copy of the process's credentials.
func (ts *computeThreads) retire() {
	ts.recall()
	for slot := range ts.each {
		if t := &ts.each[slot]; t.thread.Running() {
			kernel.Swap(&t.retired, 0, 1)
			t.wake()
		}
	}
}

// drain reports whether there is no stretch, as a checkpoint needs. If there is one, it stops offloading until resume.
func (ts *computeThreads) drain(now int64) bool {
	if ts.busy > 0 || ts.heldAt != 0 {
		ts.heldAt = now
		ts.recall()
	}
	return ts.busy == 0
}

func (ts *computeThreads) resume() { ts.heldAt = 0 }

func (t *computeThread) hasEnded() bool { return t.awaited && kernel.Load(&t.state) == computeIdle }

// anyEnded reports whether a Poll has a stretch to tell of.
func (ts *computeThreads) anyEnded() bool {
	for slot := 0; slot < len(ts.each) && ts.busy > 0; slot++ {
		if ts.each[slot].hasEnded() {
			return true
		}
	}
	return false
}

// reportStretches adds to a Poll any change of the setting, and the stretches that have ended.
func (d *fileLayer) reportStretches() {
	ts, p := &d.compute, &d.poller
	if setting := d.offloadSetting(); setting != ts.told && !p.full() {
		ts.told = setting
		p.push(abi.OffloadSet.Wakeup(0, uint64(setting)))
	}
	for slot := 0; slot < len(ts.each) && ts.busy > 0 && p.count+2 <= len(p.wakeups); slot++ {
		t, stretch := &ts.each[slot], port.TheStretch(slot)
		if !t.hasEnded() {
			continue
		}
		t.awaited = false
		limit := stretch.Checks
		if !stretch.Stopped {
			limit++
		}
		p.push(abi.StretchRan.Wakeup(slot, limit))
		p.push(abi.StretchRejoins.Wakeup(slot, abi.RejoinValue(max(d.clock.mono-t.launched/1000, 0), (t.ended-t.began)/1000)))
	}
}

func (d *fileLayer) offloadSetting() abi.Offload {
	const abandoned = 200_000 // µs after which a checkpoint is taken to be waiting no longer
	ts := &d.compute
	if ts.heldAt != 0 && d.clock.mono-ts.heldAt > abandoned {
		ts.resume()
	}
	if ts.heldAt != 0 || operatorsMode() != abi.Automatic {
		return abi.NeverOffload
	}
	return abi.Offload(host().Offload)
}
