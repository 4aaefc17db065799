// tl-blocking is a ledger, or a desk that sends it an order a few times a second, each on a connection of its own.
package main

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	role, address := os.Args[1], os.Args[2]
	if role == "ledger" {
		time.AfterFunc(700*time.Millisecond, func() { fmt.Println("warm") })
		l, booked := must(net.Listen("tcp", address)), map[string]bool{}
		for {
			c := must(l.Accept())
			order := string(must(io.ReadAll(c)))
			c.Close()
			if order != "" && booked[order] {
				fmt.Println("DOUBLE", order)
			}
			booked[order] = true
			fmt.Printf("booked %q\n", order)
		}
	}
	time.Sleep(time.Second)
	for i := 0; ; i++ {
		order := []byte(fmt.Sprint("ORDER-", i))
		if i == 12 {
			order = []byte("ORDER-11")
		}
		switch role {
		case "raw":
			fd, to := must(syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)), netip.MustParseAddrPort(address)
			must(0, syscall.Connect(fd, &syscall.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())}))
			must(syscall.Write(fd, order))
			syscall.Close(fd)
		case "file": // the old way to set an option
			c := must(net.Dial("tcp", address))
			f := must(c.(*net.TCPConn).File())
			syscall.SetsockoptInt(int(f.Fd()), syscall.IPPROTO_IP, syscall.IP_TOS, 0x10)
			f.Close()
			must(c.Write(order))
			c.Close()
		default:
			c := must(net.Dial("tcp", address))
			if role == "blocking" {
				must(c.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) { syscall.SetNonblock(int(fd), false) })
			}
			must(c.Write(order))
			c.Close()
		}
		time.Sleep(200 * time.Millisecond)
	}
}
