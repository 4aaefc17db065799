package main

import (
	"fmt"
	"net"
	"runtime"
	"sync/atomic"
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
// The handlers synchronise too often to be offloaded.
func twoCallers() {
	var steps atomic.Int64
	handler := func() {
		for range 100_000 {
			compute(50)
			steps.Add(1)
		}
	}
	Together(2, func(int) {
		callInTurn(handler, func() bool { return Cores() == 1 })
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

// longRunQueue always has 64 goroutines that want a thread, beside a few requests. It never ends.
func longRunQueue() {
	for range 64 {
		turn := make(chan int)
		for range 2 {
			go func() {
				for n := range turn {
					turn <- n + 1
				}
			}()
		}
		go func() { turn <- 0 }()
	}
	callInTurn(func() { time.Sleep(20 * time.Millisecond) }, func() bool { return true })
}
