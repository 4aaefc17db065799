package main

import (
	"fmt"
	"net"
	"time"

	. "example.com/programs/program"
)

// firstListen prints how long it took to listen where other machines could dial.
func firstListen() {
	began := time.Now()
	Must(net.Listen("tcp", ":0"))
	fmt.Print(time.Since(began))
}

// firstBind prints how long it took to bind a UDP port that other machines could know of.
func firstBind() {
	for {
		l := listen("tcp") // only for a port's number
		began := time.Now()
		if _, err := net.ListenUDP("udp", &net.UDPAddr{Port: l.Addr().(*net.TCPAddr).Port}); err == nil {
			fmt.Print(time.Since(began))
			return
		}
	}
}
