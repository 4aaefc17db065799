package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"strconv"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/kernel"
)

// workerCalls are allowed to a Worker with any arguments. They act on the process itself or on descriptors
// that it has; but for newfstatat, which gives a file's size and dates, and which Delve needs.
var workerCalls = []uint32{
	unix.SYS_FUTEX, unix.SYS_READ, unix.SYS_WRITE, unix.SYS_PREAD64, unix.SYS_WRITEV, unix.SYS_LSEEK, unix.SYS_CLOSE, unix.SYS_FSTAT, unix.SYS_NEWFSTATAT, unix.SYS_GETDENTS64,
	unix.SYS_RECVMSG, unix.SYS_SENDMSG, unix.SYS_GETSOCKOPT, unix.SYS_GETSOCKNAME, unix.SYS_GETPEERNAME,
	unix.SYS_EPOLL_CTL, kernel.SysEpollWait, unix.SYS_EPOLL_PWAIT, unix.SYS_NANOSLEEP, unix.SYS_CLOCK_NANOSLEEP, unix.SYS_CLOCK_GETTIME, unix.SYS_RESTART_SYSCALL,
	unix.SYS_MUNMAP, unix.SYS_MPROTECT, unix.SYS_BRK, unix.SYS_GETRANDOM, unix.SYS_SCHED_YIELD, unix.SYS_SCHED_GETAFFINITY,
	unix.SYS_RT_SIGACTION, unix.SYS_RT_SIGPROCMASK, unix.SYS_RT_SIGRETURN, unix.SYS_SIGALTSTACK, kernel.SysArchPrctl, unix.SYS_SET_ROBUST_LIST, unix.SYS_RSEQ,
	unix.SYS_GETPID, unix.SYS_GETTID, unix.SYS_GETUID, unix.SYS_WAIT4, unix.SYS_EXIT, unix.SYS_EXIT_GROUP,
}

// workerFilter returns a Worker's seccomp program. Other calls fail, since Delve tries several that it can do without.
func workerFilter(self, traces int) []unix.SockFilter {
	const allow, ask, refuse = unix.SECCOMP_RET_ALLOW, unix.SECCOMP_RET_USER_NOTIF, unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)
	rules := []rule{onUnsafeMemoryCall(returns(refuse))}
	always := func(number, action uint32) {
		rules = append(rules, onCall(number, returns(action)))
	}
	when := func(number, argument uint32, test bpf.JumpTest, value, action uint32) {
		rules = append(rules, onCall(number, onArgument(argument, test, value, returns(action))))
	}
	for _, number := range workerCalls {
		always(number, allow)
	}
	always(unix.SYS_OPENAT, ask)
	always(unix.SYS_MADVISE, allow)
	always(unix.SYS_MMAP, allow)
	when(unix.SYS_CLONE, 0, bpf.JumpBitsSet, unix.CLONE_THREAD, allow)
	always(unix.SYS_CLONE3, unix.SECCOMP_RET_ERRNO|uint32(unix.ENOSYS)) // a C library then uses clone
	when(unix.SYS_TGKILL, 0, bpf.JumpEqual, uint32(self), allow)
	for _, command := range []uint32{unix.F_GETFD, unix.F_SETFD, unix.F_GETFL, unix.F_SETFL, unix.F_DUPFD_CLOEXEC} { // F_SETOWN would signal others
		when(unix.SYS_FCNTL, 1, bpf.JumpEqual, command, allow)
	}
	if traces > 0 {
		// The traced process keeps its own filter, which a tracer that is filtered cannot suspend.
		when(unix.SYS_PTRACE, 1, bpf.JumpEqual, uint32(traces), allow)
		for _, number := range []uint32{unix.SYS_PROCESS_VM_READV, unix.SYS_PROCESS_VM_WRITEV, unix.SYS_KILL, unix.SYS_TGKILL} {
			when(number, 0, bpf.JumpEqual, uint32(traces), allow)
		}
		when(unix.SYS_KILL, 0, bpf.JumpEqual, uint32(-traces), ask) // the worker is in that group too
	}
	return assemble(append(rules, returns(refuse)))
}

