package main

import (
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	. "example.com/programs/program"
)

func init() {
	probes["allow-only-go"] = allowOnlyGo
	probes["allow-only-go-on-one-core"] = allowOnlyGo
	probes["allow-only-go-under-load"] = allowOnlyGoUnderLoad
	probes["allow-only-go-with-full-output"] = allowOnlyGoWithFullOutput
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

// killForAllButGo installs a filter that kills for all that stock Go does not need to serve and to call.
func killForAllButGo() {
	install(unix.SECCOMP_RET_ALLOW, unix.SECCOMP_RET_KILL_PROCESS,
		unix.SYS_READ, unix.SYS_WRITE, unix.SYS_CLOSE, unix.SYS_PREAD64, unix.SYS_GETRANDOM, unix.SYS_EXIT, unix.SYS_EXIT_GROUP,
		unix.SYS_MMAP, unix.SYS_MUNMAP, unix.SYS_MADVISE, unix.SYS_PRCTL, unix.SYS_CLONE, unix.SYS_FUTEX, unix.SYS_NANOSLEEP,
		unix.SYS_SCHED_YIELD, unix.SYS_SCHED_GETAFFINITY, unix.SYS_GETPID, unix.SYS_GETTID, unix.SYS_TGKILL, unix.SYS_CLOCK_GETTIME,
		unix.SYS_RT_SIGPROCMASK, unix.SYS_RT_SIGRETURN, unix.SYS_SIGALTSTACK, unix.SYS_RESTART_SYSCALL, unix.SYS_EPOLL_CTL, unix.SYS_EPOLL_PWAIT,
		unix.SYS_SOCKET, unix.SYS_CONNECT, unix.SYS_ACCEPT4, unix.SYS_GETSOCKOPT, unix.SYS_SETSOCKOPT, unix.SYS_GETSOCKNAME, unix.SYS_GETPEERNAME)
}

// serveEchoes returns its address.
func serveEchoes() string {
	listener := Must(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		for {
			conn := Must(listener.Accept())
			go func() { Must(io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{conn})) }()
		}
	}()
	return listener.Addr().String()
}

// allowOnlyGo serves and calls itself under that filter, on old connections and new.
func allowOnlyGo() {
	address := serveEchoes()
	echo := func(conn net.Conn) {
		sent, got := Noise(300_000), make([]byte, 300_000)
		go func() { Must(conn.Write(sent)) }()
		Must(io.ReadFull(conn, got))
		say(string(got) == string(sent))
	}
	old := Must(net.Dial("tcp", address))
	echo(old)
	killForAllButGo()
	for range 5 {
		echo(old)
		fresh := Must(net.Dial("tcp", address))
		echo(fresh)
		Check(fresh.Close())
		time.Sleep(100 * time.Millisecond)
	}
}

// allowOnlyGoUnderLoad installs it while other threads are reading, writing and polling.
func allowOnlyGoUnderLoad() {
	const callers, rounds = 16, 500
	address := serveEchoes()
	var busy, ended sync.WaitGroup
	var installed atomic.Bool
	busy.Add(callers)
	for range callers {
		conn, message := Must(net.Dial("tcp", address)), make([]byte, 100)
		ended.Go(func() {
			for before, after := 0, 0; after < rounds; {
				Must(conn.Write(message))
				Must(io.ReadFull(conn, message))
				if before++; before == rounds {
					busy.Done()
				}
				if installed.Load() {
					after++
				}
			}
		})
	}
	busy.Wait()
	killForAllButGo()
	installed.Store(true)
	ended.Wait()
	say("alive")
}

// allowOnlyGoWithFullOutput installs it while a write to standard error waits for its reader.
func allowOnlyGoWithFullOutput() {
	var ends [2]int
	Check(unix.Pipe(ends[:]))
	Check(unix.Dup2(ends[1], 2))
	sent := Noise(1 << 19)
	go func() { Must(os.Stderr.Write(sent)) }()
	got, reader := make([]byte, len(sent)), os.NewFile(uintptr(ends[0]), "pipe")
	Must(reader.Read(got[:1])) // the write has begun
	killForAllButGo()
	Must(io.ReadFull(reader, got[1:]))
	say(string(got) == string(sent))
}
