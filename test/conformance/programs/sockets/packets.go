package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	. "example.com/programs/program"
)

// packets passes packets that are large, that queue, that do not fit their reads, and that are empty.
func packets() {
	b := make([]byte, 256<<10)
	for _, network := range []string{"unix", "unixpacket"} {
		client, server := pair(network)
		write(client, "who")
		n, _, flags, from, err := server.(*net.UnixConn).ReadMsgUnix(b, nil)
		fmt.Println(n, flags, from, err)
	}
	for _, odd := range []string{"", "too long", strings.Repeat("x", 150<<10)} {
		client, server := pair("unixpacket")
		for _, room := range []int{3, len(b)} {
			write(client, "one")
			write(client, odd)
			write(client, "whole")
			for _, size := range []int{3, room} {
				n, err := server.Read(b[:size])
				fmt.Printf("read %.20q %d %v\n", b[:n], n, err)
			}
			read(server)
		}
	}
}

// discarded drops a packet by a read with no room. The next is as long, and begins alike.
func discarded() {
	client, server := pair("unixpacket")
	b := make([]byte, 1024)
	for _, end := range []string{"first", "other", "third"} {
		write(client, strings.Repeat("x", 600)+end)
	}
	fmt.Printf("%s\n", b[600:Must(server.Read(b))])
	Check(Must(server.(*net.UnixConn).SyscallConn()).Control(func(fd uintptr) {
		fmt.Println(syscall.Recvfrom(int(fd), nil, 0))
	}))
	fmt.Printf("%s\n", b[600:Must(server.Read(b))])
}

// longPackets passes packets that no record can hold. Where the kernel allows no such buffer, their writes fail.
func longPackets() {
	b := make([]byte, 16<<20)
	for _, kind := range []int{syscall.SOCK_SEQPACKET, syscall.SOCK_DGRAM} {
		var ends [2]*net.UnixConn
		for i, fd := range Must(syscall.Socketpair(syscall.AF_UNIX, kind, 0)) {
			f := os.NewFile(uintptr(fd), "end")
			ends[i] = Must(net.FileConn(f)).(*net.UnixConn)
			Check(f.Close())
		}
		Check(ends[0].SetWriteBuffer(2 << 20))
		for _, size := range []int{5, 1<<20 + 1, 1 << 20, 3 << 19} {
			n, err := ends[0].Write(b[:size])
			if fmt.Println("wrote", n, err); err == nil {
				fmt.Println(ends[1].Read(b))
			}
			n, _, err = ends[0].WriteMsgUnix(b[:size], nil, nil)
			if fmt.Println("sent", n, err); err == nil {
				n, _, flags, _, err := ends[1].ReadMsgUnix(b, nil)
				fmt.Println(n, flags, err)
			}
		}
		fmt.Println(ends[0].WriteMsgUnix(b, nil, nil))
	}
}

// roomyReads reads short packets into more room than a record has.
func roomyReads() {
	client, server := pair("unixpacket")
	b := make([]byte, 2<<20)
	for range 3 {
		time.AfterFunc(time.Millisecond, func() { Must(client.Write([]byte("short"))) })
		fmt.Printf("%s\n", b[:Must(server.Read(b))])
	}
}

// packetServer prints the two packets of each connection, and echoes the first.
func packetServer(ctx context.Context) {
	l := listen("unixpacket")
	defer Listen().Close() // which starts the client
	context.AfterFunc(ctx, func() { os.Exit(0) })
	for b := make([]byte, 128<<10); ; {
		c := Must(l.Accept())
		first := string(b[:Must(c.Read(b))])
		fmt.Println(first, Must(c.Read(b)))
		Must(c.Write([]byte(first)))
		Check(c.Close())
	}
}

func packetClient(context.Context) {
	for i := range 30 {
		c := Must(net.Dial("unixpacket", "socket"))
		Must(fmt.Fprint(c, "call ", i))
		Must(c.Write(make([]byte, 100_000)))
		read(c)
		Check(c.Close())
		time.Sleep(10 * time.Millisecond)
	}
}

// peekServer measures, peeks at and truncates the first packet of each connection, and then reads an empty one and a last.
func peekServer(ctx context.Context) {
	l := listen("unixpacket")
	defer Listen().Close() // which starts the client
	context.AfterFunc(ctx, func() { os.Exit(0) })
	for b := make([]byte, 64); ; {
		c := Must(l.Accept()).(*net.UnixConn)
		peek := func(b []byte, flags int) (n int) {
			Check(Must(c.SyscallConn()).Read(func(fd uintptr) bool {
				n, _, _ = syscall.Recvfrom(int(fd), b, syscall.MSG_PEEK|flags)
				return n >= 0
			}))
			return n
		}
		said := fmt.Sprint(peek(b[:2], 0), peek(nil, syscall.MSG_TRUNC))
		for _, room := range []int{4, len(b), len(b)} {
			n, _, flags, _, _ := c.ReadMsgUnix(b[:room], make([]byte, 32))
			said += fmt.Sprintf(" %q %v", b[:n], flags&syscall.MSG_TRUNC != 0)
		}
		fmt.Println(said)
		Must(c.Write([]byte("done")))
		Check(c.Close())
	}
}

func peekClient(context.Context) {
	for range 20 {
		c := Must(net.Dial("unixpacket", "socket"))
		for _, packet := range []string{"too long", "", "last"} {
			Must(c.Write([]byte(packet)))
		}
		read(c)
		Check(c.Close())
		time.Sleep(10 * time.Millisecond)
	}
}

// fileServer answers the second request of each connection through a blocking descriptor, which ends its tags.
func fileServer(ctx context.Context) {
	l := Listen()
	context.AfterFunc(ctx, func() { os.Exit(0) })
	for b := make([]byte, 1); ; {
		c := Must(l.Accept())
		Must(c.Read(b))
		Must(c.Write([]byte("head")))
		Must(c.Read(b))
		f := Must(c.(*net.TCPConn).File())
		Check(syscall.SetNonblock(int(f.Fd()), false))
		Must(syscall.Write(int(f.Fd()), []byte("file")))
		Must(c.Read(b))
		Must(c.Write([]byte("tail")))
		Check(f.Close())
		Check(c.Close())
	}
}

func fileClient(context.Context) {
	for i := range 20 {
		c, b := Must(net.Dial("tcp", Address())), make([]byte, 12)
		for part := range slices.Chunk(b, 4) {
			Must(c.Write([]byte("?")))
			Must(io.ReadFull(c, part))
		}
		fmt.Println(i, string(b))
		Check(c.Close())
		time.Sleep(10 * time.Millisecond)
	}
}
