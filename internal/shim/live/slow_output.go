package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A write of output that blocks on its file becomes a job, which is recorded as Output when it is collected.
// Later writes to that file wait for their turns, so that the records have the file's order.
type slowPrints struct {
	count  uint64
	pipes  int                               // how many jobs have a pipePrint
	mayTry bool                              // no seccomp filter forbids pwritev2
	turns  uint64                            // how many have been given out
	files  [2]struct{ device, inode uint64 } // of those in the ring's Slow
}

// A printJob is what a job that prints has beyond other jobs.
type printJob struct {
	turn   uint64 // 0 for other jobs
	fd     int32
	stream uint8 // 0 for stdout and 1 for stderr
	queued bool  // it has yet to be started
}

// streamOf is 0 for a descriptor of stdout, and 1 for one of stderr.
func (d *fileLayer) streamOf(fd int32) uint8 {
	if fd == 1 || fd == 2 {
		return uint8(fd - 1)
	}
	return d.files[fd].standard - 1
}

// hasSlowPrint reports whether a slow print has been started on fd's stream, or on its file.
func (d *fileLayer) hasSlowPrint(fd int32, stream uint8) bool {
	if d.prints.count == 0 || ring().Slow[stream].Started != 0 {
		return d.prints.count != 0
	}
	var stat kernel.Stat
	kernel.Call3(kernel.SysFstat, uintptr(fd), kernel.Addr(&stat), 0)
	other := &d.prints.files[1-stream]
	return ring().Slow[1-stream].Started != 0 && other.device == stat.Dev && other.inode == stat.Inode
}

// queuePrint makes x a job if its file has a slow print, and reports whether it did.
func (d *fileLayer) queuePrint(x *exchange) bool {
	if !d.hasSlowPrint(x.record.FD, d.streamOf(x.record.FD)) {
		return false
	}
	if x.call.MayPark {
		if n, ok := d.workers.load(x, d.poller.bell); ok {
			d.addPrint(x, n)
			d.workers.state[n].print.queued = true
			d.workers.pend(x, n)
			x.record.Flags |= abi.Dry
			return true
		}
	}
	d.printOutOfTurn()
	return false
}

func (d *fileLayer) printOutOfTurn() {
	var cause kernel.Text
	cause.Add("the process printed during a slow write to the same file, and could not wait for its turn")
	d.lose(&cause)
	d.abandonCopier()
}

// collectPrintEarly waits for job n, and records it. The job keeps its number, and has its Wakeup as usual.
func (d *netLayer) collectPrintEarly(x *exchange, n int64) {
	w, wk := &d.workers, workerAt(n)
	if w.state[n].print.queued { // behind a later print, since dup2 has given its descriptor another file
		d.printOutOfTurn()
		wk.job.Result = wk.stage.Run()
		wk.job.State, w.rung = kernel.JobDone, true
	}
	d.awaitJob(n)
	if x.shape.Wild {
		d.unmodelled(x)
	} else {
		d.took(x, &wk.stage, wk.job.Result)
	}
	d.recordPrint(x, n)
}

// recordPrint records the end of job n.
func (d *fileLayer) recordPrint(x *exchange, n int64) {
	d.notePrintRecorded(n)
	d.record(x)
	d.endPrint(n)
}

// notePrintRecorded tells the agent that the next record is that of job n, if that has been announced.
func (d *fileLayer) notePrintRecorded(n int64) {
	if job := &d.workers.state[n].print; job.turn != 0 && !job.queued {
		ring().SlowWrites[job.stream].To = d.log.head
	}
}

// awaitJob keeps every goroutine waiting until job n is done.
func (d *fileLayer) awaitJob(n int64) {
	for kernel.Load(&workerAt(n).job.State) != kernel.JobDone {
		kernel.Sleep(standbyPeriod)
	}
	if d.standby.awayJob == n {
		d.standby.awayJob = -1
	}
}

// printGuarded records a write to a file and makes it, while the standby watches. If the write blocks, its
// record is amended to Pending. It reports false, and does nothing, if the asker cannot wait for a job.
func (d *fileLayer) printGuarded(x *exchange) bool {
	if ring().Slow[d.streamOf(x.record.FD)].Started != 0 {
		return false
	}
	n, ok := d.loadGuarded(x)
	if !ok {
		return false
	}
	job, writer := &workerAt(n).job, kernel.Call3(sysGettid, 0, 0, 0)
	d.recordFirst(x)
	if d.standby.run(n) {
		d.settle(x, job.Result)
	} else if !blocks(writer, job) || !d.amendPrint(x, n) {
		d.settleJob(x, n)
	}
	return true
}

