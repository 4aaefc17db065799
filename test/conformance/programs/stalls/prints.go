package main

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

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

func printlnDuringASlowPrint() {
	awaitTurnToPrint()
	var printing sync.WaitGroup
	printing.Go(func() { fmt.Fprintln(os.Stderr, "first") })
	awaitFile("next")
	println("second")
	printing.Wait()
}

func exitDuringASlowPrint() {
	awaitTurnToPrint()
	go fmt.Println("line")
	awaitFile("next")
}
