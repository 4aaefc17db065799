package main

import (
	"fmt"
	"net"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	. "example.com/programs/program"
)

// rawRead checks idle connections as database drivers do. One that has been closed must not seem open.
func rawRead() {
	wrong := 0
	for range 20 {
		client, server := pair("unix")
		fd, b := descriptor(client), make([]byte, 1)
		_, before := syscall.Read(fd, b)
		Check(server.Close())
		if n, err := syscall.Read(fd, b); before != syscall.EAGAIN || n != 0 || err != nil {
			wrong++
		}
		Check(client.Close())
	}
	fmt.Println("wrong", wrong)
}

// batches sends five datagrams in one call, of which the fourth is refused, and receives the rest in one.
func batches() {
	fds := Must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM, 0))
	var messages [5]struct {
		unix.Msghdr
		size uint32
	}
	var buffers [5][8]byte
	for i := range messages {
		buffers[i][0] = 'a' + byte(i)
		messages[i].Iov, messages[i].Iovlen = &unix.Iovec{Base: &buffers[i][0], Len: uint64(i + 1)}, 1
	}
	call := func(nr uintptr, fd int, count, flags uintptr, timeout *unix.Timespec) {
		n, _, errno := unix.Syscall6(nr, uintptr(fd), uintptr(unsafe.Pointer(&messages)), count, flags, uintptr(unsafe.Pointer(timeout)), 0)
		fmt.Printf("moved %d %d %d %c\n", int(n), errno, messages[2].size, buffers[2][0])
		messages[2].size = 0
	}
	messages[3].Name, messages[3].Namelen = &buffers[0][0], 1
	call(unix.SYS_SENDMMSG, fds[0], 5, 0, nil)
	messages[3].Name, messages[3].Namelen, buffers[2][0] = nil, 0, '-'
	call(unix.SYS_RECVMMSG, fds[1], 5, unix.MSG_WAITFORONE, nil)
	call(unix.SYS_RECVMMSG, fds[1], 5, unix.MSG_DONTWAIT, nil)
	call(unix.SYS_SENDMMSG, fds[0], 5, 0, nil)
	call(unix.SYS_RECVMMSG, fds[1], 5, 0, &unix.Timespec{})
	call(unix.SYS_RECVMMSG, fds[1], 4, 0, nil)
}

// unixCalls makes one exchange on each of some connections.
func unixCalls() {
	l := listen("unix")
	for range 3 {
		client := dial(l)
		write(client, "request")
		server := Must(l.Accept())
		read(server)
		write(server, "reply")
		read(client)
		runtime.KeepAlive([]net.Conn{client, server})
	}
}
