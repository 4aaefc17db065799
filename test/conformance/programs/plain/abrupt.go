package main

import (
	"context"
	"net"
	"os"
	"runtime"

	. "example.com/programs/program"
)

// endsAbruptly makes a call, and exits while a goroutine is ready that must not run.
func endsAbruptly(context.Context) {
	runtime.GOMAXPROCS(1)
	Must(net.Dial("tcp", Must(net.Listen("tcp", "127.0.0.1:0")).Addr().String()))
	runtime.Gosched() // for a new time slice
	go func() { panic("the program went on after its exit") }()
	os.Exit(7)
}
