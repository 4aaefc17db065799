package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// Go code runs on one thread, even in a goroutine that has called LockOSThread. But only the kernel
// can tell threads apart. So when a locked goroutine first makes a call that changes or names its
// thread, such as setfsuid or setns, it gets a private thread, and the driver moves there for each of
// its system calls from then on. Go's memory sees only the answers, so the process stays exact.
type privateThreads struct {
	count int // those that have ever been used
	all   [maxPrivateThreads]privateThread

	lookedAt int64 // for the first thread's signals, by the monotonic clock

	// The latest calls that were made for all threads. One that was blocked makes them before its next call.
	broadcasts int
	broadcast  [16]port.Stage
}

const maxPrivateThreads = 10_000 // as many as Go allows itself

// These owners are no goroutines. A standby thread ends, which would send Pdeathsig to its children
// and cancel its own. So while one runs Go, those calls are made on a private thread that lasts.
const (
	forChildren        = 1 + iota
	forEarlierChildren // it has missed a change of identity
	forMain            // the process's first thread, once Go has left it. It never ends, since /proc/self goes by it.
)

type privateThread struct {
	seat   kernel.Seat
	owner  uintptr // a goroutine, or 0
	parent bool    // it has started a child, to which its end would send Pdeathsig
	spare  bool    // it has no owner, and has been kept for that reason
	used   bool    // it is forMain, and that goroutine has made a call there
	heard  int     // how many broadcasts it has made
}

func (p *privateThreads) of(owner uintptr) *privateThread {
	for i := range p.count {
		if p.all[i].owner == owner {
			return &p.all[i]
		}
	}
	return nil
}

// needsThread reports whether a call changes something that Linux keeps for each thread, or depends on which makes it.
func needsThread(x *exchange) bool {
	const setName = 15
	switch c := x.call; c.Op {
	case 105, 106, 113, 114, 116, 117, 119, 122, 123, 126, // setuid and its kin, capset
		141, 142, 144, 203, 238, 251, 314, // priority, scheduling, affinity, memory policy, I/O priority
		101, 135, 250, kernel.SysUnshare, kernel.SysSetns, kernel.SysSeccomp, 446, // ptrace, personality, keyctl, seccomp, Landlock
		kernel.SysClone, kernel.SysClone3:
		return true
	case sysGettid:
		return c.Lock != port.LockedToFirst
	case kernel.SysPrctl:
		// Keepcaps, seccomp, a bound, securebits, timer slack, no_new_privs, ambient capabilities.
		const setters = 1<<8 | 1<<22 | 1<<24 | 1<<28 | 1<<29 | 1<<38 | 1<<47
		return uint64(setters)>>c.Args[0]&1 != 0 || c.Args[0] == setName && c.Lock != port.LockedToFirst
	}
	return opens(x, "/proc/thread-self/attr/") // security labels
}

// opens reports whether x opens a path that has a prefix.
func opens(x *exchange, prefix string) bool {
	path := x.shape.Buffers()
	return x.call.Op == kernel.SysOpenat && len(path) > 0 && path[0].Size > uintptr(len(prefix)) &&
		string(path[0].Bytes()[:len(prefix)]) == prefix
}

// syscallOnItsThread answers a system call on the thread, or the threads, that it belongs on.
func (d *driver) syscallOnItsThread(x *exchange) {
	if port.LibraryOnly {
		d.libraryOnlySyscall(x)
		return
	}
	p, c := &d.threads, x.call
	switch c.Lock {
	case port.Unlocked:
		d.syscallOnAnyThread(x)
		return
	case port.AllThreads:
		d.syscall(x)
		if x.shape.Traits&port.Identity == 0 {
			d.changedIdentity(x) // whatever the call was, the driver's own threads have missed it
		}
		p.repeat(x)
		return
	}
	t := p.of(c.Thread)
	if t == nil && c.Lock == port.LockedToFirst {
		t = d.firstThreadFor(x)
	}
	if t == nil && needsThread(x) {
		t = p.assign(c.Thread)
	}
	if t == nil || c.Flags&abi.Collect != 0 {
		d.syscallOnAnyThread(x)
		return
	}
	t.parent = t.parent || clones(c)
	d.syscallOn(t, x)
}

// firstThreadFor returns the process's first thread, if a call of the locked main goroutine belongs there.
// Until one has depended on its thread, the others are made where Go runs, which is quicker.
func (d *driver) firstThreadFor(x *exchange) *privateThread {
	c := x.call
	if needsThread(x) && !clones(c) {
		d.leaveFirstThread()
	}
	t := d.threads.of(forMain)
	if t == nil {
		return nil
	}
	t.used = t.used || needsThread(x) || c.Op == kernel.SysPrctl || c.Op == kernel.SysExecve || c.Op == kernel.SysExecveat ||
		opens(x, "/proc/thread-self")
	if !t.used {
		return nil
	}
	return t
}

// leaveFirstThread returns on a new thread, which runs Go from then on, and keeps the first for the main
// goroutine. It does nothing if the first is in another goroutine's call, or if Go has many threads.
func (d *driver) leaveFirstThread() {
	p, s := &d.threads, &d.standby
	if s.home != 0 || s.away || d.outgrown || p.count == len(p.all) {
		return
	}
	t := &p.all[p.count]
	d.poller.collectSignals() // those that were sent to this thread
	mask, spent := kernel.SetSignalMask(^uint64(0)), cpuTime(kernel.ClockThread)
	if t.seat.Vacate() {
		useSignalStack()
		d.watchdog.postpone()
		s.home, s.spent = kernel.Call3(sysGettid, 0, 0, 0), s.spent+spent
		t.owner, t.heard, p.count = forMain, p.broadcasts, p.count+1
	}
	kernel.SetSignalMask(mask)
}

