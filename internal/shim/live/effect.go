package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// A call whose effect another process can see is recorded before it is made. Otherwise a kill could leave it out of
// the log, and what it caused could be stamped before it. The record has the expected result, and settle amends
// it if the kernel gives another. A call that becomes a job has its Pending record first; see driver.offload.

// recordFirst records a call before it is made. Until made is called, the agent can see that the process may die without making it.
func (d *fileLayer) recordFirst(x *exchange) {
	ring().Making = d.log.seq
	d.record(x)
}

func made() { ring().Making = 0 }

// recordAndRun records x with the Kind and Result that it has, and then makes the staged call. A write is of Result bytes.
func (d *fileLayer) recordAndRun(x *exchange) {
	st, size := &d.stage, uintptr(x.record.Result)
	d.recordFirst(x)
	if size < x.shape.Room {
		st.SetPayload(&x.shape, x.shape.Gather(st.Payload[:size]))
	} else {
		st.LoadPayload(&x.shape)
	}
	d.settle(x, st.Run())
}

// expectedResult returns the usual result of a call that has an effect outside the process and brings nothing in.
// It reports false for any other call.
func expectedResult(x *exchange) (int64, bool) {
	const setLock, setFileLock, unlock = 6, 37, 2 // F_SETLK, F_OFD_SETLK, F_UNLCK
	args := &x.call.Args
	if x.shape.Traits&port.Gives != 0 {
		return int64(x.shape.Room), x.long == 0
	}
	switch x.call.Op {
	case kernel.SysClose, kernel.SysShutdown, kernel.SysBind, kernel.SysListen,
		90, 91, 268, 452, // chmod, in four forms
		92, 93, 94, 260, // chown
		132, 235, 261, 280, // utime
		188, 189, 190, 197, 198, 199: // setxattr and removexattr
		return 0, true
	case kernel.SysDup2, kernel.SysDup3: // these close a descriptor
		return int64(args[1]), true
	case kernel.SysFcntl:
		return 0, (args[1] == setLock || args[1] == setFileLock) && args[2] != 0 && *kernel.At[int16](args[2]) == unlock
	case kernel.SysKill:
		return 0, args[1] != 0 && int64(args[0]) != kernel.Call3(kernel.SysGetpid, 0, 0, 0)
	case 424: // pidfd_send_signal
		return 0, args[1] != 0
	}
	return 0, false
}

// runEffect is run for a call that may have an expectedResult.
func (d *fileLayer) runEffect(x *exchange) {
	result, ok := expectedResult(x)
	if !ok {
		d.run(x)
		return
	}
	x.record.Result = result
	d.recordAndRun(x)
	d.noteDescriptor(x)
	d.clock.read()
}

// guardEffect is runEffect while the standby watches. If the call blocks, its record is amended to Pending.
// It reports false, and does nothing, if x has no expectedResult or no standby can watch it.
func (d *fileLayer) guardEffect(x *exchange) bool {
	result, ok := expectedResult(x)
	if !ok {
		return false
	}
	n, ok := d.loadGuarded(x)
	if !ok {
		return false
	}
	x.record.Result = result
	d.recordFirst(x)
	if d.standby.run(n) {
		d.settle(x, workerAt(n).job.Result)
	} else if !d.amendToJob(x, n, abi.Late) {
		d.settleJob(x, n)
	}
	d.noteDescriptor(x)
	d.clock.read()
	return true
}

// loadGuarded loads x as a job that this thread will run while the standby watches, and reports whether it could.
func (d *fileLayer) loadGuarded(x *exchange) (n int64, ok bool) {
	if !d.mayGuard(x) {
		return 0, false
	}
	n, ok = d.workers.load(x, d.poller.bell)
	return n, ok && d.standby.start()
}

// mayGuard reports whether a standby could take this thread's place, and the asker of x could wait for a job.
func (d *logLayer) mayGuard(x *exchange) bool {
	c := x.call
	return c.MayPark && d.begun && x.seat == 0 && !c.Aside && !c.Direct && !d.outgrown
}

// settleJob keeps every goroutine waiting until job n is done, and settles x with its result.
func (d *fileLayer) settleJob(x *exchange, n int64) {
	d.awaitJob(n)
	_, result := d.workers.collect(n)
	d.settle(x, result)
}
