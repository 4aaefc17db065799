package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// A write of output to a blocking pipe or socket may have to wait for its reader. If a worker made it, the
// reader would have the line before the log did. So the driver makes it without blocking, in as many tries as it takes,
// and a worker only polls between them. Each try that may complete the write is recorded first as the whole
// Output, and is amended to Pending if it falls short. From when some bytes may have left, it is an abi.SlowPrint.

// A pipePrint is the progress of such a write. Its bytes are on its job's stage.
type pipePrint struct {
	size, done uintptr // size is 0 for other jobs
	poll       struct {
		fd          int32
		events, got uint16
	}
	closed    bool // the descriptor has been closed or replaced meanwhile
	estimated bool // the kernel cannot make this write without blocking, so the driver estimates what fits
	byWorker  bool // the job is a blocking write, and not a poll
}

// pipeAtomic is what a pipe that is ready takes without waiting, in bytes.
const pipeAtomic = 4096

const sysPwritev2 = 328

// printToPipe answers the first asking of such a write. It reports false, and does nothing, if the asker cannot wait for a job.
func (d *fileLayer) printToPipe(x *exchange) bool {
	if !x.call.MayPark || x.sharesSeat {
		return false
	}
	x.shape.Direct = false // so the bytes begin the stage's Payload
	n, ok := d.workers.load(x, d.poller.bell)
	if !ok {
		return false
	}
	p := &d.workers.state[n].pipe
	p.size, p.poll.fd, p.poll.events = x.shape.Room, x.record.FD, kernel.PollOut
	d.prints.pipes++
	if isTerminal(p.poll.fd) {
		d.printToTerminal(x, n)
	} else {
		d.tryPipePrint(x, n)
	}
	return true
}

// collectPipePrint answers each later asking.
func (d *fileLayer) collectPipePrint(x *exchange, n int64) {
	p, job := &d.workers.state[n].pipe, &workerAt(n).job
	job.State = kernel.JobIdle
	switch timedOut := job.Result == 0; {
	case p.byWorker && p.estimated && !p.closed && job.Result > 0 && p.done+uintptr(job.Result) < p.size:
		p.byWorker, p.done = false, p.done+uintptr(job.Result)
		d.tryPipePrint(x, n)
	case p.byWorker:
		d.endPipePrint(x, n, job.Result)
	case p.closed:
		d.endPipePrint(x, n, -kernel.EINTR)
	case timedOut && (p.estimated || hasSendTimeout(p.poll.fd)): // a blocking write may end though no poll does
		p.byWorker = true
		d.announcePipePrint(x, n, d.log.head)
		d.awaitReader(x, n)
	default:
		d.tryPipePrint(x, n)
	}
	d.noteBrokenPipe(x, x.record.Result)
}

// tryPipePrint writes as much of the rest as fits.
func (d *fileLayer) tryPipePrint(x *exchange, n int64) {
	p := &d.workers.state[n].pipe
	end := min(p.size, p.done+capacity(p.poll.fd))
	if end < p.size {
		d.announcePipePrint(x, n, d.log.head)
	} else {
		x.record.Kind, x.record.Result = abi.Output, int64(p.size)
		d.notePrintRecorded(n)
		d.recordFirst(x)
	}
	result := p.writeAtOnce(workerAt(n).stage.Payload[p.done:end], d.prints.mayTry)
	if p.estimated {
		var waits bool
		result, waits = d.writeEstimate(x, n, end)
		if waits {
			return
		}
	}
	if result == -kernel.EAGAIN || result > 0 && p.done+uintptr(result) < p.size {
		p.done += uintptr(max(result, 0))
		d.awaitReader(x, n)
		return
	}
	d.endPipePrint(x, n, result)
}

