package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	. "example.com/programs/program"
)

// copyingServer echoes through a copy of each connection, and passes what it reads through new pipes and socket pairs first.
func copyingServer(ctx context.Context) {
	original := Listen()
	accept(ctx, copyOf(Must(original.(*net.TCPListener).File()), net.FileListener), func(first net.Conn) {
		file := Must(first.(*net.TCPConn).File()) // which stays open, and is the later descriptor
		defer file.Close()
		second := copyOf(Must(first.(*net.TCPConn).File()), net.FileConn)
		defer second.Close()
		for buf := make([]byte, 8000); ; {
			n, err := first.Read(buf)
			if errors.Is(err, io.EOF) {
				return
			}
			Check(err)
			passThroughPairs(buf[:n])
			copyNewSockets()
			fmt.Println("served")
			Must(second.Write(buf[:n]))
		}
	})
}

func copyOf[T any](f *os.File, open func(*os.File) (T, error)) T {
	defer f.Close()
	return Must(open(f))
}

func copyNewSockets() {
	l := Must(net.Listen("tcp", "127.0.0.1:0")).(*net.TCPListener)
	Check(errors.Join(copyOf(Must(l.File()), net.FileListener).Close(), l.Close()))
	c := Must(net.ListenPacket("udp", "127.0.0.1:0")).(*net.UDPConn)
	again := copyOf(Must(c.File()), net.FilePacketConn).(*net.UDPConn)
	Assert(again.RemoteAddr() == nil, "a socket that is not connected has the peer %v", again.RemoteAddr())
	Check(errors.Join(again.Close(), c.Close()))
}

func passThroughPairs(b []byte) {
	blocking := func(socketType int) (*os.File, *os.File) {
		fds := Must(syscall.Socketpair(syscall.AF_UNIX, socketType, 0))
		return os.NewFile(uintptr(fds[0]), "one"), os.NewFile(uintptr(fds[1]), "other")
	}
	pass := func(r io.ReadCloser, w io.WriteCloser) {
		go func() {
			Must(w.Write(b))
			Check(w.Close())
		}()
		Assert(bytes.Equal(Must(io.ReadAll(r)), b), "bytes changed on their way through a %T", r)
		Check(r.Close())
	}
	r, w, err := os.Pipe()
	Check(err)
	pass(r, w)
	pass(blocking(syscall.SOCK_STREAM))
	r, w = blocking(syscall.SOCK_STREAM)
	pass(copyOf(r, net.FileConn), copyOf(w, net.FileConn))
}

// serialClient makes 50 requests, one at a time, on five connections. It then waits, so that a slower rerun can end too.
func serialClient(context.Context) {
	for range 5 {
		c := dial()
		for range 10 {
			sent, got := Noise(100), make([]byte, 100)
			Must(c.Write(sent))
			Must(io.ReadFull(c, got))
			Assert(bytes.Equal(got, sent), "sent %s and got %s", sum(sent), sum(got))
		}
		Check(c.Close())
	}
	time.Sleep(time.Second)
}
