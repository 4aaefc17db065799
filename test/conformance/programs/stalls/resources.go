package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"

	. "example.com/programs/program"
	"golang.org/x/sys/unix"
)

// lockMemory prints how many MB are resident after mlockall.
func lockMemory() {
	Check(syscall.Mlockall(syscall.MCL_CURRENT | syscall.MCL_FUTURE))
	var pages [2]int
	Must(fmt.Sscan(string(Must(os.ReadFile("/proc/self/statm"))), &pages[0], &pages[1]))
	fmt.Println(pages[1] >> 8)
}

// compute takes about 2 ns a step.
func compute(steps int) {
	sum := 0
	for i := range steps {
		sum = (sum*sum + i) ^ sum*sum*sum
	}
	runtime.KeepAlive(sum)
}

// reopen closes a listener and a locked file and opens them again, until it is killed. It keeps to one core
// and never sleeps, so a checkpoint's helper is late to run.
func reopen() {
	var cores unix.CPUSet
	Check(unix.SchedGetaffinity(0, &cores))
	for core := os.Getpid() % cores.Count(); cores.Count() > 1; core = (core + 1) % 1024 {
		cores.Clear(core)
	}
	Check(unix.SchedSetaffinity(0, &cores))
	fmt.Println("running")
	for {
		listener := Must(net.Listen("unix", fmt.Sprint("@reopen-", os.Getpid())))
		file := Must(os.OpenFile("lock", os.O_RDONLY|os.O_CREATE, 0o600))
		Check(syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB))
		compute(500_000)
		Check(file.Close())
		Check(listener.Close())
	}
}

// manyFiles has 3,000 descriptors of one file, and appends to it through the last until it is killed.
func manyFiles() {
	var files []*os.File
	path := fmt.Sprint("/proc/self/fd/", Must(unix.MemfdCreate("segment", 0))) // no write waits for a disk
	for range 3000 {
		files = append(files, Must(os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)))
	}
	fmt.Println("running")
	for {
		Must(files[len(files)-1].WriteString("."))
		compute(20_000)
	}
}

// cpuOfWaits is the CPU time of many short waits, made by the newest goroutine.
func cpuOfWaits() time.Duration {
	used := func() time.Duration {
		var t unix.Timespec
		Check(unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t))
		return time.Duration(t.Nano())
	}
	before := used()
	Together(1, func(int) {
		for range 2000 {
			_ = syscall.Nanosleep(&syscall.Timespec{Nsec: 1}, nil) // a signal may cut it short
		}
	})
	return used() - before
}

func manyGoroutines() {
	debug.SetGCPercent(-1)
	few, never := cpuOfWaits(), make(chan bool)
	var blocked atomic.Int32
	const many = 100_000
	for range many {
		go func() {
			blocked.Add(1)
			<-never
		}()
	}
	for blocked.Load() < many {
		runtime.Gosched()
	}
	crowded := cpuOfWaits()
	Assert(crowded < 10*few+time.Second, "waiting took %v of CPU time beside %d blocked goroutines, and %v alone", crowded, many, few)
	fmt.Println("done")
}

type node struct {
	left, right *node
	_           [32]byte
}

func tree(depth int) *node {
	if depth == 0 {
		return &node{}
	}
	return &node{left: tree(depth - 1), right: tree(depth - 1)}
}

var latest atomic.Pointer[[]byte]

// withinLimit has 100 MB of small objects and handlers that allocate quickly, so that Go's limiter stops
// the assists. After four more collections it prints the largest heap, in MB.
func withinLimit() {
	debug.SetMemoryLimit(250 << 20)
	cache := tree(20)
	var limited, largest atomic.Uint64
	Together(20, func(int) {
		samples := []metrics.Sample{{Name: "/gc/limiter/last-enabled:gc-cycle"}, {Name: "/gc/cycles/total:gc-cycles"}, {Name: "/memory/classes/heap/objects:bytes"}}
		for done := false; !done; time.Sleep(2 * time.Millisecond) {
			buffer := make([]byte, 1<<20)
			for i := 0; i < len(buffer); i += 4096 {
				buffer[i] = 1
			}
			latest.Store(&buffer)
			metrics.Read(samples)
			limited.CompareAndSwap(0, samples[0].Value.Uint64())
			largest.Store(max(largest.Load(), samples[2].Value.Uint64()))
			done = samples[1].Value.Uint64() >= 40 || limited.Load() != 0 && samples[1].Value.Uint64() >= limited.Load()+4
		}
	})
	fmt.Println(largest.Load() >> 20)
	runtime.KeepAlive(cache)
}

// overLimit keeps replacing the objects of a live heap that is above its memory limit, until Go's limiter has been on
// for some cycles. It prints the heap's peak, in percent of what is live.
func overLimit() {
	type object struct {
		_ *object
		_ [1000]byte
	}
	var live [32][1024]*object
	for i := range len(live) * len(live[0]) {
		live[i%len(live)][i/len(live)] = new(object)
	}
	runtime.GC()
	var before runtime.MemStats
	runtime.ReadMemStats(&before)
	debug.SetMemoryLimit(24 << 20)
	var limited, largest atomic.Uint64
	Together(len(live), func(id int) {
		samples := []metrics.Sample{{Name: "/gc/limiter/last-enabled:gc-cycle"}, {Name: "/gc/cycles/total:gc-cycles"}, {Name: "/memory/classes/heap/objects:bytes"}}
		for i := 0; ; i++ {
			live[id][i%len(live[id])] = new(object)
			if i%64 != 0 {
				continue
			}
			metrics.Read(samples)
			limited.CompareAndSwap(0, samples[0].Value.Uint64())
			largest.Store(max(largest.Load(), samples[2].Value.Uint64()))
			if cycles := samples[1].Value.Uint64(); cycles >= 500 || limited.Load() != 0 && cycles >= limited.Load()+8 {
				return
			}
		}
	})
	fmt.Println(100 * largest.Load() / before.HeapAlloc)
}

