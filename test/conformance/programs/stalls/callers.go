package main

import (
	"fmt"
	"net"
	"runtime"
	"time"

	. "example.com/programs/program"
)

// callInTurn calls a handler over a connection of its own, one request at a time, for as long as more says.
func callInTurn(handler func(), more func() bool) {
	listener := Must(net.Listen("tcp", "127.0.0.1:0"))
	client := Must(net.Dial("tcp", listener.Addr().String()))
	server := Must(listener.Accept())
	go func() {
		for b := []byte{0}; ; Must(server.Write(b)) {
			Must(server.Read(b))
			handler()
		}
	}()
	for b := []byte{0}; more(); Must(client.Read(b)) {
		Must(client.Write(b))
	}
	go func() { Must(client.Read([]byte{0})) }() // it stays open
}

// twoCallers each wait for the other's handler, until the process has more than one core.
func twoCallers() {
	Together(2, func(int) {
		callInTurn(func() { compute(5_000_000) }, func() bool { return runtime.GOMAXPROCS(0) == 1 })
	})
}

// backgroundWork has goroutines that wait for each other's computing, and collects garbage, beside short requests.
func backgroundWork() {
	results := make(chan *node)
	for range 2 {
		go func() {
			for {
				compute(5_000_000)
				results <- tree(10)
				time.Sleep(40 * time.Millisecond)
			}
		}()
	}
	go func() {
		for range results {
			runtime.GC()
		}
	}()
	began := time.Now()
	callInTurn(func() { time.Sleep(5 * time.Millisecond) }, func() bool { return time.Since(began) < 3*time.Second })
	fmt.Println("done")
}
