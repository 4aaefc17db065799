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
// for which its buffer has room. It calls prepare just before.
func bigWrite(prepare func(fd int)) {
	c := Must(net.Dial("tcp", Address())).(*net.TCPConn)
	Check(c.SetWriteBuffer(200_000))
	Must(c.Write([]byte{1}))
	fmt.Println(descriptor(c))
	for _, err := os.Stat("write"); err != nil; _, err = os.Stat("write") {
		time.Sleep(5 * time.Millisecond)
	}
	prepare(descriptor(c))
	Must(c.Write(Noise(190_000)))
	Check(c.Close())
}

func lowerWater(fd int) {
	const tcpNotSentLowWater = 25
	Check(syscall.SetsockoptInt(fd, syscall.IPPROTO_TCP, tcpNotSentLowWater, 1))
}

func addToOwnEpoll(fd int) {
	Check(syscall.EpollCtl(Must(syscall.EpollCreate1(0)), syscall.EPOLL_CTL_ADD, fd, &syscall.EpollEvent{Events: syscall.EPOLLOUT}))
}
