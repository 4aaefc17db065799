package main

import (
	"fmt"
	"io"
	"iter"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	. "example.com/programs/program"
	"golang.org/x/sys/unix"
)

// onceBlocked waits until another thread is in a system call, and then calls release on another goroutine.
func onceBlocked(call int, release func()) {
	go func() {
		for threadsIn(call) == 0 {
			time.Sleep(time.Millisecond)
		}
		release()
	}()
}

func threadsIn(call int) (n int) {
	for _, task := range Must(os.ReadDir("/proc/self/task")) {
		state, _ := os.ReadFile("/proc/self/task/" + task.Name() + "/syscall") // it may have ended
		if strings.HasPrefix(string(state), fmt.Sprint(call, " ")) {
			n++
		}
	}
	return n
}

// makeBlocking does to a socket what reading one of its options by way of File does.
func makeBlocking(socket interface{ File() (*os.File, error) }) {
	file := Must(socket.File())
	Check(syscall.SetNonblock(int(file.Fd()), false))
	Check(file.Close())
}

// bareSocket is one that package net knows nothing of, and so is never tagged.
func bareSocket() int { return Must(syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)) }

func dial(fd int, listener net.Listener) {
	Check(syscall.Connect(fd, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: listener.Addr().(*net.TCPAddr).Port}))
}

func blockingAccept() {
	listener := Must(net.Listen("tcp4", "127.0.0.1:0"))
	makeBlocking(listener.(*net.TCPListener))
	onceBlocked(unix.SYS_ACCEPT4, func() { dial(bareSocket(), listener) })
	Check(Must(listener.Accept()).Close())
	fmt.Println("done")
}

func blockingRead() {
	listener, client := Must(net.Listen("tcp4", "127.0.0.1:0")), bareSocket()
	dial(client, listener)
	conn := Must(listener.Accept())
	Must(syscall.Write(client, []byte{0}))
	Must(conn.Read(make([]byte, 1))) // so the shim has seen it not block
	makeBlocking(conn.(*net.TCPConn))
	time.AfterFunc(10*time.Millisecond, func() { Must(syscall.Write(client, []byte("done\n"))) })
	Must(io.CopyN(os.Stdout, conn, 5))
}

// blockingPipe changes a pipe's mode through another descriptor, as a child that shares it could.
func blockingPipe() {
	var ends [2]int
	Check(syscall.Pipe2(ends[:], syscall.O_NONBLOCK))
	_, err := syscall.Read(ends[0], make([]byte, 1)) // so the shim has seen it not block
	Assert(err == syscall.EAGAIN, "%v", err)
	Check(syscall.SetNonblock(Must(syscall.Dup(ends[0])), false))
	time.AfterFunc(10*time.Millisecond, func() { Must(syscall.Write(ends[1], []byte{0})) })
	Must(syscall.Read(ends[0], make([]byte, 1)))
	fmt.Println("done")
}

// leased makes a file whose next open waits until it is released, as though its server were slow.
func leased(name string) (awaitOpen, release func()) {
	Check(os.WriteFile(name, []byte(name), 0o644))
	file := Must(os.OpenFile(name, os.O_RDWR, 0))
	// A checkpoint may hold the descriptor that wrote the file for a moment more.
	for _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil; _, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK) {
		Assert(err == syscall.EAGAIN, "%v", err)
	}
	awaitOpen = func() {
		for Must(unix.FcntlInt(file.Fd(), unix.F_GETLEASE, 0)) == unix.F_WRLCK {
			time.Sleep(time.Millisecond)
		}
	}
	return awaitOpen, func() { Check(file.Close()) }
}

// slowOpen reads a file on which the test holds a lease until this process has printed.
func slowOpen() {
	onceBlocked(unix.SYS_OPENAT, func() { fmt.Println("other goroutines run") })
	text := Must(os.ReadFile("leased"))
	fmt.Printf("%s", text)
}

// slowOpensAndAnotherUser has three opens wait at once, and changes user meanwhile. Afterwards every
// thread must have that user, the first above all.
func slowOpensAndAnotherUser() {
	var readers sync.WaitGroup
	var releases []func()
	for _, name := range []string{"a", "b", "c"} {
		awaitOpen, release := leased(name)
		readers.Go(func() { Assert(string(Must(os.ReadFile(name))) == name, "%s has other contents", name) })
		awaitOpen()
		releases = append(releases, release)
	}
	group := os.Getegid()
	if os.Geteuid() == 0 {
		group = 4242
	}
	Check(syscall.Setegid(group))
	for _, release := range releases {
		release()
	}
	readers.Wait()
	status := string(Must(os.ReadFile("/proc/self/status")))
	Assert(strings.Contains(status, fmt.Sprintf("Gid:\t%d\t%d\t", os.Getgid(), group)), "the first thread has its old group:\n%s", status)
	Assert(os.Getegid() == group, "the group is %d", os.Getegid())
	fmt.Println("done")
}