// awaitReader answers that the write is Pending. If it cannot, every goroutine waits for the rest to be written.
func (d *fileLayer) awaitReader(x *exchange, n int64) {
	const patience = 1000 // ms
	p, wk := &d.workers.state[n].pipe, workerAt(n)
	fd, rest := uintptr(p.poll.fd), wk.stage.Payload[p.done:p.size]
	wk.job.Nr, wk.job.Args = kernel.SysPoll, [6]uintptr{kernel.Addr(&p.poll), 1, patience}
	if kernel.OwnFilters != 0 && ownFilters().KillForAny(kernel.SysPoll) { // a worker does not judge its call
		p.byWorker = true
	}
	if p.byWorker {
		wk.job.Nr, wk.job.Args = kernel.SysWrite, [6]uintptr{fd, kernel.Base(rest), uintptr(len(rest))}
	}
	if x.recorded && (p.done > 0 || p.byWorker) {
		d.announcePipePrint(x, n, d.log.head+1) // until it is amended, the last record is this write's
	}
	if !d.startJob(x, n) {
		d.endPipePrint(x, n, kernel.Call3(kernel.SysWrite, fd, kernel.Base(rest), uintptr(len(rest))))
	}
}

// awaitPipePolls returns once no worker is polling, or about to. In a library-only build see PollAsJob.
func (d *fileLayer) awaitPipePolls() {
	for n := range int64(d.workers.count) {
		if state := &d.workers.state[n]; !port.LibraryOnly && state.busy && state.pipe.size != 0 && !state.pipe.byWorker {
			d.awaitJob(n)
		}
	}
}

// endPipePrint answers with the outcome of the whole write, given the result of its last system call.
func (d *fileLayer) endPipePrint(x *exchange, n int64, result int64) {
	state := &d.workers.state[n]
	if x.recorded && d.isTaken(x) && readerIsGone(result) {
		result = x.record.Result
	} else if done := int64(state.pipe.done); done > 0 {
		result = done + max(result, 0)
	}
	if x.recorded {
		d.amendResult(x, result)
	} else {
		x.record.Kind, x.record.Result = abi.Syscall, result
		if result > 0 {
			x.record.Kind = abi.Output
		}
		d.notePrintRecorded(n)
		d.record(x)
	}
	if state.print.turn != 0 {
		d.endPrint(n)
	}
	state.pipe = pipePrint{}
	d.prints.pipes--
	d.workers.collect(n)
}

// announcePipePrint tells the agent that the log lacks some printed bytes once the ring's head has reached a position.
func (d *fileLayer) announcePipePrint(x *exchange, n int64, from uint64) {
	if d.workers.state[n].print.turn == 0 {
		if ring().Slow[d.streamOf(x.record.FD)].Started != 0 {
			return // the stream's end is in doubt already
		}
		d.addPrint(x, n)
	}
	workerAt(n).write.From = from
	d.announcePrint(n)
}

// abandonPipePrints comes before an exit, which does not wait for readers. It records the part of each write that has left.
func (d *fileLayer) abandonPipePrints() {
	for n := range int64(d.workers.count) {
		state := &d.workers.state[n]
		if state.pipe.done > 0 || state.pipe.byWorker {
			d.recordAbandonedPrint(n)
		}
		if state.pipe.size > 0 && state.print.turn != 0 {
			d.endPrint(n)
		}
	}
}

// recordAbandonedPrint records what job n may have written. The record's Op tells a replay that the process went on to ask for its exit.
func (d *fileLayer) recordAbandonedPrint(n int64) {
	p := &d.workers.state[n].pipe
	r := abi.Record{Kind: abi.Output, Op: abi.OpExit, Flags: abi.Kept, FD: p.poll.fd}
	printed := workerAt(n).stage.Payload[:p.done]
	if p.byWorker {
		r.Flags, printed = r.Flags|abi.Unmade|abi.Concurrent, printed[:p.size]
	}
	r.Result, r.Digest, r.Offset = int64(len(printed)), abi.Checksum(printed), uint64(d.files[r.FD].standard)
	d.notePrintRecorded(n)
	d.commit(&r, printed)
}

// notePipeClosed keeps the rest of a write from going to whatever next has its descriptor's number.
func (d *fileLayer) notePipeClosed(fd int32) {
	for n := 0; d.prints.pipes > 0 && n < d.workers.count; n++ {
		if p := &d.workers.state[n].pipe; p.size != 0 && p.poll.fd == fd {
			p.closed = true
		}
	}
}

