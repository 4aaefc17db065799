package main

import (
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	. "example.com/programs/program"
)

func init() {
	probes["job-control"] = func() { hear(syscall.SIGTSTP) }
	probes["sent-fault"] = func() { hear(syscall.SIGBUS) }
	probes["sent-fault-dumps"] = sentFaultDumps
	probes["ignored"] = ignored
	probes["raise"] = raise
	probes["to-a-thread"] = toAThread
	probes["broken-pipes"] = brokenPipes
	probes["exec-pending"] = execWithSignalsPending
}

// hear has a child send a signal, so that it arrives while the process waits.
func hear(s syscall.Signal) {
	heard := make(chan os.Signal, 1)
	signal.Notify(heard, s)
	Check(exec.Command("sh", "-c", map[syscall.Signal]string{syscall.SIGTSTP: "kill -TSTP $PPID", syscall.SIGBUS: "kill -BUS $PPID"}[s]).Run())
	say(<-heard)
	pause()
}

func sentFaultDumps() {
	say("sending")
	Check(syscall.Kill(os.Getpid(), syscall.SIGBUS))
	time.Sleep(time.Hour)
}

func ignored() {
	signal.Ignore(syscall.SIGHUP)
	say(exec.Command("sh", "-c", "kill -HUP $$").Run())

	// Once Go stops handling a signal that was ignored, it is ignored again.
	heard := make(chan os.Signal, 1)
	signal.Notify(heard, syscall.SIGHUP)
	Check(syscall.Kill(os.Getpid(), syscall.SIGHUP))
	say(<-heard)
	signal.Stop(heard)
	Check(syscall.Kill(os.Getpid(), syscall.SIGHUP))

	signal.Ignore(syscall.SIGCHLD)
	child := exec.Command("true")
	Check(child.Start())
	_, err := syscall.Wait4(child.Process.Pid, nil, 0, nil)
	say(err)
	pause()
}

func raise() {
	runtime.LockOSThread()
	say("raising")
	Check(syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGTERM))
}

// toAThread signals the thread of another goroutine.
func toAThread() {
	heard := make(chan os.Signal, 1)
	signal.Notify(heard, syscall.SIGUSR1)
	var thread int
	locked()(func() { thread = syscall.Gettid() })
	Check(syscall.Tgkill(os.Getpid(), thread, syscall.SIGUSR1))
	say(<-heard)
}

// brokenPipes makes writes for which Linux signals only the thread that made them.
func brokenPipes() {
	heard := make(chan os.Signal, 1)
	signal.Notify(heard, syscall.SIGPIPE)
	apart := locked()
	apart(func() { syscall.Gettid() })
	for _, flags := range []int{0, syscall.O_NONBLOCK} {
		var pipe [2]int
		Check(syscall.Pipe2(pipe[:], flags))
		Check(syscall.Close(pipe[0]))
		write := func() { say(syscall.Write(pipe[1], []byte{0})) }
		write()
		say(<-heard)
		apart(write)
		say(<-heard)
	}
}

func execWithSignalsPending() {
	var pipe [2]int
	Check(syscall.Pipe(pipe[:]))
	Check(syscall.Close(pipe[0]))
	argv := Must(syscall.SlicePtrFromStrings([]string{"/bin/sh", "-c", "echo started"}))
	// Nothing between these two calls lets the process act on the SIGPIPE.
	_, _, _ = syscall.RawSyscall(syscall.SYS_WRITE, uintptr(pipe[1]), uintptr(unsafe.Pointer(&pipe)), 1)
	say(syscall.RawSyscall(syscall.SYS_EXECVE, uintptr(unsafe.Pointer(argv[0])), uintptr(unsafe.Pointer(&argv[0])), 0))
}
