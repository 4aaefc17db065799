// Package live is the driver that asks the kernel, carries tags, and records every answer.
//
// It runs beneath the Go runtime, on the gate's stack, and keeps all that it knows at a fixed
// address outside Go's memory. So it may not allocate, write to a package variable, or store a
// pointer anywhere but in a local variable; a test holds the compiled code to that. It never
// waits for the agent, and when it cannot record it leaves a hole and lets the service go on.
package live

import (
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
	"reprise.dev/reprise/internal/shim/strain"
)

// The plan of the address space above the gate's. Only the driver's own state is passed on to
// a fork, which keeps the checkpoint's pause independent of these.
const (
	hostAt    = abi.DriverBase + 1<<30
	sharedAt  = hostAt + 1<<20
	holderAt  = hostAt + 2<<20
	ringAt    = abi.DriverBase + 1<<32
	copierAt  = abi.DriverBase + 1<<31
	workersAt = abi.DriverBase + 1<<40
	flowsAt   = abi.DriverBase + 2<<40
	socketsAt = flowsAt + 1<<32
	asideAt   = abi.DriverBase + 8<<40 // the real mappings of which the service has copies
)

type driver struct {
	begun    bool // until then the runtime is starting, and nothing needs recording
	forked   bool // this is a child on its way to exec
	outgrown bool // the process has been told to take all cores, and is not yet back on one
	setup    port.Setup
	folder   int64 // the host folder
	path     hostPath
	alive    claim
	unseen   unseen
	standing standingCalls
	ancestry bool        // it is stored in a limit, where every descendant finds it
	binary   kernel.Text // the name of the binary's copy
	born     int64       // when the log began, by the monotonic clock

	clock        clock
	log          log
	checkpoints  checkpoints
	budget       budget
	poller       poller
	workers      workers
	threads      privateThreads
	writers      writers
	longCalls    longCalls
	standby      standby
	watchdog     watchdog
	sockets      sockets
	resends      resends
	channel      channel
	faults       faults
	load         strain.Gauge
	files        [maxFiles]file
	descriptions [maxFiles]abi.Descriptor // of those that are not sockets; see sweep
	prints       slowPrints
	highestOwn   int32
	highest      int32 // no higher descriptor has been open

	stage  port.Stage
	pieces [abi.MaxData - port.MaxPayload - abi.PieceOverhead]byte
	data   [abi.MaxData]byte
	saved  [1 << 20]byte // what lendMemory puts back; the child may use the other buffers
}

// These fail to compile if the driver, the copier or a worker outgrows its memory, or a Host or a Ring its page.
const _ = abi.DriverBase + port.Size - port.State - unsafe.Sizeof(driver{})

const _ = netAt - copierAt - unsafe.Sizeof(copier{})

const _ = workerSize - unsafe.Sizeof(worker{})

const _ = abi.HostSize - unsafe.Sizeof(abi.Host{})

const _ = abi.RingHeader - unsafe.Sizeof(abi.Ring{})

func host() *abi.Host { return kernel.At[abi.Host](hostAt) }

// An exchange is a question on its way to being answered.
type exchange struct {
	call       *port.Call
	shape      port.Shape
	record     abi.Record
	payload    span // what the answer brings in
	pieces     span
	note       span // the Data of a Fault
	recorded   bool
	seat       uintptr // the kernel.Seat that the driver is running on, or 0
	sharesSeat bool    // other goroutines use that seat too, so it takes no job
	long       int     // 1 + its place among the longCalls, or 0
}

// A span is a slice that can be stored without a write barrier.
type span struct{ addr, size uintptr }

func spanOf(b []byte) span   { return span{kernel.Base(b), uintptr(len(b))} }
func (s span) bytes() []byte { return kernel.Bytes(s.addr, s.size) }

