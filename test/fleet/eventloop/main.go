// Eventloop echoes lines from an epoll loop of its own, as gnet's servers do, or asks such a server and prints how long each answer took.
package main

import (
	"bufio"
	"fmt"
	"log"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
)

func main() {
	role, address := os.Args[1], netip.MustParseAddrPort(os.Args[2])
	switch role {
	case "level", "twosets":
		serve(address, syscall.EPOLLIN)
	case "exclusive":
		serve(address, syscall.EPOLLIN|1<<28)
	case "blocking":
		serveBlocking(address)
	case "oneshot":
		serve(address, syscall.EPOLLIN|syscall.EPOLLONESHOT)
	case "edge":
		serve(address, syscall.EPOLLIN|syscall.EPOLLRDHUP|1<<31)
	}
	for range time.Tick(100 * time.Millisecond) {
		if conn, err := net.Dial("tcp", address.String()); err == nil {
			fmt.Printf("ended=%q\n", ask(conn))
			conn.Close()
		}
	}
}

func ask(conn net.Conn) error {
	for answers := bufio.NewReader(conn); ; time.Sleep(50 * time.Millisecond) {
		began := time.Now()
		fmt.Fprintln(conn, "hello")
		if _, err := answers.ReadString('\n'); err != nil {
			return err
		}
		fmt.Printf("took=%v\n", time.Since(began))
	}
}

func serve(address netip.AddrPort, interest uint32) {
	listener := must(syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_NONBLOCK, 0))
	check(syscall.Bind(listener, &syscall.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}))
	check(syscall.Listen(listener, 16))
	epoll, second := must(syscall.EpollCreate1(0)), must(syscall.EpollCreate1(0))
	watch := func(fd int) {
		if os.Args[1] == "twosets" {
			check(syscall.EpollCtl(second, syscall.EPOLL_CTL_ADD, fd, &syscall.EpollEvent{Events: interest}))
		}
		check(syscall.EpollCtl(epoll, syscall.EPOLL_CTL_ADD, fd, &syscall.EpollEvent{Events: interest, Fd: int32(fd)}))
	}
	watch(listener)
	events, idle := make([]syscall.EpollEvent, 1), 0
	for {
		if n, _ := syscall.EpollWait(epoll, events, -1); n < 1 {
			continue
		}
		if interest&syscall.EPOLLONESHOT != 0 {
			check(syscall.EpollCtl(epoll, syscall.EPOLL_CTL_MOD, int(events[0].Fd), &syscall.EpollEvent{Events: interest, Fd: events[0].Fd}))
		}
		if fd := int(events[0].Fd); fd == listener {
			for conn, _, err := syscall.Accept4(fd, syscall.SOCK_NONBLOCK); err == nil; conn, _, err = syscall.Accept4(fd, syscall.SOCK_NONBLOCK) {
				watch(conn)
			}
		} else if idle++; echo(fd) {
			idle = 0
		} else if idle == 100 {
			fmt.Println("spinning=true")
		}
	}
}

// serveBlocking serves one connection at a time.
func serveBlocking(address netip.AddrPort) {
	listener := must(syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0))
	check(syscall.Bind(listener, &syscall.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}))
	check(syscall.Listen(listener, 16))
	for {
		if conn, _, err := syscall.Accept(listener); err == nil {
			echo(conn)
		}
	}
}

// echo empties a socket, and reports whether there was anything to do.
func echo(fd int) (busy bool) {
	for b := make([]byte, 100); ; busy = true {
		n, err := syscall.Read(fd, b)
		if err == syscall.EAGAIN { //nolint:errorlint // it is never wrapped
			return busy
		}
		if n <= 0 {
			check(syscall.Close(fd))
			return true
		}
		_, _ = syscall.Write(fd, b[:n]) // the next read tells of a failure
	}
}

func must(fd int, err error) int {
	check(err)
	return fd
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
