package main

import (
	"os"
	"syscall"
	"time"

	. "example.com/programs/program"
)

// twoSlowPrints prints by two descriptors at once, when it is told to.
func twoSlowPrints() {
	descriptors := []int{1, Must(syscall.Dup(1))}
	Check(os.WriteFile("ready", nil, 0o600))
	for _, err := os.Stat("print"); err != nil; _, err = os.Stat("print") {
		time.Sleep(time.Millisecond)
	}
	Together(2, func(i int) { Must(syscall.Write(descriptors[i], []byte("done\n"))) })
}
