package main

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"
	"unsafe"

	. "example.com/programs/program"
)

func awaitFile(name string) {
	for _, err := os.Stat(name); err != nil; _, err = os.Stat(name) {
		time.Sleep(time.Millisecond)
	}
}

func awaitTurnToPrint() {
	Check(os.WriteFile("ready", nil, 0o600))
	awaitFile("print")
}

// slowPrints prints by stdout, and once that write has blocked, by two more descriptors.
func slowPrints() {
	descriptors := []int{1, Must(syscall.Dup(1)), Must(syscall.Dup(1))}
	awaitTurnToPrint()
	var printing sync.WaitGroup
	for i, fd := range descriptors {
		line := fmt.Appendln(nil, "line", i)
		printing.Go(func() { Must(syscall.Write(fd, line)) })
		time.Sleep(50 * time.Millisecond)
	}
	printing.Wait()
}

func slowPrintln() {
	awaitTurnToPrint()
	time.AfterFunc(100*time.Millisecond, func() { Check(os.WriteFile("ran", nil, 0o600)) })
	println("done")
}

// duringSlowPrints does something, on the file "next", while three writes to stderr wait for their file.
func duringSlowPrints(do func()) func() {
	return func() {
		descriptors := []int{2, Must(syscall.Dup(2)), 2}
		awaitTurnToPrint()
		var printing sync.WaitGroup
		for i, fd := range descriptors {
			line := fmt.Appendln(nil, "line", i)
			printing.Go(func() {
				if n := Must(syscall.Write(fd, line)); n != len(line) {
					os.Exit(1)
				}
			})
			time.Sleep(50 * time.Millisecond)
		}
		awaitFile("next")
		// A raw call lets no poll in, so the writes are still to be collected however soon the test releases them.
		_, _, _ = syscall.RawSyscall(syscall.SYS_MKDIRAT, ^uintptr(99), uintptr(unsafe.Pointer(unsafe.StringData("doing\x00"))), 0o700) // the test waits for it
		do()
		printing.Wait()
	}
}

func rawPrint(fd int) {
	line := []byte("after\n")
	unparkedCall(syscall.SYS_WRITE, uintptr(fd), uintptr(unsafe.Pointer(&line[0])), uintptr(len(line))) // the test reads the file
}

func rawPrintByADuplicate() { rawPrint(Must(syscall.Dup(2))) }

// longLine prints a line that no pipe holds, and exits on the file "next" even if that write is waiting.
func longLine() {
	go fmt.Println(strings.Repeat("0123456789", 250_000))
	awaitFile("next")
	for i := range 20 { // these preemption checks come after its last event
		_ = fmt.Sprint(i)
	}
}

// linesToBothStreams prints 200 lines to each stream at once.
func linesToBothStreams() {
	var printing sync.WaitGroup
	for letter, stream := range map[string]*os.File{"o": os.Stdout, "e": os.Stderr} {
		printing.Go(func() {
			for range 200 {
				fmt.Fprintln(stream, strings.Repeat(letter, 3000))
			}
		})
	}
	awaitFile("next")
	Check(os.WriteFile("ran", nil, 0o600))
	printing.Wait()
}

// repeatUntilNext calls f until there is a file "next".
func repeatUntilNext(f func()) {
	for _, err := os.Stat("next"); err != nil; _, err = os.Stat("next") {
		for range 100 {
			f()
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// overfillStdout prints without blocking, and drops the lines that do not fit.
func overfillStdout() {
	Check(syscall.SetNonblock(1, true))
	line := []byte(strings.Repeat("x", 99) + "\n")
	repeatUntilNext(func() {
		n, err := syscall.Write(1, line)
		Assert(n == len(line) || err == syscall.EAGAIN, "a line is printed or refused")
	})
}

func redialNobody() {
	fd := Must(syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_NONBLOCK, 0))
	repeatUntilNext(func() {
		Assert(syscall.Connect(fd, &syscall.SockaddrUnix{Name: "nobody"}) == syscall.ENOENT, "there is no such socket")
	})
}
