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
	large                    bool  // a job has touched much of its stage
	notBefore                int64 // if not 0, a fault keeps the job from ending until this monotonic time
}

type worker struct {
	job    kernel.Job
	stage  port.Stage
	slowed abi.Rule // by this
}

const (
	maxWorkers = abi.MaxJobs
	workerSize = port.MaxPayload + 1<<17
)

func workerAt(n int64) *worker { return kernel.At[worker](workersAt + uintptr(n)*workerSize) }

// start makes x a job, and reports whether a worker could be had.
func (w *workers) start(x *exchange, bell int64) bool {
	n := 0
	for n < maxWorkers && (w.state[n].busy || w.state[n].stale) {
		n++
	}
	if n == maxWorkers {
		return false
	}
	state, wk := &w.state[n], workerAt(int64(n))
	if !state.started {
		wk.job = kernel.Job{Bell: bell, One: 1}
		// A worker has no stack for a signal, and the asker may be a thread that takes them.
		mask := kernel.SetSignalMask(^uint64(0))
		state.started = kernel.StartWorker(&wk.job) > 0
		if kernel.SetSignalMask(mask); !state.started {
			return false
		}
		w.count = max(w.count, n+1)
	}
	wk.stage.Load(x.call, &x.shape)
	kernel.At[driver](port.State).loadPayload(x, &wk.stage)
	wk.ask(wk.stage.Nr, wk.stage.Args)
	state.busy, state.announced, state.large = true, false, state.large || x.shape.Room > 4*abi.PageSize
	x.record.Kind, x.record.Result = abi.Pending, int64(n)
	return true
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