// amendPrint is amendToJob for a write of output to a file.
func (d *fileLayer) amendPrint(x *exchange, n int64) bool {
	d.addPrint(x, n)
	workerAt(n).write.From = d.log.head + 1 // until it is amended, the last record is this write's
	d.announcePrint(n)
	if !d.amendToJob(x, n, abi.Late|abi.Dry) {
		d.endPrint(n)
		return false
	}
	return true
}

// blocks waits for a thread to end its job, and reports true if it is found asleep in it first. A thread that only lacks
// a core is awaited, since a death during a slow print can leave its line in doubt, and a busy machine must not cause that.
func blocks(thread int64, job *kernel.Job) bool {
	const between, enough = 200, 2 // µs from one look to the next, and looks in a row
	for asleep := 0; ; kernel.Sleep(between) {
		if asleep++; !sleeps(thread) {
			asleep = 0
		}
		if kernel.Load(&job.State) == kernel.JobDone {
			return false
		}
		if asleep == enough {
			return true
		}
	}
}

// sleeps reports whether one of the process's threads is known to be waiting in the kernel.
func sleeps(thread int64) bool {
	var path kernel.Text
	var stat [64]byte // its id, its name in brackets, its state, and then numbers
	path.Add("/proc/self/task/")
	path.AddDecimal(uint64(thread))
	path.Add("/stat")
	fd := path.Open(0, 0)
	n := kernel.Read(fd, stat[:])
	kernel.Close(fd)
	for i := n - 3; i >= 0; i-- {
		if stat[i] == ')' {
			return stat[i+2] == 'D' || stat[i+2] == 'S'
		}
	}
	return false
}

// addPrint notes that job n prints what x does.
func (d *fileLayer) addPrint(x *exchange, n int64) {
	p, fd, slow := &d.prints, x.record.FD, &workerAt(n).print
	p.count, p.turns = p.count+1, p.turns+1
	d.workers.state[n].print = printJob{turn: p.turns, fd: fd, stream: d.streamOf(fd)}
	slow.Known = uint64(len(x.shape.Gather(slow.Head[:])))
	if fd != 1 && fd != 2 {
		slow.Known = 0
	}
	whole := abi.Record{Kind: abi.Output, Result: int64(x.shape.Room)}
	workerAt(n).write = abi.SlowWrite{Size: uint64(x.shape.Room), Digest: x.call.Digest(&x.shape, &whole), To: 1<<64 - 1}
	ring().Printing = p.count
}

// announcePrint tells the agent that job n may reach its file from now on. See abi.Ring.Slow.
func (d *fileLayer) announcePrint(n int64) {
	job := &d.workers.state[n].print
	var stat kernel.Stat
	kernel.Call3(kernel.SysFstat, uintptr(job.fd), kernel.Addr(&stat), 0)
	file, slow := &d.prints.files[job.stream], &ring().Slow[job.stream]
	file.device, file.inode = stat.Dev, stat.Inode
	slow.Known, slow.Head = workerAt(n).print.Known, workerAt(n).print.Head
	ring().SlowWrites[job.stream] = workerAt(n).write
	kernel.Swap(&slow.Started, 0, 1)
}

// endPrint is called once job n has its last record. It starts the writes whose turn has come.
func (d *fileLayer) endPrint(n int64) {
	p, w := &d.prints, &d.workers
	if job := &w.state[n].print; !job.queued {
		ring().Slow[job.stream].Started = 0
	}
	w.state[n].print = printJob{}
	p.count--
	ring().Printing = p.count
	for next := w.queuedAfter(0); next >= 0; next = w.queuedAfter(w.state[next].print.turn) {
		job := &w.state[next].print
		if d.hasSlowPrint(job.fd, job.stream) {
			continue
		}
		if d.mannerOf(job.fd); job.fd == 1 || job.fd == 2 {
			d.files[job.fd].locate(uintptr(job.fd), &ring().Files[job.stream])
		}
		job.queued = false
		d.announcePrint(next)
		if wk := workerAt(next); !w.launch(next) {
			wk.job.Result = wk.stage.Run()
			wk.job.State, w.rung = kernel.JobDone, true
		}
	}
}

// queuedAfter returns the first print after a turn that has yet to be started, or -1.
func (w *workers) queuedAfter(turn uint64) (first int64) {
	first = -1
	for n := range int64(w.count) {
		if job := &w.state[n].print; job.queued && job.turn > turn && (first < 0 || job.turn < w.state[first].print.turn) {
			first = n
		}
	}
	return first
}