func lingeringClose() {
	peer := bareSocket()
	Check(syscall.SetsockoptInt(peer, syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096))
	Check(syscall.Bind(peer, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	Check(syscall.Listen(peer, 1))
	port := Must(syscall.Getsockname(peer)).(*syscall.SockaddrInet4).Port
	conn := Must(net.DialTCP("tcp", nil, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port}))
	Check(conn.SetLinger(3600))
	Must(conn.Write(make([]byte, 32<<10)))
	time.AfterFunc(10*time.Millisecond, func() {
		accepted, _, err := syscall.Accept(peer)
		Check(err)
		Must(io.Copy(io.Discard, os.NewFile(uintptr(accepted), "peer")))
	})
	Check(conn.Close())
	fmt.Println("done")
}

// unmodelledWait has the kernel write to the waiting goroutine's stack, after collections that would shrink it.
func unmodelledWait() {
	queue, _, errno := syscall.Syscall(unix.SYS_MSGGET, unix.IPC_PRIVATE, 0o600, 0)
	Assert(errno == 0, "%v", errno)
	defer func() { _, _, _ = syscall.Syscall(unix.SYS_MSGCTL, queue, unix.IPC_RMID, 0) }() // only to tidy up
	onceBlocked(unix.SYS_MSGRCV, func() {
		for range 4 {
			runtime.GC()
		}
		sent := [2]int64{1, 42}
		_, _, errno := syscall.Syscall6(unix.SYS_MSGSND, queue, uintptr(unsafe.Pointer(&sent)), 8, 0, 0, 0)
		Assert(errno == 0, "%v", errno)
	})
	Assert(deepen(1000) == 1000, "the stack was not grown")
	var got [2]int64
	_, _, errno = syscall.Syscall6(unix.SYS_MSGRCV, queue, uintptr(unsafe.Pointer(&got)), 8, 0, 0, 0)
	Assert(errno == 0 && got[1] == 42, "received %v: %v", got, errno)
	fmt.Println("done")
}

func deepen(n int) int {
	if n == 0 {
		return 0
	}
	return deepen(n-1) + 1
}

func lock() *os.File {
	file := Must(os.OpenFile("lock", os.O_RDONLY|os.O_CREATE, 0o600))
	Check(syscall.Flock(int(file.Fd()), syscall.LOCK_EX))
	return file
}

func manyWaits() {
	const waits = 1100
	held := lock()
	var asking atomic.Int32
	Together(waits, func(int) {
		file := Must(os.Open("lock"))
		if asking.Add(1) == waits {
			time.AfterFunc(10*time.Millisecond, func() { Check(held.Close()) })
		}
		Check(syscall.Flock(int(file.Fd()), syscall.LOCK_SH))
	})
	fmt.Println("done")
}

func waitAfterManyIdentities() {
	held := lock()
	for range 1100 {
		Check(syscall.Seteuid(os.Geteuid()))
		Check(syscall.Flock(int(held.Fd()), syscall.LOCK_EX))
	}
	onceBlocked(unix.SYS_FLOCK, func() { Check(held.Close()) })
	lock()
	fmt.Println("done")
}

var outOfTime atomic.Bool

func eachChoice(depth int, try func(int)) {
	try(depth - 1)
	try(depth - 1)
}

func search(depth int) {
	if depth > 0 && !outOfTime.Load() {
		eachChoice(depth, search)
	}
}

func indirectRecursion() {
	time.AfterFunc(20*time.Millisecond, func() { outOfTime.Store(true) })
	search(60)
	fmt.Println("done")
}

func deadlockInPull() {
	next, _ := iter.Pull(func(func(int) bool) { select {} })
	next()
}

// childrenWithPdeathsig starts children while it has several cores, until it has lost those three times.
func childrenWithPdeathsig() {
	var children []*exec.Cmd
	var inputs []io.Closer
	for gatherings := 0; gatherings < 3; gatherings++ {
		for Cores() == 1 {
			time.Sleep(time.Millisecond)
		}
		for range 3 {
			child := exec.Command("cat")
			child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
			inputs = append(inputs, Must(child.StdinPipe()))
			Check(child.Start())
			children = append(children, child)
		}
		for Cores() > 1 {
			time.Sleep(time.Millisecond)
		}
	}
	for i, child := range children {
		Check(inputs[i].Close())
		Check(child.Wait())
	}
	fmt.Println("done")
}

// duringASlowOpen runs f while another goroutine's open waits.
func duringASlowOpen(name string, f func()) {
	awaitOpen, release := leased(name)
	var reader sync.WaitGroup
	reader.Go(func() { Must(os.ReadFile(name)) })
	awaitOpen()
	f()
	release()
	reader.Wait()
}

func init() {
	if name := os.Args[len(os.Args)-1]; name == "first" || name == "orphan" {
		runtime.LockOSThread()
	}
}

// firstThreadDuringASlowOpen has the goroutine that is locked to the first thread name it and signal it.
func firstThreadDuringASlowOpen() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	duringASlowOpen("file", func() {
		Assert(syscall.Gettid() == os.Getpid(), "main is on thread %d of process %d", syscall.Gettid(), os.Getpid())
		Check(syscall.Tgkill(os.Getpid(), os.Getpid(), syscall.SIGUSR1))
		<-signals
	})
	// This signal comes from elsewhere, and may have to wait for the thread.
	duringASlowOpen("another", func() { Check(exec.Command(os.Args[0], "tgkill").Run()) })
	<-signals
	fmt.Println("done")
}

