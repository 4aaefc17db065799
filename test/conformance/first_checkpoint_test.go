package conformance

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// A kill before the first checkpoint leaves nothing recorded, so that time must hold no sleep, however slow the machine is.
func TestAProcessDoesNotSleepBeforeItsFirstCheckpoint(t *testing.T) {
	t.Parallel()
	plain.build(t)
	r := record(t, oneEpoch)
	r.wantNoSleepAtStart(plain.shimmed.path(t), "timers")
}

// wantNoSleepAtStart judges the system calls that a command makes from its last exec to its first checkpoint.
func (r *recording) wantNoSleepAtStart(path, program string) {
	var sleeps []uint64
	r.traceStart(path, program, func(pid int, call *unix.PtraceRegs) {
		if call.Orig_rax == unix.SYS_EXECVE {
			sleeps = nil
		} else if maySleep(pid, call) {
			sleeps = append(sleeps, call.Orig_rax)
		}
	})
	if len(sleeps) > 0 {
		r.t.Errorf("it entered and left these system calls, which sleep: %v", sleeps)
	}
}

// traceStart stops a command as it enters and leaves each system call. After its first checkpoint, it kills it and returns its ring.
func (r *recording) traceStart(path, program string, stopped func(pid int, call *unix.PtraceRegs)) *abi.Ring {
	t := r.t
	runtime.LockOSThread() // only the thread that starts a process may trace it
	c := command(t, path, program)
	c.Dir, c.Env, c.SysProcAttr = r.in("work"), append(r.env, abi.EnvProcess+"="+program), &syscall.SysProcAttr{Ptrace: true}
	must(t, c.Start())
	defer func() { _, _ = c.Process.Kill(), c.Wait() }()
	pid := c.Process.Pid
	for {
		var status unix.WaitStatus
		_, err := unix.Wait4(pid, &status, 0, nil)
		if err == unix.EINTR {
			continue
		}
		must(t, err)
		if ring := r.ringOf(pid); ring != nil && ring.Stalls[abi.ByCheckpoint].Count > 0 {
			return ring
		}
		var call unix.PtraceRegs
		must(t, unix.PtraceGetRegs(pid, &call))
		stopped(pid, &call)
		signal := status.StopSignal()
		if signal == unix.SIGTRAP {
			signal = 0
		}
		must(t, unix.PtraceSyscall(pid, int(signal)))
	}
}

// maySleep reports whether a call can wait for a time, for a lock, for another process or for a sync.
func maySleep(pid int, call *unix.PtraceRegs) bool {
	switch call.Orig_rax {
	case unix.SYS_FLOCK:
		return call.Rsi&(unix.LOCK_NB|unix.LOCK_UN) == 0
	case unix.SYS_FCNTL:
		return call.Rsi == unix.F_SETLKW || call.Rsi == unix.F_OFD_SETLKW
	case unix.SYS_WAIT4:
		return call.Rdx&unix.WNOHANG == 0
	case unix.SYS_WAITID:
		return call.R10&unix.WNOHANG == 0
	case unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_SYNCFS, unix.SYS_SYNC, unix.SYS_MSYNC:
		return true
	case unix.SYS_READ, unix.SYS_READV, unix.SYS_RECVFROM, unix.SYS_RECVMSG, unix.SYS_RECVMMSG, unix.SYS_WRITE, unix.SYS_WRITEV,
		unix.SYS_SENDTO, unix.SYS_SENDMSG, unix.SYS_CONNECT, unix.SYS_ACCEPT, unix.SYS_ACCEPT4:
		return blocks(pid, int(int32(call.Rdi)))
	case unix.SYS_POLL:
		return call.Rdx != 0
	case unix.SYS_NANOSLEEP, unix.SYS_CLOCK_NANOSLEEP, unix.SYS_PPOLL, unix.SYS_SELECT, unix.SYS_PSELECT6, unix.SYS_FUTEX,
		unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT, unix.SYS_EPOLL_PWAIT2, unix.SYS_PAUSE, unix.SYS_RT_SIGTIMEDWAIT:
		return true
	}
	return false
}

// blocks reports whether a process's descriptor is open, is no regular file, and lacks O_NONBLOCK.
func blocks(pid, fd int) bool {
	file, err := os.Stat(fmt.Sprintf("/proc/%d/fd/%d", pid, fd))
	if err != nil || file.Mode().IsRegular() {
		return false
	}
	info, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", pid, fd)) // with none, it is taken to block
	var position, flags int
	_, _ = fmt.Sscanf(string(info), "pos: %d\nflags: %o", &position, &flags)
	return flags&unix.O_NONBLOCK == 0
}