// Answer answers c, and records the answer.
func Answer(c *port.Call) {
	d := kernel.At[driver](port.State)
	switch {
	case c.Op == abi.OpBody, d.forked && c.Flags&abi.Collect != 0: // a child has none of its parent's jobs
		return
	case d.forked && c.Op == kernel.SysExecve:
		call := *c
		call.Args[2] = d.childEnvironment(c.Args[0], c.Args[2])
		c.Result = passOn(&call)
		return
	case d.forked:
		c.Result = passOn(c)
		return
	case c.Op == port.OpOpen:
		c.Result = d.open(kernel.At[port.Setup](c.Args[0]))
		return
	case c.Op == port.OpBegin:
		d.begin()
		return
	case c.Op == port.OpRelease:
		d.threads.release(c.Thread, c.Args[0] != 0)
		return
	case c.Op == port.OpLeaveFirst:
		d.handBack()
		d.leaveFirstThread()
		return
	case c.Op == port.OpFreeJob:
		d.workers.collect(int64(c.Args[0]))
		return
	case c.Op == port.OpGive:
		d.give(c.Args[0])
		return
	case c.Op == port.OpSuspend:
		d.suspend()
		return
	case c.Op == port.OpResume:
		d.resume()
		return
	case c.Op == port.OpMirror:
		c.Result = d.mirror(&c.Args)
		return
	case c.Op == port.OpDropMirror:
		d.dropMirror(c.Args[0], c.Args[1])
		return
	case c.Op == port.OpReplaceMirror:
		c.Result = d.replaceMirror(c.Args[0], c.Args[1])
		return
	case c.Op == port.OpLose:
		var cause kernel.Text
		cause.AddBytes(kernel.Bytes(c.Args[0], c.Args[1]))
		d.clock.read()
		d.lose(&cause)
		return
	}

	d.handBack()
	x := exchange{call: c}
	memory := port.Mapped(d.setup.Memory)
	x.shape.Describe(c, &memory)
	x.record = c.Question(&x.shape)
	d.clock.read()
	d.heedPlan()
	d.keepCheckpoints(c, 0)
	d.ask(&x)
	if d.faults.Counted {
		d.saveCounts()
	}
	if !x.recorded {
		d.record(&x)
	}
	if d.faults.crash {
		die(-kernel.SigKill)
	}
	d.clock.told = x.record.Mono
	c.Accept(&x.shape, &x.record, x.payload.bytes(), x.pieces.bytes())
	if x.long != 0 {
		d.longCalls.passed(&x)
	}
}

func (d *driver) ask(x *exchange) {
	c, r := x.call, &x.record
	r.Kind = abi.Syscall
	switch c.Op {
	case abi.OpClock:
		r.Kind = abi.Clock
	case abi.OpTimer:
		r.Kind = abi.Timer
	case abi.OpWait, abi.OpPreempt:
		d.overran(abi.BySlice, d.clock.mono-d.clock.ran())
		d.wait(x)
		d.weigh(x)
		d.watchdog.polled(d.clock.mono)
	case abi.OpCleared:
		r.Result = int64(d.faults.cleared)
	case abi.OpPings, abi.OpGuess: // the answer is 0
	case abi.OpWatch:
		r.Result = d.watch(r.FD)
	case abi.OpUnwatch:
		r.Result = d.unwatch(r.FD)
	case abi.OpInstruction:
		d.instruction(x)
	case abi.OpSend, abi.OpDeliver:
		d.message(x)
	case abi.OpExit:
		d.exit(x)
	default:
		began := d.clock.mono
		d.watchdog.beforeCall(c)
		d.standing.beforeCall(c)
		d.beforeChange(c)
		d.beforeOpen(c)
		d.syscallOnItsThread(x)
		d.afterChange(c, r.Kind == abi.Pending)
		d.afterOpen(x)
		d.afterInput(x)
		d.overran(abi.ByCall, began)
		if r.Kind == abi.Read {
			d.load.Read(r.Result)
			d.passJudged(x)
		}
	}
}

// recordFirst records a write before it is made, so that nothing which anyone saw is missing. Until
// made is called, the agent can see that the process may die without making it.
func (d *driver) recordFirst(x *exchange) {
	ring().Making = d.log.seq
	d.record(x)
}

func made() { ring().Making = 0 }

