package main

import (
	"io"
	"net"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	. "example.com/programs/program"
)

func init() {
	probes["allow-only-go"] = allowOnlyGo
	probes["allow-only-go-on-one-core"] = allowOnlyGo
	probes["forbid-ptrace"] = func() { pauseUnderFilter(unix.SYS_PTRACE) }
	probes["forbid-arch-prctl"] = func() {
		runtime.LockOSThread()
		killFor(unix.SYS_ARCH_PRCTL)
		say("alive")
	}
	probes["forbid-ioctl-by-prctl"] = func() {
		program := filterOf(unix.SECCOMP_RET_KILL_PROCESS, unix.SECCOMP_RET_ALLOW, unix.SYS_IOCTL)
		_, _, first := syscall.AllThreadsSyscall(syscall.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1, 0)
		_, _, second := syscall.AllThreadsSyscall(syscall.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program)))
		Assert(first == 0 && second == 0, "no filter: %v, %v", first, second)
		echoWithout()
	}
	probes["forbid-open"] = func() { pauseUnderFilter(unix.SYS_OPENAT) }
}

// filterOf makes a seccomp filter that answers some system calls in one way, and the rest in another.
func filterOf(listed, others uint32, calls ...uint32) *syscall.SockFprog {
	const load, ifEqual, answer = unix.BPF_LD | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ, unix.BPF_RET
	filter := []syscall.SockFilter{{Code: load}}
	for _, call := range calls {
		filter = append(filter, syscall.SockFilter{Code: ifEqual, Jf: 1, K: call}, syscall.SockFilter{Code: answer, K: listed})
	}
	filter = append(filter, syscall.SockFilter{Code: answer, K: others})
	return &syscall.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
}

// install gives every thread such a filter.
func install(listed, others uint32, calls ...uint32) {
	program := filterOf(listed, others, calls...)
	_, _, first := syscall.AllThreadsSyscall(syscall.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1, 0)
	_, _, second := syscall.RawSyscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(program)))
	Assert(first == 0 && second == 0, "no filter: %v, %v", first, second)
}

func killFor(call uint32) { install(unix.SECCOMP_RET_KILL_PROCESS, unix.SECCOMP_RET_ALLOW, call) }

// pauseUnderFilter pauses under a filter against one call, and opens nothing meanwhile.
func pauseUnderFilter(call uint32) {
	Check(os.WriteFile("pausing", nil, 0o600))
	killFor(call)
	Check(os.Rename("pausing", "paused"))
	for unix.Access("paused", unix.F_OK) == nil {
		time.Sleep(5 * time.Millisecond)
	}
	say("alive")
}

// allowOnlyGo serves and calls itself, on old connections and new, under a filter that kills for all that stock Go does not need for that.
func allowOnlyGo() {
	listener := Must(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		for {
			conn := Must(listener.Accept())
			go func() { Must(io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{conn})) }()
		}
	}()
	echo := func(conn net.Conn) {
		sent, got := Noise(300_000), make([]byte, 300_000)
		go func() { Must(conn.Write(sent)) }()
		Must(io.ReadFull(conn, got))
		say(string(got) == string(sent))
	}
	old := Must(net.Dial("tcp", listener.Addr().String()))
	echo(old)
	install(unix.SECCOMP_RET_ALLOW, unix.SECCOMP_RET_KILL_PROCESS,
		unix.SYS_READ, unix.SYS_WRITE, unix.SYS_CLOSE, unix.SYS_PREAD64, unix.SYS_GETRANDOM, unix.SYS_EXIT, unix.SYS_EXIT_GROUP,
		unix.SYS_MMAP, unix.SYS_MUNMAP, unix.SYS_MADVISE, unix.SYS_PRCTL, unix.SYS_CLONE, unix.SYS_FUTEX, unix.SYS_NANOSLEEP,
		unix.SYS_SCHED_YIELD, unix.SYS_SCHED_GETAFFINITY, unix.SYS_GETPID, unix.SYS_GETTID, unix.SYS_TGKILL, unix.SYS_CLOCK_GETTIME,
		unix.SYS_RT_SIGPROCMASK, unix.SYS_RT_SIGRETURN, unix.SYS_SIGALTSTACK, unix.SYS_RESTART_SYSCALL, unix.SYS_EPOLL_CTL, unix.SYS_EPOLL_PWAIT,
		unix.SYS_SOCKET, unix.SYS_CONNECT, unix.SYS_ACCEPT4, unix.SYS_GETSOCKOPT, unix.SYS_SETSOCKOPT, unix.SYS_GETSOCKNAME, unix.SYS_GETPEERNAME)
	for range 5 {
		echo(old)
		fresh := Must(net.Dial("tcp", listener.Addr().String()))
		echo(fresh)
		Check(fresh.Close())
		time.Sleep(100 * time.Millisecond)
	}
}
