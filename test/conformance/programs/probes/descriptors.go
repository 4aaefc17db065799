package main

import (
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"

	. "example.com/programs/program"
)

func init() { probes["high-descriptors"] = highDescriptors }

// highDescriptors takes every number that the shim may have, while it has a listener and a call that waits.
func highDescriptors() {
	const first, end = 200, 300
	lockAndMap()
	l := Must(net.Listen("tcp", "127.0.0.1:0"))
	var pipe [2]int
	Check(unix.Pipe(pipe[:]))
	woken := make(chan int)
	go func() { woken <- Must(unix.Read(pipe[0], make([]byte, 1))) }()
	pause()

	empty := Must(unix.Open("empty", unix.O_RDWR|unix.O_CREAT, 0o600))
	for fd := first; fd < end; fd++ {
		if err := unix.Dup3(empty, fd, 0); err != nil {
			say(err)
		}
	}
	Must(unix.Write(pipe[1], []byte(".")))
	say(<-woken)
	Check(Must(net.Dial("tcp", l.Addr().String())).Close())
	say(Must(io.ReadAll(Must(l.Accept()))), l.Close())
	pause()
	for fd := first; fd < end; fd++ {
		Check(unix.Close(fd))
	}
	say(Must(os.Stat("empty")).Size())
}
