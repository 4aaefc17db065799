// Sockets prints what the kernel answers in situations that recording once changed. Most have both
// ends of their connection in this one process, so both are recorded.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"

	. "example.com/programs/program"
)

func main() {
	programs := map[string]Func{}
	for name, f := range map[string]func(){
		"halfclosed": halfClosed, "peerclosed": peerClosed, "unread": unread, "stalled": stalled, "lastbytes": lastBytes,
		"gone": gone, "unasked": unasked, "segments": segments, "datagramsize": datagramSize,
		"credentials": credentials, "badcontrol": badControl,
		"childstream": childStream, "childdatagram": childDatagram, "childlistener": childListener,
		"listenerfile": listenerFile, "ownepoll": ownEpoll, "options": options, "listeners": listeners,
		"madeblocking": madeBlocking, "firstlisten": firstListen, "firstbind": firstBind,
		"rawread": rawRead, "batches": batches, "unixcalls": unixCalls, "packets": packets,
		"discarded": discarded, "longpackets": longPackets, "roomyreads": roomyReads,
		"copiedwrite": copiedWrite, "directsendfile": directSendfile, "wholewrites": wholeWrites, "partedwrites": partedWrites, "shortwrite": shortWrite,
		"shortread": shortRead, "widepeek": widePeek, "peekoffset": peekOffset, "readmark": readMark, "urgent": urgent,
		"spreadread": onAllCores(shortRead), "spreadwrite": onAllCores(shortWrite),
		"bigwrite": func() { bigWrite(func(int) {}) }, "lowwater": func() { bigWrite(lowerWater) }, "polledwrite": func() { bigWrite(addToOwnEpoll) },
	} {
		programs[name] = func(context.Context) { f() }
	}
	Main(programs, map[string]Pair{
		"lines":       {Server: lineServer, Client: lineClient},
		"packetcalls": {Server: packetServer, Client: packetClient},
		"peeks":       {Server: peekServer, Client: peekClient},
		"files":       {Server: fileServer, Client: fileClient},
		"lost":        {Server: lateServer, Client: oneWriteClient},
		"steps":       {Server: lineServer, Client: stepClient},
		"killed":      {Server: hangUpServer, Client: killedClient},
		"hangups":     {Server: hangUpServer, Client: hangUpClient},
	})
}

func listen(network string) net.Listener {
	return Must(net.Listen(network, map[string]string{"tcp": "127.0.0.1:0", "unix": "socket", "unixpacket": "socket"}[network]))
}

func dial(l net.Listener) net.Conn { return Must(net.Dial(l.Addr().Network(), l.Addr().String())) }

func pair(network string) (client, server net.Conn) {
	l := listen(network)
	defer l.Close()
	return dial(l), Must(l.Accept())
}

func datagrams() (client, server *net.UDPConn) {
	server = Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	return Must(net.DialUDP("udp", nil, server.LocalAddr().(*net.UDPAddr))), server
}

func descriptor(c any) (fd int) {
	Check(Must(c.(syscall.Conn).SyscallConn()).Control(func(f uintptr) { fd = int(f) }))
	return fd
}

// cause leaves out the addresses in an error.
func cause(err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno
	}
	return err
}

func write(c net.Conn, text string) {
	n, err := io.WriteString(c, text)
	fmt.Println("wrote", n, cause(err))
}

func read(c net.Conn) {
	b := make([]byte, 4096)
	Check(c.SetReadDeadline(time.Now().Add(20 * time.Second)))
	n, err := c.Read(b)
	fmt.Printf("read %.20q %d %v\n", b[:n], n, cause(err))
}

// peek waits until c has input, and returns what a peek at one byte of it gives.
func peek(c net.Conn, flags int) (n int) {
	Check(Must(c.(syscall.Conn).SyscallConn()).Read(func(fd uintptr) bool {
		var err error
		n, _, err = syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK|flags)
		return err != syscall.EAGAIN
	}))
	return n
}

func halfClosed() {
	client, _ := pair("tcp")
	Check(client.(*net.TCPConn).CloseWrite())
	write(client, "late")
}

func peerClosed() {
	client, server := pair("unix")
	Check(server.Close())
	write(client, "late")
}

func unread() {
	client, server := pair("tcp")
	write(client, "upload")
	peek(server, 0)
	Check(server.Close())
	read(client)
}