func signalParentsFirstThread() { Check(syscall.Tgkill(os.Getppid(), os.Getppid(), syscall.SIGUSR1)) }

// pdeathsigDuringASlowOpen asks to hear of its parent's end, and waits for that.
func pdeathsigDuringASlowOpen() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	duringASlowOpen("file", func() { Check(unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(syscall.SIGUSR1), 0, 0, 0)) })
	fmt.Println("ready")
	select {
	case <-signals:
	case <-time.After(time.Minute):
		Assert(false, "no signal told of the parent's end")
	}
}

// orphanAChild starts that program from a thread which ends once it is ready.
func orphanAChild() {
	child, ready := exec.Command(os.Args[0], "pdeathsig"), make(chan struct{})
	child.Stderr, child.Env = os.Stderr, append(os.Environ(), os.Getenv("FOR_CHILD"))
	output := Must(child.StdoutPipe())
	go func() {
		runtime.LockOSThread()
		Check(child.Start())
		Must(output.Read(make([]byte, 16)))
		close(ready)
	}()
	<-ready
	Check(child.Wait())
	fmt.Println("done")
}

// childrenDuringSlowOpens starts each child while an open waits. They must live on, and cost no thread each.
func childrenDuringSlowOpens() {
	const rounds = 60
	var children []*exec.Cmd
	var inputs []io.Closer
	for i := range rounds {
		child := exec.Command("cat")
		child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		children, inputs = append(children, child), append(inputs, Must(child.StdinPipe()))
		duringASlowOpen(fmt.Sprint("file", i), func() { Check(child.Start()) })
	}
	threads := len(Must(os.ReadDir("/proc/self/task")))
	Assert(threads < rounds/2, "%d threads after %d children", threads, rounds)
	for i, child := range children {
		Check(inputs[i].Close())
		Check(child.Wait())
	}
	fmt.Println("done")
}

// queueAcrossASlowOpen has four callers queue for a thread that hardly uses its core, during and after a
// slow open. Before that the first thread has computed for long, which must not count as recent.
func queueAcrossASlowOpen() {
	for used := (unix.Timespec{}); used.Sec < 1; {
		Check(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used))
		compute(100_000)
	}
	awaitOpen, release := leased("file")
	go func() { Must(os.ReadFile("file")) }()
	awaitOpen()
	time.AfterFunc(time.Second, release)
	began := time.Now()
	Together(4, func(int) {
		conn := Must(net.ListenPacket("udp4", "127.0.0.1:0"))
		for b := []byte{0}; time.Since(began) < 3*time.Second; runtime.Gosched() {
			Must(conn.WriteTo(b, conn.LocalAddr()))
			_, _, err := conn.ReadFrom(b)
			Check(err)
			unparkedCall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&syscall.Timespec{Nsec: 5e6})), 0, 0) // it only holds the thread
			Assert(Cores() == 1, "it has taken all cores")
		}
	})
	fmt.Println("done")
}

// slowPrint prints once the test has made its output slow, and makes a file meanwhile.
func slowPrint() {
	awaitTurnToPrint()
	time.AfterFunc(100*time.Millisecond, func() { Check(os.WriteFile("ran", nil, 0o600)) })
	fmt.Println("done")
}
