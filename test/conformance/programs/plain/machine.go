package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/trace"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	. "example.com/programs/program"
)

// attributes does to a file what storage engines and object stores do. A file system may refuse
// any of it, so errors are printed and not checked.
func attributes(ctx context.Context) {
	const name, key = "object", "user.etag"
	Check(os.WriteFile(name, Noise(5000), 0o600))
	fd := Must(unix.Open(name, unix.O_RDWR, 0))
	Repeat(ctx, func(i int) {
		value, room := Noise(1+i%100), make([]byte, 64<<10)
		show := func(n int, err error) { fmt.Print(n, err, sum(room[:200]), " ") }
		fmt.Print(unix.Setxattr(name, key, value, 0), unix.Lsetxattr(name, key+"2", value, 0), unix.Fsetxattr(fd, key+"3", nil, 0))
		show(unix.Getxattr(name, key, nil)) // its size alone
		show(unix.Getxattr(name, key, room))
		show(unix.Lgetxattr(name, key+"2", room[:50]))
		show(unix.Fgetxattr(fd, key, room[1:]))
		show(unix.Listxattr(name, room))
		show(unix.Llistxattr(name, nil))
		show(unix.Flistxattr(fd, room[2:]))
		fmt.Print(unix.Removexattr(name, key), unix.Lremovexattr(name, key+"2"), unix.Fremovexattr(fd, key+"3"))

		then := []syscall.Timeval{{Sec: int64(i)}, {Sec: int64(i)}}
		Check(syscall.Utime(name, &syscall.Utimbuf{}))
		Check(syscall.Utimes(name, then))
		Check(syscall.Futimesat(unix.AT_FDCWD, name, then))
		Assert(Must(os.Stat(name)).ModTime().Unix() == int64(i), "the file's time was not set")
		fmt.Println(raw(unix.SYS_UTIMENSAT, uintptr(fd), 0, 0), raw(unix.SYS_READAHEAD, uintptr(fd), 0, 4096))

		fifo := Must(unix.BytePtrFromString("fifo"))
		raw(unix.SYS_MKNOD, uintptr(unsafe.Pointer(fifo)), unix.S_IFIFO|0o600, 0)
		Check(os.Remove("fifo"))
	})
}

// raw makes a call that has no wrapper, and returns its result or its negated error.
//
//go:uintptrescapes
func raw(call, a, b, c uintptr) int {
	result, _, errno := unix.Syscall(call, a, b, c)
	if errno != 0 {
		return -int(errno)
	}
	return int(result)
}

// rights asks what the process may do, and gives some of it up, as a hardened service does.
func rights(ctx context.Context) {
	runtime.LockOSThread()
	var header unix.CapUserHeader
	Check(unix.Capget(&header, nil))
	Assert(header.Version == unix.LINUX_CAPABILITY_VERSION_3, "capabilities are of version %x", header.Version)
	var sets [2]unix.CapUserData
	Check(unix.Capget(&header, &sets[0]))
	Check(unix.Capset(&header, &sets[0]))
	Check(unix.Setfsuid(os.Geteuid()))
	Check(unix.Setfsgid(os.Getegid()))
	Check(unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	Check(unix.Prctl(unix.PR_SET_KEEPCAPS, 1, 0, 0, 0))
	Check(unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0))
	fmt.Println(sets, raw(unix.SYS_PRCTL, unix.PR_CAPBSET_DROP, unix.CAP_SYS_BOOT, 0),
		unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0))

	Repeat(ctx, func(i int) {
		for _, option := range []int{
			unix.PR_SET_PDEATHSIG, unix.PR_GET_DUMPABLE, unix.PR_GET_KEEPCAPS, unix.PR_GET_SECCOMP, unix.PR_CAPBSET_READ,
			unix.PR_GET_SECUREBITS, unix.PR_GET_TIMERSLACK, unix.PR_GET_NO_NEW_PRIVS,
		} {
			fmt.Print(Must(unix.PrctlRetInt(option, 0, 0, 0, 0)), " ")
		}
		name, signal, reaper := [16]byte{}, int32(-1), int32(-1)
		want := fmt.Sprint("round ", i)
		raw(unix.SYS_PRCTL, unix.PR_SET_NAME, uintptr(unsafe.Pointer(Must(unix.BytePtrFromString(want)))), 0)
		raw(unix.SYS_PRCTL, unix.PR_GET_NAME, uintptr(unsafe.Pointer(&name)), 0)
		Assert(unix.ByteSliceToString(name[:]) == want, "the thread is called %q", name)
		raw(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
		raw(unix.SYS_PRCTL, unix.PR_GET_CHILD_SUBREAPER, uintptr(unsafe.Pointer(&reaper)), 0)
		fmt.Print(signal, reaper, fmt.Sprint(unix.Getresuid()), fmt.Sprint(unix.Getresgid()))

		var allowed unix.CPUSet
		Check(unix.SchedGetaffinity(0, &allowed))
		Check(unix.SchedSetaffinity(0, &allowed))
		core, node, now := int32(-1), int32(-1), int64(0)
		raw(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&core)), uintptr(unsafe.Pointer(&node)), 0)
		raw(unix.SYS_TIME, uintptr(unsafe.Pointer(&now)), 0, 0)
		const ofProcess = 1
		fmt.Println(core, node, now, raw(unix.SYS_SCHED_GETSCHEDULER, 0, 0, 0),
			raw(unix.SYS_SCHED_GET_PRIORITY_MAX, 0, 0, 0), raw(unix.SYS_SCHED_GET_PRIORITY_MIN, 0, 0, 0),
			raw(unix.SYS_IOPRIO_SET, ofProcess, 0, 0), raw(unix.SYS_IOPRIO_GET, ofProcess, 0, 0))
	})
}