// fill writes until the peer, which does not read, can take no more.
func fill(c net.Conn) int {
	Check(c.SetWriteDeadline(time.Now().Add(time.Second)))
	n, err := c.Write(make([]byte, 64<<20))
	Assert(errors.Is(err, os.ErrDeadlineExceeded), "a write to a stalled peer ended with %v", err)
	return n
}

// stalled closes a connection to a peer that never accepts it. The peer's socket blocks, so it is outside.
func stalled() {
	peer := Must(syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM, 0))
	Check(errors.Join(syscall.Bind(peer, &syscall.SockaddrUnix{Name: "peer"}), syscall.Listen(peer, 1)))
	c := Must(net.Dial("unix", "peer"))
	socket := Must(os.Readlink(fmt.Sprint("/proc/self/fd/", descriptor(c))))
	fill(c)
	Check(c.Close())
	for _, e := range Must(os.ReadDir("/proc/self/fd")) {
		if link, _ := os.Readlink("/proc/self/fd/" + e.Name()); link == socket {
			fmt.Println("the closed socket is still open")
		}
	}
	fmt.Println("closed")
}

// lastBytes exits with bytes that its peer has not read.
func lastBytes() { fmt.Println(fill(Must(net.Dial("unix", "peer")))) }

func gone() {
	address := &net.UnixAddr{Name: "socket"}
	first := Must(net.ListenUnixgram("unixgram", address))
	client := Must(net.DialUnix("unixgram", nil, address))
	Check(errors.Join(first.Close(), os.Remove(address.Name)))
	second := Must(net.ListenUnixgram("unixgram", address))
	defer second.Close()
	write(client, "to the old socket")
}

func segments() {
	const udpSegment = 103
	client, server := datagrams()
	Check(syscall.SetsockoptInt(descriptor(client), syscall.IPPROTO_UDP, udpSegment, 1000))
	write(client, strings.Repeat("a", 1000)+strings.Repeat("b", 1000))
	read(server)
	read(server)
}

func datagramSize() {
	client, server := datagrams()
	write(client, strings.Repeat("a", 3000))
	fmt.Println("its size is", peek(server, syscall.MSG_TRUNC))
	read(server)
}

func credentials() {
	client, server := pair("unix")
	Check(syscall.SetsockoptInt(descriptor(server), syscall.SOL_SOCKET, syscall.SO_PASSCRED, 1))
	for _, room := range []int{100, 4} {
		write(client, "hello")
		_, size, flags, _, err := server.(*net.UnixConn).ReadMsgUnix(make([]byte, 10), make([]byte, room))
		fmt.Println("control", size, flags&syscall.MSG_CTRUNC != 0, err)
	}
}

func badControl() {
	client, server := pair("unix")
	_, _, err := client.(*net.UnixConn).WriteMsgUnix([]byte("first"), syscall.UnixRights(999), nil)
	fmt.Println(cause(err))
	write(client, "second")
	read(server)
}

// file returns a copy of a socket.
func file(c any) *os.File { return Must(c.(interface{ File() (*os.File, error) }).File()) }

func childStream() {
	client, server := pair("tcp")
	write(client, "for the child\n")
	peek(server, 0)
	child := exec.Command("head", "-c", "14")
	child.Stdin = file(server)
	child.Stdout = child.Stdin.(*os.File)
	Check(child.Run())
	Check(syscall.SetNonblock(descriptor(server), true))
	read(client)
	write(client, "for the parent\n")
	read(server)
}

func childDatagram() {
	client, server := datagrams()
	write(client, "for the child")
	child := exec.Command("dd", "bs=1000", "count=1", "status=none")
	child.Stdin = file(server)
	fmt.Printf("the child read %q\n", Must(child.Output()))
}

// childListener starts a child while a connection is queued at a listener that it has copied.
func childListener() {
	l := listen("tcp")
	write(dial(l), "queued")
	copied := file(l)
	defer copied.Close()
	Check(exec.Command("true").Run())
	Check(l.(*net.TCPListener).SetDeadline(time.Now().Add(20 * time.Second)))
	read(Must(l.Accept()))
}

func listenerFile() {
	l := listen("tcp")
	Check(file(l).Close())
	Check(l.(*net.TCPListener).SetDeadline(time.Now().Add(20 * time.Second)))
	go func() { Must(io.WriteString(dial(l), "hello")) }()
	read(Must(l.Accept()))
}

