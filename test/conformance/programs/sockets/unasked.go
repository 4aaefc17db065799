package main

import (
	"fmt"
	"net"
	"syscall"
	"time"

	. "example.com/programs/program"
)

// unasked has traffic in each way that never asks for the peer's address. Each way has a loopback address of its own.
func unasked() {
	socket := func(kind int) int { return Must(syscall.Socket(syscall.AF_INET, kind, 0)) }
	bound := func(kind int, host byte) (int, syscall.Sockaddr) {
		fd := socket(kind)
		Check(syscall.Bind(fd, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 1, host}}))
		return fd, Must(syscall.Getsockname(fd))
	}
	listening := func(host byte) (int, syscall.Sockaddr) {
		fd, address := bound(syscall.SOCK_STREAM, host)
		Check(syscall.Listen(fd, 1))
		return fd, address
	}
	text := []byte("hello")

	_, address := bound(syscall.SOCK_DGRAM, 1)
	Check(syscall.Sendto(socket(syscall.SOCK_DGRAM), text, 0, address))
	_, address = bound(syscall.SOCK_DGRAM, 2)
	Check(syscall.Sendmsg(socket(syscall.SOCK_DGRAM), text, nil, address, 0))

	listener, address := listening(3)
	client, _ := bound(syscall.SOCK_STREAM, 4)
	Check(syscall.Connect(client, address))
	Must(syscall.Write(client, text))
	accepted, _, _ := syscall.Syscall6(syscall.SYS_ACCEPT4, uintptr(listener), 0, 0, 0, 0, 0)
	fmt.Println(Must(syscall.Read(int(accepted), text)))

	_, address = listening(5)
	client = socket(syscall.SOCK_STREAM | syscall.SOCK_NONBLOCK)
	_ = syscall.Connect(client, address) // it is in progress
	for _, err := syscall.Write(client, text); err != nil; _, err = syscall.Write(client, text) {
		time.Sleep(time.Millisecond)
	}

	server := Must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	client, _ = bound(syscall.SOCK_DGRAM, 6)
	Check(syscall.Sendto(client, text, 0, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: server.LocalAddr().(*net.UDPAddr).Port}))
	fmt.Println(Must(server.Read(text)))
}
