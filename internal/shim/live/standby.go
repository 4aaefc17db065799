package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// Most calls on files are quick, and a trip to a worker would cost many times the call. So the thread
// that runs Go makes them itself, while a standby thread watches. If one blocks, the standby takes over
// the driver's stack and runs Go from there on, and the call becomes a job like any other. Go's memory
// sees only a Pending answer, so a false alarm on a busy machine costs two events and no hole.
//
// The process's first thread takes its place back when its call returns, since /proc/self and signals
// go by that thread. If the main goroutine has that thread, "first" here means the one that replaced it.
type standby struct {
	relay   kernel.Relay
	asleep  uint64 // 1 while the standby must be woken for the next call
	retired uint64 // 1 once it must end
	ready   bool   // it has been started, and has neither taken over nor been retired

	home    int64 // the thread that has replaced the first, or 0
	away    bool  // the first thread is blocked, or waits to have its place back
	awayJob int64 // its call, or -1 once that is collected
	forGood bool  // it has missed too many changes of identity to return
	missed  int
	changes [16]int64 // jobs whose stages hold the changes of identity that it has missed

	// The CPU time that standbys have spent running Go, in µs, and the present one's clock when that was counted.
	spent, counted int64

	thread kernel.Thread
}

const (
	// standbyPeriod is the time between looks, in µs. A call that is seen twice is taken to be blocked.
	standbyPeriod = 600
	// standbyLooks is how many looks in a row find no call before the standby sleeps.
	standbyLooks = 2
)

// runGuarded answers a call that is usually quick, and lets other goroutines run if it is not.
func (d *fileLayer) runGuarded(x *exchange) {
	if !d.guardEffect(x) && !d.guard(x) {
		d.runEffect(x)
	}
}

// guard is runGuarded, but reports false and does nothing if the asker cannot wait for a job.
func (d *fileLayer) guard(x *exchange) bool {
	s, w := &d.standby, &d.workers
	switch {
	case !d.begun:
		return false
	case !x.call.MayPark:
		return x.leaveRawWait()
	case x.seat != 0, x.call.Aside:
		return d.offload(x)
	case x.call.Spread: // the asker may be any of Go's threads, and no other can stand in for that
		d.runUnlocked(x)
		return true
	}
	n, ok := w.load(x, d.poller.bell)
	if !ok || !s.start() {
		return false
	}
	if wk := workerAt(n); s.run(n) {
		if x.record.Result = wk.job.Result; !w.state[n].unmodelled {
			d.took(x, &wk.stage, wk.job.Result)
		}
		return true
	}
	d.clock.read()
	w.pend(x, n)
	x.record.Flags |= abi.Late
	return true
}

// run makes the call of job n, and reports true if it has ended. Otherwise it returns on the standby's thread.
func (s *standby) run(n int64) bool {
	kernel.Swap(&s.relay.Phase, s.relay.Phase, s.relay.Phase+1)
	if kernel.Swap(&s.asleep, 1, 0) {
		kernel.Wake(&s.asleep)
	}
	if s.relay.Run(&workerAt(n).job, s.afterwards()) {
		return true
	}
	if !s.away {
		s.away, s.awayJob = true, n
	}
	s.ready, s.counted = false, cpuTime(kernel.ClockThread)
	kernel.At[driver](port.State).watchdog.postpone()
	return false
}

// afterwards is what the thread that runs Go does once another has its place.
func (s *standby) afterwards() kernel.Afterwards {
	if !s.away {
		return kernel.AwaitReturn
	}
	return kernel.EndThread
}

// start reports whether there is a standby.
func (s *standby) start() bool {
	if kernel.OwnFilters != 0 && ownFilters().KillForAny(kernel.SysArchPrctl) { // a takeover makes this call in assembly
		return false
	}
	if s.ready {
		return true
	}
	for s.thread.Running() {
		kernel.Sleep(20) // the last one is ending
	}
	s.asleep, s.retired = 0, 0
	s.ready = s.thread.StartSharingFiles(standBy)
	return s.ready
}

// retire ends the standby, whose identity is out of date.
func (s *standby) retire() {
	if s.ready {
		s.ready = false
		kernel.Swap(&s.retired, 0, 1)
		kernel.Swap(&s.asleep, 1, 0)
		kernel.Wake(&s.asleep)
	}
}