// ownEpoll reads as an edge-triggered loop does, once for each event.
func ownEpoll() {
	client, server := pair("unix")
	fd, epoll := descriptor(server), Must(syscall.EpollCreate1(0))
	Check(syscall.EpollCtl(epoll, syscall.EPOLL_CTL_ADD, fd, &syscall.EpollEvent{Events: syscall.EPOLLIN | 1<<31}))
	write(client, "one")
	write(client, "two")
	peek(server, 0)
	ready, err := syscall.EpollWait(epoll, make([]syscall.EpollEvent, 1), 0)
	fmt.Println(ready, "ready", err)
	read(server)
}

// madeBlocking empties a socket, makes it block, and reads again.
func madeBlocking() {
	client, server := pair("tcp")
	write(client, "first")
	read(server)
	fd, b := descriptor(server), make([]byte, 100)
	Check(syscall.SetNonblock(fd, false))
	go func() { Must(io.WriteString(client, "second")) }()
	n, err := syscall.Read(fd, b)
	fmt.Printf("then %q %v\n", b[:max(n, 0)], err)
	runtime.KeepAlive(server)
}

func options() {
	const userTimeout = 18
	// Where the kernel has multipath TCP, Go listens with that by default, and it lacks this option.
	var plain net.ListenConfig
	plain.SetMultipathTCP(false)
	l := Must(plain.Listen(context.Background(), "tcp", "127.0.0.1:0"))
	Check(syscall.SetsockoptInt(descriptor(l), syscall.IPPROTO_TCP, userTimeout, 5000))
	defer dial(l).Close()
	fmt.Println("user timeout", Must(syscall.GetsockoptInt(descriptor(Must(l.Accept())), syscall.IPPROTO_TCP, userTimeout)))
}

// listeners counts the process's listening sockets. A second one would be a way around a firewall's rule.
func listeners() {
	l := listen("tcp")
	defer l.Close()
	count := 0
	for fd := range 4096 {
		if listening, _ := syscall.GetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_ACCEPTCONN); listening == 1 {
			count++
		}
	}
	fmt.Println("listeners:", count)
}

// lineServer greets each client, and then echoes and prints its lines.
func lineServer(ctx context.Context) {
	l := Listen()
	context.AfterFunc(ctx, func() { os.Exit(0) })
	for {
		go func(c net.Conn) {
			defer c.Close()
			fmt.Fprintln(c, "ready")
			for lines := bufio.NewScanner(c); lines.Scan(); {
				fmt.Println(lines.Text())
				fmt.Fprintln(c, lines.Text())
			}
		}(Must(l.Accept()))
	}
}

// lineClient uses one connection until the file "stop" exists.
func lineClient(context.Context) {
	c := Must(net.Dial("tcp", Address()))
	for lines := bufio.NewScanner(c); lines.Scan(); time.Sleep(5 * time.Millisecond) {
		fmt.Println(lines.Text())
		if _, err := os.Stat("stop"); err == nil {
			return
		}
		fmt.Fprintln(c, "hello")
	}
}

// lateServer accepts once the file "accept" exists, and reads once.
func lateServer(context.Context) {
	l := Listen()
	for _, err := os.Stat("accept"); err != nil; _, err = os.Stat("accept") {
		time.Sleep(5 * time.Millisecond)
	}
	read(Must(l.Accept()))
}

func oneWriteClient(context.Context) {
	c := Must(net.Dial("tcp", Address()))
	fmt.Println("cause")
	Must(io.WriteString(c, "hello"))
	fmt.Println("sent")
}

// hangUpServer prints a line because its client has hung up.
func hangUpServer(context.Context) {
	c := Must(Listen().Accept())
	Must(io.ReadAll(c))
	fmt.Println("effect")
}

func hangUpClient(context.Context) {
	c := Must(net.Dial("tcp", Address()))
	fmt.Println("cause")
	Check(c.Close())
}

func killedClient(context.Context) {
	c := Must(net.Dial("tcp", Address()))
	defer c.Close()
	fmt.Println("cause")
	Check(syscall.Kill(os.Getpid(), syscall.SIGKILL))
}

// stepClient exchanges one line, and another once the file "step" exists.
func stepClient(context.Context) {
	c := Must(net.Dial("tcp", Address()))
	lines := bufio.NewScanner(c)
	fmt.Fprintln(c, "first")
	for lines.Text() != "first" {
		Assert(lines.Scan(), "no echo: %v", lines.Err())
	}
	fmt.Println("echoed")
	for _, err := os.Stat("step"); err != nil; _, err = os.Stat("step") {
		time.Sleep(time.Millisecond)
	}
	fmt.Fprintln(c, "second")
	fmt.Println("sent")
	Assert(lines.Scan(), "no echo: %v", lines.Err())
}
