package main

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	. "example.com/programs/program"
)

func init() {
	probes["high-descriptors"] = highDescriptors
	probes["high-descriptors-outgrown"] = highDescriptorsOutgrown
}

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

// highDescriptorsOutgrown takes the number of the shim's epoll set while the process is on all cores. The thread
// that sleeps in a poll of that set must sleep again before the process returns to one core, which ends some threads.
func highDescriptorsOutgrown() {
	null := Must(unix.Open("/dev/null", unix.O_RDONLY, 0))
	for began := time.Now(); shimsEpoll() > 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			say("no thread slept in poll")
			return
		}
		if !slices.ContainsFunc(threadCalls(), sleepsInPoll) {
			continue
		}
		before, fd := threadCalls(), shimsEpoll()
		Check(unix.Dup3(null, fd, 0))
		Check(unix.Close(fd))
		for same := true; same && time.Since(began) < 30*time.Second; {
			time.Sleep(5 * time.Millisecond)
			sleeps, now := slices.ContainsFunc(before, sleepsInPoll), threadCalls()
			same = !slices.ContainsFunc(before, func(path string) bool { return !slices.Contains(now, path) })
			if same && sleeps {
				return
			}
		}
	}
}

func threadCalls() []string { return Must(filepath.Glob("/proc/self/task/*/syscall")) }

func sleepsInPoll(path string) bool {
	call, _ := os.ReadFile(path) // the thread may have ended
	return strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_EPOLL_PWAIT2, " "))
}

// shimsEpoll is 0 in a stock build.
func shimsEpoll() int {
	for fd := 200; fd < 300; fd++ {
		if name, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", fd)); strings.Contains(name, "eventpoll") {
			return fd
		}
	}
	return 0
}
