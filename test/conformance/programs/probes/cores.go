package main

import (
	"io"
	"iter"
	"net"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	. "example.com/programs/program"
)

// These probes need a process that has all cores, or that takes them and gives them back by turns.

func init() {
	probes["cores-identity"] = identityUnderTraffic
	probes["cores-children"] = childrenBesideAMapping
	probes["cores-held-children"] = childrenBesideAHeldSocket
	probes["cores-fifo"] = openOfAPipe
	probes["cores-unmodelled-waits"] = unmodelledWaits
	probes["cores-raw-waits"] = rawWaits
	probes["cores-capped"] = cappedProcs
	probes["cores-thread-clock"] = threadClock
	probes["cores-raise"] = func() { awaitCores(true); raise() }
	probes["cores-restored"] = restoredProcs
	probes["sized-pool"] = sizedPool
	probes["raw-fork"] = rawFork
}

// recorded is false in the stock build. Both builds are given the variable, and a recorded one does not see it.
var recorded = os.Getenv("REPRISE_PROCESS") == ""

// awaitCores waits until a recorded process has several cores, or else only one.
func awaitCores(several bool) {
	for recorded && (Cores() > 1) != several {
		time.Sleep(time.Millisecond)
	}
}

// identityUnderTraffic changes the identity of every thread, while those with no P poll for input.
func identityUnderTraffic() {
	awaitCores(true)
	input, output, err := os.Pipe()
	Check(err)
	for i := range 1000 {
		for began := time.Now(); time.Since(began) < 200*time.Microsecond; { // an idle thread goes to sleep in the poller
		}
		Must(output.Write([]byte{0}))
		for began := time.Now(); time.Since(began) < time.Duration(i%50)*time.Microsecond; { // and is at each stage of waking
		}
		Check(syscall.Setegid(os.Getegid()))
	}
	say(input.Close())
}

// childrenBesideAMapping starts children while another thread keeps taking the lock on the table of mappings.
func childrenBesideAMapping() {
	awaitCores(true)
	lockAndMap()
	go func() {
		for {
			Check(unix.Munmap(anonymous(page, unix.PROT_READ)))
		}
	}()
	for range 30 {
		say(exec.Command("true").Run())
	}
}

// childrenBesideAHeldSocket starts children while bytes are on their way over a simulated link.
func childrenBesideAHeldSocket() {
	awaitCores(true)
	listener := Must(net.Listen("tcp", "127.0.0.1:0"))
	client, server := Must(net.Dial("tcp", listener.Addr().String())), Must(listener.Accept())
	go func() { _, _ = io.Copy(io.Discard, server) }()
	for range 20 {
		Must(client.Write([]byte{0}))
		say(exec.Command("true").Run())
	}
}

func rawFork() {
	pid, _, errno := syscall.RawSyscall(unix.SYS_FORK, 0, 0, 0)
	if pid == 0 {
		_, _, _ = syscall.RawSyscall(unix.SYS_EXIT_GROUP, 7, 0, 0)
	}
	var status unix.WaitStatus
	Must(unix.Wait4(int(pid), &status, 0, nil))
	say(errno, status.ExitStatus())
}

// openOfAPipe begins to wait for a writer on all cores, and gets one only when it is back on one core.
func openOfAPipe() {
	Check(unix.Mkfifo("fifo", 0o600))
	for range 2 {
		awaitCores(true)
		go func() {
			awaitCores(false)
			Check(os.WriteFile("fifo", []byte("reload"), 0))
		}()
		say(string(Must(os.ReadFile("fifo"))))
	}
}

const futexWait, futexWake = 128, 129

type systemCall func(trap, a1, a2, a3, a4, a5, a6 uintptr) (r1, r2 uintptr, err syscall.Errno)

// awaitWord waits in futex, which is not modelled, until word is set.
func awaitWord(call systemCall, word *atomic.Uint32) {
	for word.Load() == 0 {
		_, _, _ = call(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWait, 0, 0, 0, 0)
	}
}

func setWord(word *atomic.Uint32) {
	word.Store(1)
	_, _, _ = syscall.Syscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), futexWake, 1<<20)
}