// record writes x to the log.
func (d *driver) record(x *exchange) {
	r, payload := &x.record, x.payload.bytes()
	x.recorded = true
	r.Digest = x.call.Digest(&x.shape, r)
	if r.Kind == abi.Output {
		r.Offset = uint64(d.files[r.FD].standard)
	}
	if r.Kind == abi.Read && r.Flags&abi.Tagged == 0 {
		d.noteUnseenPeer()
	}
	if r.Kind == abi.Read && r.Flags&abi.Kept == 0 {
		payload = nil
	}
	var data []byte
	switch {
	case r.Kind == abi.Fault:
		data = x.note.bytes()
	case r.Kind == abi.Poll:
		data = payload
	case r.Op == abi.OpSend || r.Op == abi.OpDeliver:
		data = x.call.Method()
	case x.shape.Traits&port.Takes == 0:
		data = x.pieces.bytes()
	case len(payload) > 0 || x.pieces.size > 0:
		n := abi.PutPiece(d.data[:], payload)
		data = d.data[:n+copy(d.data[n:], x.pieces.bytes())]
	}
	d.commit(r, data)
}

// commit stamps r with the clocks' last reading and its number, and appends it to the log.
func (d *driver) commit(r *abi.Record, data []byte) {
	r.Mono, r.Wall = d.clock.mono, d.clock.wall+d.clock.step
	if d.begun {
		d.log.commit(r, data, &d.clock)
	}
}

// lose makes a hole, beginning with the next event.
func (d *driver) lose(cause *kernel.Text) {
	if d.begun {
		d.log.lose(cause.Bytes(), d.clock.fleet())
	}
}

// loseForGood makes a hole that lasts as long as the process.
func (d *driver) loseForGood(cause *kernel.Text) {
	d.lose(cause)
	d.abandonCopier()
	d.checkpoints.never = true
}

// epoch is the epoch that the process is in, for the rule on keeping payloads, or 0 for none.
func (d *driver) epoch() int64 {
	if d.log.lost || !d.checkpoints.safe {
		return 0
	}
	return d.checkpoints.epoch
}

func (d *driver) message(x *exchange) {
	r := &x.record
	r.Kind = abi.Send
	if r.Opens() {
		r.Kind = abi.Syscall
	} else if r.Op == abi.OpDeliver {
		r.Kind = abi.Deliver
	}
	s := d.socketOf(r.FD)
	if s != nil {
		s.describe(r)
	} else {
		m := x.call.Message()
		r.Peer, r.Conn = m.Peer, m.Conn
		d.sockets.closed.describe(r)
	}
	if !d.faults.Idle() && r.Op == abi.OpDeliver && r.Flags&abi.Collect == 0 {
		d.faultDelivery(x, s)
	}
}

// instruction answers for the processor, showing only the features of the baseline.
func (d *driver) instruction(x *exchange) {
	var a, b, c, e uint32
	switch leaf, subleaf := uint32(x.call.Args[1]), uint32(x.call.Args[2]); x.call.Args[0] {
	case port.XGETBV:
		a = kernel.XGETBV() & 7 // x87, SSE and AVX
	case port.RDTSC:
		ticks := kernel.Ticks()
		a, e = uint32(ticks), uint32(ticks>>32)
	case port.CPUID:
		a, b, c, e = kernel.CPUID(leaf, subleaf)
		// ERMS and FSRM only say that an old instruction is fast, so they are safe anywhere.
		const hypervisor, erms, fsrm, lahf, lzcnt = 1 << 31, 1 << 9, 1 << 4, 1 << 0, 1 << 5
		switch {
		case leaf == 1:
			c &= uint32(abi.Baseline&(1<<32-1)) | hypervisor
		case leaf == 7 && subleaf == 0:
			a, b, c, e = 0, b&(uint32(abi.Baseline>>32)|erms), 0, e&fsrm
		case leaf == 7, leaf == 0xd && subleaf > 0:
			a, b, c, e = 0, 0, 0, 0
		case leaf == 0x80000001:
			c &= lahf | lzcnt
		}
	}
	registers := [4]uint32{a, b, c, e}
	x.pieces = spanOf(d.pieces[:abi.PutPiece(d.pieces[:], kernel.BytesOf(&registers))])
}
