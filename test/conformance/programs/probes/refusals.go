package main

import (
	"io"
	"net"
	"time"

	"golang.org/x/sys/unix"

	. "example.com/programs/program"
)

func init() {
	probes["refuse-poll-and-ioctl"] = func() { echoWithout(unix.SYS_POLL, unix.SYS_IOCTL) }
	probes["refuse-every-poll"] = func() { echoWithout(unix.SYS_POLL, unix.SYS_PPOLL, unix.SYS_IOCTL) }
}

// echoWithout uses a connection under a filter that fails some calls which stock Go does not make.
func echoWithout(calls ...uint32) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	Check(err)
	client, err := net.Dial("tcp", listener.Addr().String())
	Check(err)
	server, err := listener.Accept()
	Check(err)
	go func() { _, _ = io.Copy(struct{ io.Writer }{server}, struct{ io.Reader }{server}) }() // the wrappers rule out splice
	Check(client.SetDeadline(time.Now().Add(20 * time.Second)))
	for i := range 10 {
		if i == 3 {
			install(unix.SECCOMP_RET_ERRNO|uint32(unix.EPERM), unix.SECCOMP_RET_ALLOW, calls...)
		}
		_, err := client.Write([]byte{byte(i)})
		Check(err)
		_, err = client.Read(make([]byte, 8))
		Check(err)
		time.Sleep(100 * time.Millisecond)
	}
	say("echoed")
}