// restrict puts every thread of this process under workerFilter, and sends the parent the descriptor
// on which the filter asks.
func restrict(channel *net.UnixConn, traces int) error {
	open, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		return err
	}
	for _, entry := range open { // Go's own are closed on exec, so the others were inherited
		fd, _ := strconv.Atoi(entry.Name())
		if flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFD, 0); err == nil && fd > channelFD && flags&unix.FD_CLOEXEC == 0 {
			_ = unix.Close(fd)
		}
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	if err := unix.Setrlimit(unix.RLIMIT_CORE, new(unix.Rlimit)); err != nil {
		return err
	}
	rules := workerFilter(os.Getpid(), traces)
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_TSYNC | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH
	calls, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags,
		uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(rules)), Filter: &rules[0]})))
	if errno != 0 {
		return fmt.Errorf("installing a filter: %w; the debugger needs Linux 5.11 or later, and no container that intercepts system calls through seccomp; copy the window to a machine without one", errno)
	}
	return SendFile(channel, os.NewFile(calls, "calls"))
}

// These are the kernel's seccomp_notif, seccomp_notif_resp and seccomp_notif_addfd.
type (
	notification struct {
		id        uint64
		_         [2]uint32
		number    int32
		_         [3]uint32
		arguments [6]uint64
	}
	response struct {
		id    uint64
		value int64
		errno int32 // negated
		_     uint32
	}
	addition struct {
		id                   uint64
		_, source, _, opened uint32 // opened has the new descriptor's flags
	}
)

// answer makes the calls that a worker's filter passes on, until the worker has ended.
func (w *Worker) answer(calls *os.File) {
	defer calls.Close()
	for fd := calls.Fd(); ; {
		ready := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, -1); err == unix.EINTR {
			continue
		} else if err != nil || ready[0].Revents&unix.POLLHUP != 0 {
			return
		}
		var call notification
		if ready[0].Revents&unix.POLLIN == 0 {
			continue
		} else if _, errno := ioctl(fd, unix.SECCOMP_IOCTL_NOTIF_RECV, &call); errno != 0 {
			continue // a signal has interrupted the call, which will be made again
		}
		reply := response{id: call.id}
		if call.number == unix.SYS_KILL {
			_ = unix.Kill(w.access.Traces, unix.SIGKILL) // it may have ended
		} else {
			opened, errno := w.open(fd, &call)
			reply.value, reply.errno = int64(opened), -int32(errno)
		}
		_, _ = ioctl(fd, unix.SECCOMP_IOCTL_NOTIF_SEND, &reply) // it fails only if the call was interrupted
	}
}

// open gives a worker the file that its call of openat names, if it may have it.
func (w *Worker) open(calls uintptr, call *notification) (uintptr, unix.Errno) {
	asked := make([]byte, unix.PathMax)
	n, _ := unix.ProcessVMReadv(w.Pid(), []unix.Iovec{{Base: &asked[0], Len: uint64(len(asked))}}, []unix.RemoteIovec{{Base: uintptr(call.arguments[1]), Len: len(asked)}}, 0)
	asked, _, _ = bytes.Cut(asked[:max(n, 0)], []byte{0})
	path, allowed := w.access.Files[string(asked)]
	flags := os.O_RDONLY
	if call.arguments[2]&unix.O_ACCMODE != unix.O_RDONLY {
		path, flags = string(asked), os.O_WRONLY|os.O_CREATE|os.O_TRUNC
		_, allowed = w.creatable.LoadAndDelete(path)
	}
	if !allowed {
		return 0, unix.EACCES
	}
	f, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		errno := unix.EINVAL
		errors.As(err, &errno)
		return 0, errno
	}
	defer f.Close()
	return ioctl(calls, unix.SECCOMP_IOCTL_NOTIF_ADDFD, &addition{id: call.id, source: uint32(f.Fd()), opened: unix.O_CLOEXEC})
}

func ioctl[T any](fd, request uintptr, argument *T) (result uintptr, errno unix.Errno) {
	for errno = unix.EINTR; errno == unix.EINTR; {
		result, _, errno = unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(argument)))
	}
	if errno != 0 {
		return 0, errno
	}
	return result, 0
}
