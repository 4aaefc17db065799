package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"

	. "example.com/programs/program"
)

// executesItself replaces its program with itself, as a service does to reload.
func executesItself(context.Context) {
	const second = "SECOND_LIFE"
	if os.Getenv(second) != "" {
		fmt.Println("second life")
		return
	}
	Check(syscall.Exec(Must(os.Executable()), os.Args, append(os.Environ(), second+"=1")))
}

// handsOver starts its own program as a child, as a graceful restart does. Each ends with
// its input, which for the child is descriptor 3.
func handsOver(context.Context) {
	input := os.Stdin
	if os.Getenv("SUCCESSOR") != "" {
		fmt.Println("the child is running")
		input = os.NewFile(3, "input")
	} else {
		child := exec.Command(os.Args[0], os.Args[1:]...)
		if script := os.Getenv("THROUGH_SHELL"); script != "" {
			child = exec.Command("/bin/sh", append([]string{"-c", script}, os.Args...)...)
		}
		child.Env, child.Stdout, child.ExtraFiles = append(os.Environ(), "SUCCESSOR=1"), os.Stdout, []*os.File{os.NewFile(3, "input")}
		Check(child.Start())
	}
	_, _ = input.Read(make([]byte, 1)) // the end of the input will do
}

// The program "closer" closes the descriptors that it may have inherited, before Go's poller has any.
func init() {
	for fd := 3; fd < 1024 && os.Args[len(os.Args)-1] == "closer"; fd++ {
		_ = syscall.Close(fd) // most are not open
	}
	if os.Getenv("CLOSE_RANGE") != "" {
		const closeRange = 436
		_, _, errno := syscall.Syscall(closeRange, 3, 1<<32-1, 0)
		Assert(errno == 0, "close_range: %v", errno)
	}
	for fd := 3; fd < 10 && os.Getenv("DUP2") != ""; fd++ {
		Check(syscall.Dup2(0, fd))
	}
}

// With LIST_BELOW set, any program just lists its open descriptors below that number.
func init() {
	if os.Getenv("LIST_BELOW") == "" {
		return
	}
	for fd := range Must(strconv.Atoi(os.Getenv("LIST_BELOW"))) {
		if syscall.Fstat(fd, new(syscall.Stat_t)) == nil {
			fmt.Println(fd)
		}
	}
	os.Exit(0)
}

// closesDescriptors runs until its input ends.
func closesDescriptors(context.Context) {
	fmt.Println("closed")
	_, _ = os.Stdin.Read(make([]byte, 1))
}

// daemon is started with no standard descriptors, and writes to a file what it finds in their place.
func daemon(context.Context) {
	var found []byte
	for fd := range 3 {
		found = fmt.Appendln(found, Must(os.Readlink(fmt.Sprint("/proc/self/fd/", fd))))
	}
	Check(os.WriteFile("standard", found, 0o600))
}