// standBy is the life of a standby, until it takes over.
func standBy() {
	d := kernel.At[driver](port.State)
	s := &d.standby
	mask := kernel.SetSignalMask(^uint64(0))
	for last, quiet := uint64(1), 0; kernel.Load(&s.retired) == 0; {
		phase := kernel.Load(&s.relay.Phase)
		if phase == last && phase%4 == 2 && kernel.Swap(&s.relay.Phase, phase, phase+2) {
			s.thread.Release()
			useSignalStack()
			kernel.SetSignalMask(mask)
			s.relay.TakeOver(d.setup.TLS)
		}
		if quiet++; phase != last || phase%4 != 0 {
			quiet = 0
		}
		last = phase
		if quiet < standbyLooks {
			kernel.Sleep(standbyPeriod)
			continue
		}
		kernel.Swap(&s.asleep, 0, 1)
		if kernel.Load(&s.relay.Phase) == phase && kernel.Load(&s.retired) == 0 {
			kernel.Await(&s.asleep, 1)
		}
	}
}

// handBack acts once the process's first thread is back from its call. That thread repeats the changes
// of identity that it has missed, and takes its place again unless Go is running on other threads too.
func (d *fileLayer) handBack() {
	s := &d.standby
	if !s.away || s.forGood || s.awayJob >= 0 && kernel.Load(&workerAt(s.awayJob).job.State) != kernel.JobDone {
		return
	}
	for _, n := range s.changes[:s.missed] {
		s.relay.CallOnFirst(&workerAt(n).job)
		d.workers.state[n].busy = false
	}
	s.missed = 0
	if !d.outgrown {
		s.countCPU()
		d.poller.collectSignals() // each thread sees only those that were sent to it, or to the process
		s.relay.HandBack(s.afterwards())
		d.poller.collectSignals()
		d.watchdog.postpone()
		s.away = false
	}
}

// threadCall answers gettid or tgkill, in which a standby stands for the first thread.
func (d *fileLayer) threadCall(x *exchange) {
	if st := &d.stage; (d.standby.away || d.standby.home != 0) && x.seat == 0 {
		switch {
		case x.call.Op == sysGettid && x.call.Lock == port.LockedToFirst:
			st.Nr = kernel.SysGetpid
		case st.Nr == kernel.SysTgkill && st.Args[1] == uintptr(d.standby.first()) && !d.outgrown:
			st.Args[1] = uintptr(kernel.Call3(sysGettid, 0, 0, 0))
		}
	}
	d.run(x)
}

const sysGettid = 186

// first is the id of the thread that runs Go when no standby does.
func (s *standby) first() int64 {
	if s.home != 0 {
		return s.home
	}
	return kernel.Call3(kernel.SysGetpid, 0, 0, 0)
}

// useSignalStack is for a thread that takes over running Go.
func useSignalStack() {
	stack := [3]uintptr{port.SignalStack, 0, port.SignalStackSize}
	kernel.Call3(kernel.SysSigaltstack, kernel.Addr(&stack), 0, 0)
}

// goCPU is the CPU time of the threads that have run Go in turn, in µs. Each has its own clock.
func (s *standby) goCPU() int64 {
	if !s.away {
		return s.spent + cpuTime(kernel.ClockThread)
	}
	const ofThread = 6 // the low bits of the clock that measures another thread
	s.countCPU()
	return s.spent + cpuTime(uintptr(^s.first()<<3|ofThread))
}

func (s *standby) countCPU() {
	now := cpuTime(kernel.ClockThread)
	s.spent, s.counted = s.spent+now-s.counted, now
}

// changedIdentity follows a call that has changed the rights of the thread that runs Go. Linux keeps
// them for each thread, and no other may go on with rights that the service has given up.
func (d *fileLayer) changedIdentity(x *exchange) {
	s, w := &d.standby, &d.workers
	w.retire()
	s.retire()
	d.compute.retire()
	d.abandonCopier()
	if t := d.threads.of(forChildren); t != nil && x.call.Lock != port.AllThreads {
		t.owner = forEarlierChildren
	}
	if !s.away || s.forGood || x.record.Result < 0 {
		return
	}
	n, ok := w.load(x, d.poller.bell)
	if s.forGood = !ok || s.missed == len(s.changes); !s.forGood {
		w.state[n].busy, w.state[n].announced = true, true
		s.changes[s.missed] = n
		s.missed++
	}
}

// lingers reports whether closing a socket waits for its bytes to leave.
func lingers(fd int32) bool {
	const soLinger = 13
	return kernel.Option(int64(fd), kernel.SolSocket, soLinger) > 0
}