// writeAtOnce writes as it would if the descriptor did not block. That mode is shared with other processes, and must stay.
func (p *pipePrint) writeAtOnce(b []byte, mayTry bool) int64 {
	const noWait = 8 // RWF_NOWAIT
	fd := uintptr(p.poll.fd)
	if kernel.Option(int64(fd), kernel.SolSocket, kernel.SoType) >= 0 {
		return kernel.Call(kernel.SysSendto, fd, kernel.Base(b), uintptr(len(b)), kernel.MsgDontWait, 0, 0)
	}
	v, result := kernel.Iovec{Base: kernel.Base(b), Len: uintptr(len(b))}, int64(-kernel.ENOSYS)
	if mayTry {
		result = kernel.Call(sysPwritev2, fd, kernel.Addr(&v), 1, ^uintptr(0), 0, noWait)
	}
	p.estimated = result == -kernel.EOPNOTSUPP || result == -kernel.ENOSYS || result == -kernel.EPERM
	return result
}

// writeEstimate stands in for writeAtOnce, up to an end, where the kernel has no such write. It writes what seems to fit. Another
// writer may take that room first, so the standby watches. If a write blocks, it answers that x is Pending, and reports that.
func (d *fileLayer) writeEstimate(x *exchange, n int64, end uintptr) (result int64, waits bool) {
	p, wk := &d.workers.state[n].pipe, workerAt(n)
	if !d.mayGuard(x) || !d.standby.start() {
		p.byWorker = true
		d.awaitReader(x, n)
		return 0, true
	}
	fd, done := uintptr(p.poll.fd), uintptr(0)
	for result = -kernel.EAGAIN; p.done+done < end && kernel.Poll(int64(fd), kernel.PollOut, 0) != 0; done += uintptr(result) {
		rest, writer := wk.stage.Payload[p.done+done:end], kernel.Call3(sysGettid, 0, 0, 0)
		wk.job.Nr, wk.job.Args = kernel.SysWrite, [6]uintptr{fd, kernel.Base(rest), uintptr(min(int64(len(rest)), sureRoom(fd)))}
		if !d.standby.run(n) {
			if blocks(writer, &wk.job) {
				p.done, p.byWorker = p.done+done, true
				if x.recorded {
					d.announcePipePrint(x, n, d.log.head+1) // until it is amended, the last record is this write's
				}
				d.recordAsJob(x, n, abi.Late)
				return 0, true
			}
			d.awaitJob(n)
			wk.job.State = kernel.JobIdle
		}
		if result = wk.job.Result; result <= 0 {
			break
		}
	}
	if done > 0 {
		return int64(done), false
	}
	return result, false
}

// sureRoom is how many bytes a pipe that is ready takes without waiting, if it has no other writer. A pipe's pages are half full
// on average, apart from the first and the last.
func sureRoom(fd uintptr) int64 {
	var queued int32
	kernel.Call3(kernel.SysIoctl, fd, kernel.BytesQueued, kernel.Addr(&queued))
	return max(pipeAtomic, pipeSize(fd)-2*int64(queued)-3*abi.PageSize)
}

// pipeSize is negative for what is not a pipe.
func pipeSize(fd uintptr) int64 {
	const getPipeSize = 1032
	return kernel.Call3(kernel.SysFcntl, fd, getPipeSize, 0)
}

// capacity bounds what a descriptor takes in one write that does not wait.
func capacity(fd int32) uintptr {
	const sendBuffer = 7 // SO_SNDBUF
	if size := pipeSize(uintptr(fd)); size > 0 {
		return uintptr(size)
	}
	if kernel.Option(int64(fd), kernel.SolSocket, kernel.SoType) == kernel.SockStream {
		return uintptr(kernel.Option(int64(fd), kernel.SolSocket, sendBuffer)) + bufferOvershoot
	}
	return port.MaxPayload
}

func hasSendTimeout(fd int32) bool {
	const sendTimeout = 21 // SO_SNDTIMEO
	var timeout [2]int64
	size := uint32(len(kernel.BytesOf(&timeout)))
	kernel.Call(kernel.SysGetsockopt, uintptr(fd), kernel.SolSocket, sendTimeout, kernel.Addr(&timeout), kernel.Addr(&size), 0)
	return timeout[0]|timeout[1] != 0
}