// unmodelledWaits begins waits at every stage of a drill, also when the process would like to give its cores back.
func unmodelledWaits() {
	awaitCores(true)
	word := new(atomic.Uint32)
	for range 40 {
		go awaitWord(syscall.Syscall6, word)
		time.Sleep(10 * time.Millisecond)
	}
	setWord(word)
	say("every wait let the others run")
}

// rawWaits waits in raw calls for what another goroutine does later, by calls of its own.
func rawWaits() {
	awaitCores(true)
	var pipe [2]int
	Check(unix.Pipe(pipe[:]))
	word := new(atomic.Uint32)
	later := func(f func()) { time.AfterFunc(20*time.Millisecond, f) }
	write := func() { Must(unix.Write(pipe[1], []byte{42})) }
	var got [1]byte
	ready := unix.PollFd{Fd: int32(pipe[0]), Events: unix.POLLIN}

	later(func() { setWord(word) })
	awaitWord(syscall.RawSyscall6, word)
	for later(write); got[0] == 0; {
		_, _, _ = syscall.RawSyscall(unix.SYS_READ, uintptr(pipe[0]), uintptr(unsafe.Pointer(&got)), 1)
	}
	for later(write); ready.Revents == 0; {
		_, _, _ = syscall.RawSyscall(unix.SYS_POLL, uintptr(unsafe.Pointer(&ready)), 1, ^uintptr(0))
	}
	say(got, ready.Revents)
}

// cappedProcs sets GOMAXPROCS on one core and on all, and looks at what it has on all.
func cappedProcs() {
	awaitCores(false)
	say(runtime.GOMAXPROCS(2))
	say(procsOnAllCores())
	say(runtime.GOMAXPROCS(3))
	say(procsOnAllCores())
	awaitCores(false)
	say(procsOnAllCores())
	runtime.SetDefaultGOMAXPROCS()
	say(runtime.GOMAXPROCS(2))
}

// restoredProcs sets GOMAXPROCS to what it has been told on one core.
func restoredProcs() {
	awaitCores(false)
	told := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(2)
	runtime.GOMAXPROCS(told)
	say(runtime.GOMAXPROCS(3), procsOnAllCores())
}

// sizedPool has a worker for each of GOMAXPROCS, and each waits until all have begun.
func sizedPool() {
	var begun, workers sync.WaitGroup
	size := runtime.GOMAXPROCS(0)
	begun.Add(size)
	for range size {
		workers.Go(func() {
			begun.Done()
			begun.Wait()
		})
	}
	workers.Wait()
	say(size, "workers waited at once")
}

func procsOnAllCores() int {
	for {
		if n := Cores(); n > 1 {
			return n
		}
		time.Sleep(time.Millisecond)
	}
}

// threadClock reads a locked thread's CPU time in both ways, while other goroutines keep all threads busy.
func threadClock() {
	for range 4 {
		go func() {
			for {
				runtime.Gosched()
				time.Sleep(50 * time.Microsecond)
			}
		}()
	}
	read := func() [3]int64 {
		var clock unix.Timespec
		var usage unix.Rusage
		Check(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &clock))
		Check(unix.Getrusage(unix.RUSAGE_THREAD, &usage))
		return [3]int64{clock.Nano(), usage.Utime.Nano(), usage.Stime.Nano()}
	}
	locked()(func() {
		next, stop := iter.Pull(func(yield func(bool) bool) {
			for yield(true) {
				time.Sleep(100 * time.Microsecond) // its caller may go on on another thread
			}
		})
		defer stop()
		first, leaps := read(), false
		last, backwards := first, false
		for turn := range 4 {
			awaitCores(turn%2 == 0)
			for range 20 {
				time.Sleep(100 * time.Microsecond)
				began, before := time.Now(), read()
				next()
				now := read()
				leaps = leaps || time.Duration(now[0]-before[0]) > 2*time.Since(began)+5*time.Millisecond
				backwards = backwards || now[0] < last[0] || now[1] < last[1] || now[2] < last[2]
				last = now
			}
		}
		unix.Gettid() // this gives the goroutine a private thread
		say("backwards:", backwards || read()[0] < last[0], "forwards:", last[0] > first[0], "leaps:", leaps)
	})
}
