package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// workers are bare threads that make the system calls which may block, such as fsync, so that
// the one thread that runs Go never waits on them. A worker sees only its own stage.
type workers struct {
	count int // those that have ever been used; low numbers are used first
	rung  bool
	later int64 // if not 0, when the first job that a fault is slowing may end
	state [maxWorkers]workerState
}

type workerState struct {
	started, busy, announced bool
	stale                    bool  // the process has changed identity since this thread began
	unmodelled               bool  // the job's arguments point into Go's memory
	large                    bool  // a job has touched much of its stage
	notBefore                int64 // if not 0, a fault keeps the job from ending until this monotonic time
	print                    printJob
	pipe                     pipePrint
}

type worker struct {
	job    kernel.Job
	stage  port.Stage
	slowed abi.Rule      // by this
	print  abi.SlowPrint // these are for the ring, if it prints
	write  abi.SlowWrite
}

const (
	maxWorkers = abi.MaxJobs
	workerSize = port.MaxPayload + 1<<17
)

func workerAt(n int64) *worker { return kernel.At[worker](workersAt + uintptr(n)*workerSize) }

// load puts x in the place of a job that is free, and reports whether there was one.
func (w *workers) load(x *exchange, bell int64) (n int64, ok bool) {
	for n < int64(w.count) && !w.free(n) {
		n++
	}
	wk := workerAt(n)
	if n == int64(w.count) {
		if n == maxWorkers || !mapUninherited(kernel.Addr(wk), workerSize) {
			return 0, false
		}
		wk.job.Bell, wk.job.One = bell, 1
		w.count++
	}
	state := &w.state[n]
	wk.job.Nr, wk.job.Args = uintptr(x.call.Op), x.call.Args
	if state.unmodelled = x.shape.Traits&port.Modelled == 0; !state.unmodelled {
		wk.stage.Load(x.call, &x.shape)
		kernel.At[driver](port.State).loadPayload(x, &wk.stage)
		wk.job.Nr, wk.job.Args = wk.stage.Nr, wk.stage.Args
		state.large = state.large || x.shape.Room > 4*abi.PageSize
	}
	return n, true
}

// free reports whether job n's place can be used. That of a retired worker can, once its thread has ended.
func (w *workers) free(n int64) bool {
	state := &w.state[n]
	if job := &workerAt(n).job; !state.busy && state.stale && kernel.Load(&job.Thread) == 0 {
		state.started, state.stale, job.State = false, false, kernel.JobIdle
	}
	return !state.busy && !state.stale
}

// startJob answers that x is running as the job that is loaded in place n, and reports whether it could.
// The log says so before the job begins.
func (d *fileLayer) startJob(x *exchange, n int64) bool {
	w := &d.workers
	if x.seat == 0 && !port.LibraryOnly && !w.startThread(n) {
		return false
	}
	d.recordAsJob(x, n, 0)
	switch {
	case port.LibraryOnly:
		x.call.Thread = kernel.Addr(&workerAt(n).job)
		return true
	case x.seat != 0:
		kernel.At[kernel.Seat](x.seat).Work(&workerAt(n).job)
		return true
	}
	return w.launch(n)
}

// launch has a worker begin the job that is loaded in place n, and reports whether one could be had.
func (w *workers) launch(n int64) bool {
	if !w.startThread(n) {
		return false
	}
	wk := workerAt(n)
	wk.ask(wk.job.Nr, wk.job.Args)
	return true
}

// startThread reports whether place n has a worker.
func (w *workers) startThread(n int64) bool {
	state := &w.state[n]
	if !state.started {
		// A worker has no stack for a signal, and the asker may be a thread that takes them.
		mask := kernel.SetSignalMask(^uint64(0))
		state.started = kernel.StartWorker(&workerAt(n).job)
		kernel.SetSignalMask(mask)
	}
	return state.started
}

// pend answers that x is running as job n.
func (w *workers) pend(x *exchange, n int64) {
	w.state[n].busy, w.state[n].announced = true, false
	x.record.Kind, x.record.Result = abi.Pending, n
}

func (wk *worker) ask(nr uintptr, args [6]uintptr) {
	wk.job.Nr, wk.job.Args = nr, args
	kernel.Swap(&wk.job.State, kernel.JobIdle, kernel.JobAsked)
	kernel.Call3(kernel.SysFutex, kernel.Addr(&wk.job.State), kernel.FutexWake, 1)
}

// finish gives a Wakeup for each job that is done. What does not fit waits for the next Poll.
func (w *workers) finish(p *poller, now int64) {
	if w.untilDone(now) > 0 {
		return
	}
	w.rung, w.later = true, 0
	for n := range w.count {
		if state := &w.state[n]; state.busy && !state.announced && kernel.Load(&workerAt(int64(n)).job.State) == kernel.JobDone {
			if state.notBefore > now {
				if w.later == 0 || state.notBefore < w.later {
					w.later = state.notBefore
				}
				continue
			}
			if p.full() {
				return
			}
			state.announced = true
			p.wake(int32(n), abi.JobDone)
		}
	}
	w.rung = false
}

func (w *workers) untilDone(now int64) int64 {
	switch {
	case w.rung:
		return 0
	case w.later != 0:
		return w.later - now
	}
	return forever
}

const forever = 3600e6 // µs

// collect frees job n's worker, whose stage and result stay good until the next job starts.
func (w *workers) collect(n int64) (*port.Stage, int64) {
	wk := workerAt(n)
	wk.job.State, w.state[n].busy = kernel.JobIdle, false
	if w.state[n].stale {
		wk.ask(kernel.SysExit, [6]uintptr{})
	}
	return &wk.stage, wk.job.Result
}

// trim gives back the memory of one idle worker's large payload, and reports whether there was any.
func (w *workers) trim() bool {
	for n := range w.count {
		if state := &w.state[n]; state.large && !state.busy {
			from := (kernel.Addr(&workerAt(int64(n)).stage.Payload) + abi.PageSize - 1) &^ (abi.PageSize - 1)
			kernel.Call3(kernel.SysMadvise, from, port.MaxPayload-abi.PageSize, kernel.MadvDontNeed)
			state.large = false
			return true
		}
	}
	return false
}

// retire ends every worker. Linux keeps a user id for each thread, and workers must not keep
// rights that the service has given up.
func (w *workers) retire() {
	for n := range w.count {
		if state := &w.state[n]; state.started && !state.stale {
			if state.stale = true; !state.busy {
				workerAt(int64(n)).ask(kernel.SysExit, [6]uintptr{})
			}
		}
	}
}