// devices asks about a terminal, a network interface, a timer and what is not a disk.
func devices(ctx context.Context) {
	terminal := Must(unix.Open("/dev/ptmx", unix.O_RDWR|unix.O_NOCTTY, 0))
	socket := Must(unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0))
	timer := Must(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, 0))
	Check(unix.TimerfdSettime(timer, 0, &unix.ItimerSpec{Value: unix.Timespec{Sec: 3600}}, nil))
	Repeat(ctx, func(i int) {
		Check(unix.IoctlSetPointerInt(terminal, unix.TIOCSPTLCK, 0))
		Check(unix.IoctlSetWinsize(terminal, unix.TIOCSWINSZ, &unix.Winsize{Row: uint16(i)}))
		Assert(Must(unix.IoctlGetWinsize(terminal, unix.TIOCGWINSZ)).Row == uint16(i), "the terminal kept its size")
		fmt.Print(Must(unix.IoctlGetUint32(terminal, unix.TIOCGPTN)), *Must(unix.IoctlGetTermios(terminal, unix.TCGETS2)))
		for _, request := range []uint{unix.BLKSSZGET, unix.BLKGETSIZE64} {
			fmt.Print(unix.IoctlGetInt(terminal, request))
		}
		for _, request := range []uint{
			unix.SIOCGIFFLAGS, unix.SIOCGIFADDR, unix.SIOCGIFNETMASK, unix.SIOCGIFMTU, unix.SIOCGIFHWADDR, unix.SIOCGIFINDEX,
		} {
			loopback := Must(unix.NewIfreq("lo"))
			Check(unix.IoctlIfreq(socket, request, loopback))
			fmt.Print(" ", loopback.Uint32())
		}
		first := Must(unix.NewIfreq(""))
		first.SetUint32(1)
		Check(unix.IoctlIfreq(socket, unix.SIOCGIFNAME, first))
		var left unix.ItimerSpec
		Check(unix.TimerfdGettime(timer, &left))
		fmt.Println(first.Name(), left)
	})
}

// tuning turns the runtime's knobs, as libraries that fit a service to its container do.
func tuning(ctx context.Context) {
	null := Must(os.OpenFile(os.DevNull, os.O_WRONLY, 0))
	flight := trace.NewFlightRecorder(trace.FlightRecorderConfig{})
	Check(flight.Start())
	defer flight.Stop()
	Repeat(ctx, func(i int) {
		litter()
		Check(debug.SetCrashOutput(null, debug.CrashOptions{}))
		fmt.Println(runtime.GOMAXPROCS(1+i%4), debug.SetMemoryLimit(1<<30+int64(i)), debug.SetGCPercent(50+i%100),
			debug.SetMaxThreads(1000+i), Must(flight.WriteTo(io.Discard)))
		runtime.SetDefaultGOMAXPROCS()
		debug.FreeOSMemory()
		debug.WriteHeapDump(null.Fd())
		time.Sleep(50 * time.Millisecond)
	})
}
