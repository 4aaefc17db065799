package main

import (
	"io"
	"iter"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/programs/probes/shadow"
	. "example.com/programs/program"
)

func init() {
	probes["own-thread"] = ownThread
	probes["impersonate"] = impersonate
	probes["own-namespace"] = ownNamespace
	probes["all-threads"] = allThreads
	probes["own-int32"] = func() { say(shadow.Spin()) }
	probes["thread-self"] = threadSelf
	if os.Args[1] == "first-thread" {
		runtime.LockOSThread() // only in init is the main goroutine sure to be on the first thread
	}
	if strings.HasPrefix(os.Args[1], "first-thread-") {
		lockLate()
	}
	probes["first-thread"], probes["first-thread-blocked"], probes["first-thread-outgrown"] = firstThread, firstThread, firstThread
}

// lockLate locks the first thread while another goroutine is blocked in an open, and perhaps Go has all cores.
func lockLate() {
	Check(unix.Mkfifo("fifo", 0o600))
	opening := make(chan bool)
	go func() {
		close(opening)
		Must(unix.Open("fifo", unix.O_RDONLY, 0))
	}()
	<-opening
	for os.Args[1] == "first-thread-outgrown" && Cores() < min(runtime.NumCPU(), 2) {
		time.Sleep(time.Millisecond)
	}
	runtime.LockOSThread()
}

func firstThread() {
	name := []byte("renamed\x00")
	Check(unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	Check(unix.Prctl(unix.PR_SET_NAME, uintptr(unsafe.Pointer(&name[0])), 0, 0, 0))
	pause()
	say(unix.Gettid() == os.Getpid(), noNewPrivileges(), string(Must(os.ReadFile("/proc/self/comm"))))
	done := make(chan bool)
	go func() {
		say(unix.Gettid() == os.Getpid(), faults(func() { *(*int)(nil) = 1 }))
		close(done)
	}()
	<-done

	signals := make(chan os.Signal, 1)
	signal.Notify(signals, unix.SIGUSR1)
	Check(unix.Tgkill(os.Getpid(), unix.Gettid(), unix.SIGUSR1))
	say(<-signals, string(Must(exec.Command("grep", "NoNewPrivs", "/proc/self/status").Output())))
	runtime.UnlockOSThread()
	pause()
	say(len(Must(os.ReadDir("/proc/self/fd"))) > 0)
}

// locked starts a goroutine that is locked to its thread, and returns a way to run things there.
func locked() (do func(func())) {
	work, done := make(chan func()), make(chan bool)
	go func() {
		runtime.LockOSThread()
		for f := range work {
			f()
			done <- true
		}
	}()
	return func(f func()) {
		work <- f
		<-done
	}
}

func noNewPrivileges() int { return Must(unix.PrctlRetInt(unix.PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0)) }

// ownThread needs no privilege.
func ownThread() {
	first, second := locked(), locked()
	var ids [2]int
	first(func() {
		ids[0] = unix.Gettid()
		Check(unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	})
	pause()
	second(func() {
		ids[1] = unix.Gettid()
		say("another:", noNewPrivileges(), ids[0] == ids[1])
	})
	say("unlocked:", noNewPrivileges())
	first(func() {
		say("its own:", noNewPrivileges(), unix.Gettid() == ids[0])
		say("its child:", string(Must(exec.Command("grep", "NoNewPrivs", "/proc/self/status").Output())))
		next, stop := iter.Pull(func(yield func(int) bool) { yield(noNewPrivileges()) })
		defer stop()
		say(next())
	})
}

func impersonate() {
	const alice, bob = 1001, 1002
	Check(os.Chmod(".", 0o777))
	asAlice, asBob := locked(), locked()
	asAlice(func() { Check(unix.Setfsuid(alice)) })
	asBob(func() {
		Check(unix.Setfsuid(bob))
		Check(os.WriteFile("salary", []byte("a lot"), 0o600))
	})
	pause()
	asAlice(func() { say(os.ReadFile("salary")) })
	asBob(func() { say(os.ReadFile("salary")) })
	say(Must(os.Stat("salary")).Sys().(*syscall.Stat_t).Uid)
}

func ownNamespace() {
	apart := locked()
	interfaces := func() int { return strings.Count(string(Must(os.ReadFile("/proc/thread-self/net/dev"))), ":") }
	ours := Must(os.Readlink("/proc/thread-self/ns/net"))
	apart(func() { Check(unix.Unshare(unix.CLONE_NEWNET)) })
	pause()
	say(Must(os.Readlink("/proc/thread-self/ns/net")) == ours)
	apart(func() {
		theirs := Must(os.Readlink("/proc/thread-self/ns/net"))
		child := Must(exec.Command("readlink", "/proc/self/ns/net").Output())
		say(theirs == ours, interfaces(), strings.TrimSpace(string(child)) == theirs)
	})
}

// allThreads changes every thread, one of which is private and another also blocked.
func allThreads() {
	var pipe [2]int
	Check(unix.Pipe(pipe[:]))
	idle, blocked, reading, read := locked(), locked(), make(chan bool), make(chan bool)
	idle(func() { unix.Gettid() })
	go blocked(func() {
		unix.Gettid()
		close(reading)
		for {
			if _, err := unix.Read(pipe[0], make([]byte, 1)); err != unix.EINTR {
				break
			}
		}
		close(read)
	})
	<-reading
	pause()
	_, _, errno := syscall.AllThreadsSyscall6(unix.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0, 0)
	Must(unix.Write(pipe[1], []byte{0}))
	<-read
	idle(func() { say(errno, noNewPrivileges()) })
	blocked(func() { say(noNewPrivileges()) })
}

// threadSelf opens its thread's status while it has all cores, and reads it once it has given them back.
func threadSelf() {
	read := func() {
		awaitCores(true)
		status := Must(os.Open("/proc/thread-self/status"))
		awaitCores(false)
		_, err := io.ReadAll(status)
		say(err)
	}
	read()
	locked()(read)
}
