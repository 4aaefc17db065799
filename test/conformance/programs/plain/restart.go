package main

import (
	"context"
	"fmt"
	"os"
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

// daemon is started with no standard descriptors, and writes to a file what it finds in their place.
func daemon(context.Context) {
	var found []byte
	for fd := range 3 {
		found = fmt.Appendln(found, Must(os.Readlink(fmt.Sprint("/proc/self/fd/", fd))))
	}
	Check(os.WriteFile("standard", found, 0o600))
}
