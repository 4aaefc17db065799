package main

import (
	"fmt"
	"net"
	"syscall"
	"time"
	"unsafe"

	. "example.com/programs/program"
)

// pinned keeps on the heap what is known only by its address.
var pinned []any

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

	vector := syscall.Iovec{Base: &text[0], Len: uint64(len(text))}
	header := syscall.Msghdr{Iov: &vector, Iovlen: 1, Namelen: 7}
	for i, call := range [][3]uintptr{
		{syscall.SYS_READ, uintptr(unsafe.Pointer(&text[0])), uintptr(len(text))},
		{syscall.SYS_READV, uintptr(unsafe.Pointer(&vector)), 1},
		{syscall.SYS_RECVFROM, uintptr(unsafe.Pointer(&text[0])), uintptr(len(text))},
		{syscall.SYS_RECVMSG, uintptr(unsafe.Pointer(&header)), 0},
	} {
		pinned = append(pinned, &text[0], &vector, &header)
		server, address := bound(syscall.SOCK_DGRAM, 100)
		client, _ = bound(syscall.SOCK_DGRAM, byte(7+i))
		Check(syscall.Sendto(client, []byte("howdy"), 0, address))
		n, _, errno := syscall.Syscall6(call[0], uintptr(server), call[1], call[2], 0, 0, 0)
		Assert(n == 5 && string(text) == "howdy" && header.Namelen == 7, "call %d read %d bytes, %q, with a name of %d: %v", call[0], n, text, header.Namelen, errno)
		clear(text)
	}
}
