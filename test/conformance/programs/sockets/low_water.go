package main

import (
	"fmt"
	"net"
	"os"
	"syscall"
	"time"

	. "example.com/programs/program"
)

// bigWrite writes a byte and prints its descriptor. Once the file "write" exists, it makes a large write
// for which its buffer has room.
func bigWrite(lowWater bool) {
	const tcpNotSentLowWater = 25
	c := Must(net.Dial("tcp", Address())).(*net.TCPConn)
	Check(c.SetWriteBuffer(200_000))
	Must(c.Write([]byte{1}))
	fmt.Println(descriptor(c))
	for _, err := os.Stat("write"); err != nil; _, err = os.Stat("write") {
		time.Sleep(5 * time.Millisecond)
	}
	if lowWater {
		Check(syscall.SetsockoptInt(descriptor(c), syscall.IPPROTO_TCP, tcpNotSentLowWater, 1))
	}
	Must(c.Write(Noise(190_000)))
	Check(c.Close())
}