// fixedPool has workers whose queue is never empty, so they never block. They answer over a connection
// until the process has more than one core.
func fixedPool() {
	const workers = 16
	listener := Must(net.Listen("tcp", "127.0.0.1:0"))
	client := Must(net.Dial("tcp", listener.Addr().String()))
	server := Must(listener.Accept())
	var warm atomic.Int32
	for range workers {
		go func() {
			for range 200 {
				runtime.Gosched() // as after a long time of such work
			}
			warm.Add(1)
			for {
				compute(100_000)
				Must(server.Write([]byte{0}))
			}
		}()
	}
	for warm.Load() < workers {
		time.Sleep(time.Millisecond)
	}
	for buffer := make([]byte, 1); Cores() == 1; {
		Must(client.Read(buffer))
	}
}

// A largeHeap shows whether a child was given a copy of the page tables: the next write to each page then faults.
type largeHeap []byte

func newLargeHeap() largeHeap {
	heap := make(largeHeap, 48<<20)
	heap.writesFault()
	return heap
}

func (heap largeHeap) writesFault() bool {
	var before, after syscall.Rusage
	Check(syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	for at := 0; at < len(heap); at += 4096 {
		heap[at]++
	}
	Check(syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	return after.Minflt-before.Minflt > 1000
}

func startChildren() {
	// These descriptors are out of order, so the child must move them, and notes that in a list.
	echo := exec.Command("sh", "-c", "echo $$")
	echo.ExtraFiles = []*os.File{os.Stderr, os.Stdin, os.Stdout, os.Stdin, os.Stdin}
	fmt.Printf("%s", Must(echo.Output()))
	Assert(exec.Command("./no-such-program").Run() != nil, "a missing program ran")
}

// largeParent starts children until it is killed.
func largeParent() {
	heap := newLargeHeap()
	for copied := true; copied; copied = heap.writesFault() { // a checkpoint also makes writes fault, but not in every round
		startChildren()
	}
	for fmt.Println("running"); ; time.Sleep(20 * time.Millisecond) {
		startChildren()
		runtime.KeepAlive(heap)
	}
}

func largeParentOnAllCores() {
	heap := newLargeHeap()
	// The process may return to one core, and take a checkpoint, at any time. So only rounds on all cores count.
	// A copy always makes the writes fault, so no number of rounds can hide one.
	for round, clean := 0, 0; clean < 5; round++ {
		Assert(round < 200, "each child was given a copy of the page tables")
		for Cores() == 1 {
			time.Sleep(time.Millisecond)
		}
		heap.writesFault()
		spread := Cores() > 1
		startChildren()
		if faults := heap.writesFault(); spread && Cores() > 1 {
			if clean++; faults {
				clean = 0
			}
		}
	}
}

// manyParentsOnAllCores starts children from several goroutines, while others collect garbage and make calls.
func manyParentsOnAllCores() {
	heap := newLargeHeap()
	go func() {
		for ; ; runtime.GC() {
			Must(os.ReadFile("/proc/self/statm"))
		}
	}()
	Together(4, func(parent int) {
		for round := range 25 {
			want := fmt.Sprintln(parent, round)
			got := Must(exec.Command("echo", "-n", want).Output())
			Assert(string(got) == want, "a child printed %q, and not %q", got, want)
		}
	})
	runtime.KeepAlive(heap)
}

// largeParentWithClone3 asks for a time namespace. As with UseCgroupFD, Go then calls clone3.
func largeParentWithClone3() {
	heap := newLargeHeap()
	for round, copied := 0, true; copied; round, copied = round+1, heap.writesFault() { // a checkpoint also makes writes fault
		Assert(round < 200, "each child was given a copy of the page tables")
		pidfd := -1
		child := exec.Command("sh", "-c", "exit 7")
		child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWTIME, PidFD: &pidfd}
		_ = child.Run() // its status is checked below
		Assert(child.ProcessState.ExitCode() == 7 && pidfd > 2, "the child ended with %v, and its pidfd is %d", child.ProcessState, pidfd)
		Check(syscall.Close(pidfd))
	}
}

// flood has a large heap until it is killed. When a file appears, it reads 32 MB.
func flood() {
	heap := newLargeHeap()
	fmt.Println("running")
	awaitOrder("flood")
	zeros := Must(os.Open("/dev/zero"))
	for range 512 {
		Must(zeros.Read(heap[:64<<10]))
	}
	fmt.Println("flooded")
	time.Sleep(time.Hour)
	runtime.KeepAlive(heap)
}

// grow takes 96 MB when a file appears, and keeps it until it is killed.
func grow() {
	fmt.Println("running")
	awaitOrder("grow")
	heaps := []largeHeap{newLargeHeap(), newLargeHeap()}
	time.Sleep(time.Hour)
	runtime.KeepAlive(heaps)
}

func awaitOrder(file string) {
	for _, err := os.Stat(file); err != nil; _, err = os.Stat(file) {
		time.Sleep(10 * time.Millisecond)
	}
}
