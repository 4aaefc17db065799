package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	. "example.com/programs/program"
)

// acquainted is a pair whose ends have heard from each other, so that their writes have tags.
func acquainted(network string) (client, server net.Conn) {
	client, server = pair(network)
	for _, ends := range [][2]net.Conn{{client, server}, {server, client}} {
		Check(ends[0].SetDeadline(time.Now().Add(time.Minute)))
		Must(io.WriteString(ends[0], "x"))
		Must(ends[1].Read(make([]byte, 1)))
	}
	return client, server
}

func rawConn(c net.Conn) syscall.RawConn { return Must(c.(syscall.Conn).SyscallConn()) }

// push sends a million bytes through a small buffer. The reader starts when the writer first waits.
// send reports how much it sent, and whether it takes the socket to be full.
func push(from, to net.Conn, send func(fd, left int) (n int, full bool)) {
	const size = 1_000_000
	Check(from.(*net.TCPConn).SetWriteBuffer(64 << 10))
	received, left := make(chan int64), size
	drain := sync.OnceFunc(func() {
		go func() { received <- Must(io.Copy(io.Discard, to)) }()
	})
	Check(rawConn(from).Write(func(fd uintptr) bool {
		for left > 0 {
			n, full := send(int(fd), left)
			if left -= max(n, 0); full {
				drain()
				break
			}
		}
		return left == 0
	}))
	drain()
	Check(from.(*net.TCPConn).CloseWrite())
	fmt.Println("received", <-received)
}

func copiedWrite() {
	client, server := acquainted("tcp")
	defer file(server).Close()
	push(server, client, func(fd, left int) (int, bool) {
		n, err := syscall.Write(fd, make([]byte, left))
		return n, err == syscall.EAGAIN
	})
}

func directSendfile() {
	client, server := acquainted("tcp")
	Check(os.WriteFile("source", make([]byte, 1_000_000), 0o600))
	source := Must(syscall.Open("source", syscall.O_RDONLY, 0))
	push(server, client, func(fd, left int) (int, bool) {
		n, err := syscall.Sendfile(fd, source, nil, left)
		return n, err == syscall.EAGAIN
	})
}

// shortWrite takes a short write to mean that the socket is full, as epoll(7) allows.
func shortWrite() {
	client, server := acquainted("tcp")
	push(server, client, func(fd, left int) (int, bool) {
		n, _ := syscall.Write(fd, make([]byte, left))
		return n, n < left
	})
}

// wholeWrites makes single calls that fit, but take over half of the socket's buffer.
func wholeWrites() {
	b := make([]byte, 80_000)
	for _, network := range []string{"unix", "tcp"} {
		client, server := acquainted(network)
		Check(syscall.SetsockoptInt(descriptor(client), syscall.SOL_SOCKET, syscall.SO_SNDBUF, 64<<10))
		fmt.Println("sendmsg", Must(syscall.SendmsgN(descriptor(client), b, nil, nil, 0)))
		Check(errors.Join(client.Close(), server.Close()))
	}
	client, server := acquainted("unix")
	defer server.Close()
	defer client.Close()
	Check(client.(*net.UnixConn).SetWriteBuffer(64 << 10))
	fmt.Println("write", Must(syscall.Write(descriptor(client), b)))
}

// partedWrites makes single calls of several buffers that overfill the socket, and resumes each where it ended.
func partedWrites() {
	client, server := acquainted("tcp")
	addToOwnEpoll(descriptor(client))
	Check(client.(*net.TCPConn).SetWriteBuffer(32 << 10))
	all, got := Noise(3_000_000), make(chan []byte)
	go func() { got <- Must(io.ReadAll(server)) }()
	left := all
	Check(rawConn(client).Write(func(fd uintptr) bool {
		for len(left) > 0 {
			size := min(len(left), 500_000)
			n, err := unix.SendmsgBuffers(int(fd), [][]byte{left[:size/50], left[size/50 : size/9], left[size/9 : size]}, nil, nil, 0)
			if err == nil {
				left = left[n:]
			}
			if err != nil || n < size { // a short write says that an edge will come
				return false
			}
		}
		return true
	}))
	Check(client.Close())
	fmt.Println("the same bytes:", bytes.Equal(<-got, all))
}

// twoWrites returns a connection that holds two writes, whose edges have passed.
func twoWrites() net.Conn {
	client, server := acquainted("tcp")
	write(client, "HEAD")
	write(client, "body")
	time.Sleep(50 * time.Millisecond)
	return server
}

// shortRead takes a short read to mean that the socket is empty.
func shortRead() {
	b, got := make([]byte, 100), 0
	Check(rawConn(twoWrites()).Read(func(fd uintptr) bool {
		n, _ := syscall.Read(int(fd), b[got:])
		got += max(n, 0)
		return got == 8
	}))
	fmt.Printf("read %q\n", b[:got])
}

func peekAt(c net.Conn, size int) {
	b := make([]byte, size)
	Check(rawConn(c).Read(func(fd uintptr) bool {
		n, _, _ := syscall.Recvfrom(int(fd), b, syscall.MSG_PEEK)
		return n == size
	}))
	fmt.Printf("peeked %q\n", b)
}

func readFull(c net.Conn, size int) {
	b := make([]byte, 100)
	fmt.Printf("read %q\n", b[:Must(io.ReadAtLeast(c, b, size))])
}

func widePeek() {
	c := twoWrites()
	peekAt(c, 8)
	readFull(c, 8)
}

func peekOffset() {
	const option = 42 // SO_PEEK_OFF
	client, server := acquainted("unix")
	write(client, "abcdef")
	Check(syscall.SetsockoptInt(descriptor(server), syscall.SOL_SOCKET, option, 0))
	peekAt(server, 2)
	peekAt(server, 2)
	readFull(server, 6)
}

// readMark leaves fewer bytes than SO_RCVLOWAT after the first write.
func readMark() {
	c := twoWrites()
	Check(syscall.SetsockoptInt(descriptor(c), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, 8))
	readFull(c, 8)
}

// urgent sends bytes on each side of an urgent mark, at which a read stops.
func urgent() {
	client, server := acquainted("tcp")
	Check(syscall.Sendto(descriptor(client), []byte("ip!"), syscall.MSG_OOB, nil))
	write(client, "ABOR")
	time.Sleep(50 * time.Millisecond) // for their edges to pass
	readFull(server, 6)
}

// onAllCores runs a program once the process has spread.
func onAllCores(program func()) func() {
	return func() {
		for sample := []metrics.Sample{{Name: "/sched/gomaxprocs:threads"}}; ; time.Sleep(time.Millisecond) {
			if metrics.Read(sample); sample[0].Value.Uint64() > 1 {
				break
			}
		}
		program()
	}
}