// firstThreadPeriod is the time between looks for signals that another process has sent to the first thread
// alone, in µs. Only that thread can read them, and nothing tells the others.
const firstThreadPeriod = 50_000

func (d *driver) untilFirstThread() int64 {
	if d.standby.home == 0 {
		return forever
	}
	return d.threads.lookedAt + firstThreadPeriod - d.clock.mono
}

func (d *driver) collectFirstThreadsSignals() {
	if d.untilFirstThread() > 0 {
		return
	}
	d.threads.lookedAt = d.clock.mono
	if t := d.threads.of(forMain); !t.seat.Busy() {
		d.threads.enter(t)
		d.poller.collectSignals()
		t.seat.Leave()
	}
}

func clones(c *port.Call) bool { return c.Op == kernel.SysClone || c.Op == kernel.SysClone3 }

// syscallOnAnyThread answers a call that needs no thread of its own. Go's threads end when the process
// gives back its cores, and their files in /proc then cannot be read, so a lasting thread opens those.
func (d *driver) syscallOnAnyThread(x *exchange) {
	const setPdeathsig = 1
	if c := x.call; d.standby.away && (clones(c) || c.Op == kernel.SysPrctl && c.Args[0] == setPdeathsig) {
		if t := d.threads.parentThread(); t != nil {
			d.syscallOn(t, x)
		} else {
			x.record.Result = -kernel.EAGAIN
		}
		return
	}
	if d.outgrown && x.call.Flags&abi.Collect == 0 && opens(x, "/proc/thread-self") {
		if t := d.threads.parentThread(); t != nil {
			x.sharesSeat = true
			d.syscallOn(t, x)
			return
		}
	}
	d.syscall(x)
}

// parentThread is the lasting thread for children, or nil if none can be had.
func (p *privateThreads) parentThread() *privateThread {
	if t := p.of(forChildren); t != nil {
		return t
	}
	return p.start(forChildren)
}

func (d *driver) syscallOn(t *privateThread, x *exchange) {
	d.threads.enter(t)
	x.seat = kernel.Addr(&t.seat)
	ownFilters().Seat = x.seat
	d.syscall(x)
	ownFilters().Seat = 0
	if !d.forked { // a child has no other thread
		t.seat.Leave()
	}
}

func (p *privateThreads) enter(t *privateThread) {
	t.seat.Enter()
	for t.heard = max(t.heard, p.broadcasts-len(p.broadcast)); t.heard < p.broadcasts; t.heard++ {
		p.broadcast[t.heard%len(p.broadcast)].Run()
	}
}

// assign gives a goroutine a thread. Making its call on a shared one would give others its rights, and
// some calls cannot report an error; so if there is none to be had, the process ends as stock Go would.
func (p *privateThreads) assign(owner uintptr) *privateThread {
	for i := range p.count {
		if t := &p.all[i]; t.spare {
			t.owner, t.spare = owner, false
			return t
		}
	}
	t := p.start(owner)
	if t == nil {
		var text kernel.Text
		text.Add("fatal error: no thread could be started for a goroutine that called LockOSThread\n")
		kernel.WriteAll(2, text.Bytes())
		die(2)
	}
	return t
}

// start returns a new thread, or nil.
func (p *privateThreads) start(owner uintptr) *privateThread {
	free := 0
	for free < p.count && (p.all[free].owner != 0 || p.all[free].seat.Running()) {
		free++
	}
	if free == len(p.all) || !p.all[free].seat.Start() {
		return nil
	}
	t := &p.all[free]
	t.owner, t.parent, t.heard, p.count = owner, false, p.broadcasts, max(p.count, free+1)
	return t
}

// release is told that a goroutine has unlocked its thread, or has ended while it was locked.
// Stock Go keeps the thread in the first case, which only a child could notice.
func (p *privateThreads) release(owner uintptr, ended bool) {
	t := p.of(owner)
	if t == nil {
		return
	}
	t.owner, t.spare = 0, t.parent && !ended
	if !t.spare {
		t.seat.End()
	}
}

// repeat makes a call on every private thread, after it has been made for all the others.
func (p *privateThreads) repeat(x *exchange) {
	if p.count == 0 || x.record.Result < 0 {
		return
	}
	p.broadcast[p.broadcasts%len(p.broadcast)].Load(x.call, &x.shape)
	p.broadcasts++
	for i := range p.count {
		if t := &p.all[i]; (t.owner != 0 || t.spare) && !t.seat.Busy() {
			p.enter(t)
			t.seat.Leave()
		}
	}
}

// redirectSignal makes a staged tkill or tgkill of a private thread a kill of the process. That thread
// blocks every signal, and os/signal cannot tell which thread had one.
func (p *privateThreads) redirectSignal(st *port.Stage) {
	self := uintptr(kernel.Call3(kernel.SysGetpid, 0, 0, 0))
	process, thread, signal := self, st.Args[0], st.Args[1]
	if st.Nr == kernel.SysTgkill {
		process, thread, signal = st.Args[0], st.Args[1], st.Args[2]
	}
	for i := range p.count {
		if process == self && p.all[i].seat.Is(int32(thread)) {
			st.Nr, st.Args = kernel.SysKill, [6]uintptr{self, signal}
		}
	}
}
