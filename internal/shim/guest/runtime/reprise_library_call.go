//go:build repriselibrary

package runtime

import (
	"unsafe"

	shim "reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/live"
	"reprise.dev/reprise/internal/shim/port"
)

// A repriseFile is what the runtime knows of one descriptor. The fields are as in reprise_syscall.go.
type repriseFile struct {
	watcher taggedPointer
	carrier shim.Flags
	dry     uint8
	used    uint8
	tunnel  bool
	failure uint8
}

// repriseFollows reports whether a system call must go to repriseSyscall. That of a child between its fork and its
// exec may not, and is told by the lock that its thread holds.
//
//go:linkname repriseFollows
//go:nosplit
func repriseFollows(nr uintptr) bool {
	gp := getg()
	return port.IsFollowed(kernel.FromNative(nr)) && gp == gp.m.curg && gp.m.locks == 0 && gp.syscallsp == 0
}

// repriseSyscall stands in for syscall.Syscall and its kin. The arguments may be addresses on the stack as it is now.
//
//go:linkname repriseSyscall
//go:nosplit
func repriseSyscall(nr, a1, a2, a3, a4, a5, a6 uintptr) int64 {
	return repriseRun(kernel.FromNative(nr), &[6]uintptr{a1, a2, a3, a4, a5, a6}, getg().stack)
}

func repriseRun(nr uintptr, args *[6]uintptr, was stack) int64 {
	r := repriseRequest{stack: was}
	r.Op, r.Args, r.MayPark, r.Asker = shim.Op(nr), *args, true, uintptr(unsafe.Pointer(getg()))
	f := repriseFileOf(args[0])
	switch nr {
	case kernel.SysRead:
		f.used, r.Flags = f.used|repriseWasRead, f.carrier
	case kernel.SysWrite, kernel.SysWritev:
		f.used, r.Flags = f.used|repriseWasWritten, f.carrier
	case kernel.SysClose:
		*f = repriseFile{watcher: f.watcher}
	case kernel.SysDup2, kernel.SysDup3:
		to := repriseFileOf(args[1])
		*to = repriseFile{watcher: to.watcher}
	case kernel.SysRecvmmsg, kernel.SysSendmmsg:
		return r.eachMessage(f)
	case kernel.SysClone, kernel.SysFork:
		return r.fork()
	case kernel.SysSeccomp, kernel.SysPrctl:
		return r.installFilter()
	}
	return r.awaitWhole()
}

// installFilter shows the driver a seccomp filter, if r has one. If that forbids what recording needs, the process goes on as stock Go.
func (r *repriseRequest) installFilter() int64 {
	if GOARCH != "amd64" || !r.InstallsFilter() {
		repriseStopForFilter(&r.Call)
		r.runDirectly()
		return r.Result
	}
	kernel.OwnFilters = port.Filters
	result := r.awaitWhole()
	repriseIsIntact()
	return result
}

//go:linkname repriseBeforeFilter
func repriseBeforeFilter(nr, a1, a2, a3 uintptr) {
	repriseStopForFilter(&port.Call{Op: shim.Op(kernel.FromNative(nr)), Args: [6]uintptr{a1, a2, a3}})
}

// repriseStopForFilter comes before a call that the driver cannot judge. If that installs a filter, the process
// goes on as stock Go. One with no program only asks whether the kernel has filters.
func repriseStopForFilter(c *port.Call) {
	if !c.InstallsFilter() || c.Args[2] == 0 {
		return
	}
	repriseNote(port.OpIntact, port.Unjudged)
	repriseOn = false
	for reprisePolls.ended.Load() == 0 {
		timeSleep(1e6)
	}
}

// fork is for a service that forks without package syscall's help. The child has no ring, and goes on as stock Go.
//
//go:nosplit
func (r *repriseRequest) fork() int64 {
	r.follow()
	a := &r.Args
	result := kernel.Pass(uintptr(r.Op), a[0], a[1], a[2], a[3], a[4], a[5])
	if result == 0 {
		repriseOn, overrideWrite = false, nil
	}
	return result
}

// await asks, and makes the call on this thread if the driver leaves it to the asker.
func (r *repriseRequest) await() int64 {
	flags := r.Flags
	r.Direct, r.Spread = true, true
	job := r.askUntilAnswered(flags, 0)
	switch {
	case r.Kind != shim.Pending:
	case job == port.Unfollowed:
		r.runDirectly()
	case job == port.OwnThread:
		r.runDirectly()
		r.askUntilAnswered(flags|shim.Collect, r.Result)
	default:
		for r.Direct = false; r.Kind == shim.Pending; { // output to a full pipe may wait more than once
			repriseWork(kernel.At[kernel.Job](r.Thread))
			r.askUntilAnswered(flags|shim.Collect, job)
		}
	}
	return r.Result
}

// askUntilAnswered asks again for as long as another thread is printing, or a fault is slowing the job.
func (r *repriseRequest) askUntilAnswered(flags shim.Flags, result int64) int64 {
	for tries := 0; ; tries++ {
		r.Flags, r.Result = flags, result
		if answer := r.ask(); r.Kind != shim.Pending || answer != port.AskAgain {
			return answer
		}
		repriseAwaitTurn(tries)
	}
}

// repriseWork makes a job's call, in the place of a worker.
//
//go:nosplit
func repriseWork(j *kernel.Job) {
	a := &j.Args
	entersyscall()
	if j.Nr == kernel.SysPoll { // the driver's own, since the service's are not followed
		systemstack(func() { live.PollAsJob(j) })
	} else {
		j.Result = kernel.Pass(j.Nr, a[0], a[1], a[2], a[3], a[4], a[5])
	}
	exitsyscall()
}

// repriseBorrowedFcntl stands in for the runtime's fcntl, which package os borrows.
//
//go:linkname repriseBorrowedFcntl
func repriseBorrowedFcntl(fd, cmd, arg int32) (ret, errno int32) {
	if !repriseOn {
		return fcntl(fd, cmd, arg)
	}
	result := int32(repriseRun(kernel.SysFcntl, &[6]uintptr{uintptr(fd), uintptr(cmd), uintptr(arg)}, stack{}))
	return max(result, -1), max(-result, 0)
}

//go:linkname repriseExecve
//go:nosplit
func repriseExecve(path, argv, envv uintptr) int64 {
	return repriseAsk(&port.Call{Op: kernel.SysExecve, Args: [6]uintptr{path, argv, envv}})
}

// The rest are what reprise_rpc.go needs; see reprise_rpc_exact.go.

func repriseTagHint() uintptr { return uintptr(cheaprand()) }

//go:nosplit
func repriseAskPart(m *port.Message) { repriseAsk(&m.Call) }

//go:linkname repriseGoAside
func repriseGoAside(f func()) { go f() }
