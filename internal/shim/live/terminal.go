package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A terminal keeps other writers out for the whole of one blocking write, and it polls as ready if it has room for
// one byte. So a line must be one blocking write, which may wait however short it is.

func isTerminal(fd int32) bool {
	const getAttributes = 0x5401 // TCGETS
	var attributes [64]byte
	return kernel.Call3(kernel.SysIoctl, uintptr(fd), getAttributes, kernel.Addr(&attributes)) == 0
}

// printToTerminal makes the pipePrint of job n. If the terminal is ready, the line is recorded, and written while
// the standby watches. Otherwise, or if that write blocks, it is Pending until it ends.
func (d *fileLayer) printToTerminal(x *exchange, n int64) {
	p, job := &d.workers.state[n].pipe, &workerAt(n).job
	p.byWorker = true
	if !isWritable(p.poll.fd) || !d.mayGuard(x) || !d.standby.start() {
		d.announcePipePrint(x, n, d.log.head)
		d.awaitReader(x, n)
		return
	}
	writer := kernel.Call3(sysGettid, 0, 0, 0)
	d.recordFirst(x)
	if d.standby.run(n) {
		d.endPipePrint(x, n, job.Result)
		return
	}
	if d.isTaken(x) && !blocks(writer, job) { // the whole process was paused
		d.awaitJob(n)
		d.endPipePrint(x, n, job.Result)
		return
	}
	d.announcePipePrint(x, n, d.log.head+1) // until it is amended, the last record is this write's
	d.recordAsJob(x, n, abi.Late)
}
