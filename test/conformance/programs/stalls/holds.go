package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	. "example.com/programs/program"
)

// slowChild starts a program whose file the test holds, while another goroutine awaits the test's word.
func slowChild() {
	defer runtime.KeepAlive(newLargeHeap()) // a small process forks, and does not wait
	Together(2, func(id int) {
		if id == 0 {
			Check(exec.Command("./child").Run())
			return
		}
		awaitFile("next")
		Check(os.WriteFile("ran", nil, 0o600))
	})
}

// printWhileHeld prints a line that must wait for its reader. Meanwhile it holds the thread, for as long as the test holds a lock.
func printWhileHeld() {
	lock := Must(os.Open("lock"))
	Together(2, func(id int) {
		if id == 0 {
			fmt.Print(strings.Repeat("x", 200_000))
			return
		}
		awaitFile("next")
		unparkedCall(syscall.SYS_FLOCK, lock.Fd(), syscall.LOCK_EX, 0)
	})
}

// readALot brings in a quarter of a ring once it is told to, and then waits to be ended.
func readALot() {
	fmt.Println("ready")
	awaitFile("next")
	zeros, buffer := Must(os.Open("/dev/zero")), make([]byte, 64<<10)
	for range 256 {
		Must(zeros.Read(buffer))
	}
	fmt.Println("done")
	time.Sleep(time.Hour)
}

var rate, total uint64

//go:noinline
func currentRate() uint64 { return rate }

// quietRace sums a variable that another goroutine keeps changing. The sum decides nothing.
func quietRace() {
	var summed atomic.Bool
	go func() {
		var sum uint64
		for range 200_000_000 {
			sum += currentRate()
		}
		total = sum
		summed.Store(true)
	}()
	for ; !summed.Load(); time.Sleep(50 * time.Microsecond) {
		rate++
	}
	fmt.Printf("%d\n", &total)
	awaitFile("next")
	runtime.KeepAlive(total)
}

// pingPong sends itself many short messages.
func pingPong() {
	listener := Must(net.Listen("unix", "socket"))
	client := Must(net.Dial("unix", "socket"))
	server, message := Must(listener.Accept()), []byte{0}
	for range 50_000 {
		Must(client.Write(message))
		Must(server.Read(message))
	}
}
