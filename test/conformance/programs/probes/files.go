package main

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	. "example.com/programs/program"
)

func init() {
	probes["second-result"] = secondResult
	probes["long-read"] = longRead
	probes["long-append"] = longAppend
	probes["direct"] = direct
	probes["bad-pointers"] = badPointers
	probes["past-the-heap"] = pastTheHeap
	probes["freed-pointer"] = freedPointer
	probes["shared-stdout"] = func() {
		var ends [2]int
		Check(unix.Pipe2(ends[:], unix.O_CLOEXEC))
		sharedStdout(ends)
	}
	probes["shared-fifo"] = func() {
		Check(unix.Mkfifo("fifo", 0o600))
		sharedStdout([2]int{Must(unix.Open("fifo", unix.O_NONBLOCK|unix.O_CLOEXEC, 0)), Must(unix.Open("fifo", unix.O_WRONLY|unix.O_CLOEXEC, 0))})
	}
	probes["locked-fifo"] = lockedFIFO
	probes["copies"] = copies
	probes["reset-in-a-write"] = resetInAWrite
	probes["reset-in-a-write-outgrown"] = func() {
		awaitAllCores()
		resetInAWrite()
	}
	probes["full-output"] = fullOutput
	probes["short-output"] = shortOutput
	probes["clocks"] = clocks
	probes["nosplit"] = func() { sayWithoutSplitting("said\n") }
}

const page, megabyte = 4096, 1 << 20

// longRead moves several megabytes in each kind of call.
func longRead() {
	data := make([]byte, 2*megabyte+100)
	for i := range data {
		data[i] = byte(i % 251)
	}
	fd := Must(unix.Open("data", unix.O_RDWR|unix.O_CREAT, 0o600))
	say(unix.Pwritev(fd, [][]byte{data[:10], data[10 : megabyte+20], data[megabyte+20:]}, 0))
	got := make([]byte, 3*megabyte)
	n := Must(unix.Read(fd, got))
	say(n, bytes.Equal(got[:n], data))
	clear(got)
	n = Must(unix.Preadv(fd, [][]byte{got[:megabyte], nil, got[megabyte:]}, 100))
	say(n, bytes.Equal(got[:n], data[100:]))
	raw, _, _ := syscall.RawSyscall6(unix.SYS_PREAD64, uintptr(fd), uintptr(unsafe.Pointer(&got[0])), uintptr(len(got)), megabyte, 0, 0)
	say(raw, bytes.Equal(got[:raw], data[megabyte:]))
}

// longAppend has several writers append records, which Linux keeps whole.
func longAppend() {
	const size = 2*megabyte + 1
	Together(4, func(id int) {
		fd := Must(unix.Open("log", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND, 0o600))
		n := Must(unix.Write(fd, bytes.Repeat([]byte{byte(id)}, size)))
		Assert(n == size, "wrote %d bytes", n)
	})
	for record := range slices.Chunk(Must(os.ReadFile("log")), size) {
		say(bytes.Count(record, record[:1]))
	}
}

// direct prints errors, since whether alignment matters depends on the file system.
func direct() {
	fd, err := unix.Open("data", unix.O_RDWR|unix.O_CREAT|unix.O_DIRECT, 0o600)
	block := anonymous(2*megabyte, unix.PROT_READ|unix.PROT_WRITE)
	say(err)
	for _, b := range [][]byte{block[:page], block, block[1:][:page]} {
		say(unix.Pwrite(fd, b, 0))
		say(unix.Pread(fd, b, 0))
	}
	say(unix.Pwritev(fd, [][]byte{block[:page], block[1:][:page]}, 0))
}

func badPointers() {
	fd := Must(unix.Open("data", unix.O_RDWR|unix.O_CREAT, 0o600))
	Must(unix.Write(fd, make([]byte, page)))
	readOnly, gone := anonymous(page, unix.PROT_READ), anonymous(64*megabyte, unix.PROT_READ)
	Check(unix.Munmap(gone))
	gone = gone[32*megabyte:][:page]
	say(unix.Write(fd, gone))
	say(unix.Pread(fd, readOnly, 0))
	for _, at := range []uintptr{0, 8, uintptr(unsafe.Pointer(&gone[0])), 1 << 62} {
		for _, call := range []uintptr{unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_FSTAT, unix.SYS_OPENAT} {
			_, _, errno := unix.Syscall(call, uintptr(fd), at, 1)
			say(errno)
		}
	}
}

// pastTheHeap writes from all over the heap's arena, of which the runtime has mapped only a part.
func pastTheHeap() {
	const arena = 64 * megabyte
	fd := Must(unix.Open("data", unix.O_RDWR|unix.O_CREAT, 0o600))
	kept = make([]byte, 100)
	start, refused := uintptr(unsafe.Pointer(&kept[0]))&^(arena-1), false
	for at := start; at < start+arena; at += megabyte {
		_, _, errno := unix.Syscall(unix.SYS_WRITE, uintptr(fd), at, 1)
		refused = refused || errno == unix.EFAULT
	}
	say(refused)
}

// freedPointer writes from a large object that has been freed. GODEBUG=efence=1 unmaps that, as Arena.Free does its chunks.
func freedPointer() {
	fd := Must(unix.Open("data", unix.O_RDWR|unix.O_CREAT, 0o600))
	kept = make([]byte, megabyte)
	at := uintptr(unsafe.Pointer(&kept[0]))
	kept = nil
	debug.FreeOSMemory()
	_, _, errno := unix.Syscall(unix.SYS_WRITE, uintptr(fd), at, 1)
	say(errno)
}

// sharedStdout reads its own stdout, to which a child prints too. The child kills it if it never ends.
func sharedStdout(ends [2]int) {
	Assert(unix.SetNonblock(ends[0], true) == nil && unix.Dup2(ends[1], 1) == nil, "no pipe")
	go func() { Must(io.Copy(io.Discard, struct{ io.Reader }{os.NewFile(uintptr(ends[0]), "stdout")})) }()
	child := exec.Command("/bin/sh", "-c", "timeout 600 yes; kill -9 $PPID") // a hang would last for ever
	child.Stdout = os.Stdout
	Assert(child.Start() == nil, "no child")
	for range 4000 {
		say("a line")
		time.Sleep(time.Millisecond)
	}
	Assert(child.Process.Kill() == nil, "the child has ended")
}

// lockedFIFO prints a long line to a FIFO on which it holds a lock. Closing any descriptor of that FIFO would free the lock.
func lockedFIFO() {
	Check(unix.Mkfifo("fifo", 0o600))
	fifo, stderr := Must(unix.Open("fifo", unix.O_RDWR|unix.O_CLOEXEC, 0)), Must(unix.Dup(2))
	Check(unix.Dup2(fifo, 2))
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	Check(unix.FcntlFlock(2, unix.F_SETLK, &lock))
	wrote, err := unix.Write(2, make([]byte, 5000))
	Check(unix.FcntlFlock(2, unix.F_OFD_GETLK, &lock))
	Check(unix.Dup2(stderr, 2))
	Assert(wrote == 5000 && err == nil && lock.Type == unix.F_WRLCK, "%d bytes were written (%v), and the lock is %+v", wrote, err, lock)
}

// resetInAWrite writes to a peer that has closed. Its first segment brings a reset, which cuts the write short.
func resetInAWrite() {
	l := Must(net.Listen("tcp", "127.0.0.1:0"))
	client := Must(net.Dial("tcp", l.Addr().String()))
	Check(Must(l.Accept()).Close())
	_, err := client.Write(make([]byte, 16*megabyte))
	say(err != nil)
}

// copies has the kernel move bytes from a file to another, to a pipe, and to a connection with itself.
func copies() {
	Check(os.WriteFile("from", []byte("0123456789"), 0o600))
	from, to := Must(unix.Open("from", unix.O_RDONLY, 0)), Must(unix.Open("to", unix.O_RDWR|unix.O_CREAT, 0o600))
	var pipe [2]int
	Check(unix.Pipe(pipe[:]))
	offset := int64(2)
	say(unix.CopyFileRange(from, &offset, to, nil, 3, 0))
	say(unix.Splice(from, &offset, pipe[1], nil, 2, 0))
	say(unix.Splice(pipe[0], nil, to, nil, 2, 0))
	say(offset, string(Must(os.ReadFile("to"))))

	l := Must(net.Listen("tcp", "127.0.0.1:0"))
	client := Must(net.Dial("tcp", l.Addr().String())).(*net.TCPConn)
	server := Must(l.Accept())
	Must(client.Write([]byte("before ")))
	Check(Must(client.SyscallConn()).Control(func(fd uintptr) { say(unix.Sendfile(int(fd), from, &offset, 100)) }))
	Must(client.Write([]byte(" after")))
	Check(client.Close())
	say(string(Must(io.ReadAll(server))))
	pause()
}

// tryOutput writes twice to a file that stands in for stdout, and then prints what it was told.
func tryOutput(fd int) {
	stdout := Must(unix.Dup(1))
	Check(unix.Dup2(fd, 1))
	first, firstErr := unix.Write(1, []byte("receipt"))
	second, secondErr := unix.Write(1, []byte("receipt"))
	Check(unix.Dup2(stdout, 1))
	say(first, firstErr, second, secondErr)
}

func fullOutput() { tryOutput(Must(unix.Open("/dev/full", unix.O_WRONLY, 0))) }

// shortOutput has room for a part of the first write. The limit is far above any file of the shim's.
func shortOutput() {
	const limit = 1 << 43
	fd := Must(unix.MemfdCreate("output", 0))
	Must(unix.Seek(fd, limit-3, io.SeekStart))
	Check(unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: limit}))
	tryOutput(fd)
}

func clocks() {
	var now unix.Timeval
	say(unix.Gettimeofday(&now), now.Sec > 0, Must(unix.Time(nil)) > 0, rawNanotime() > 0)
	fmt.Fprintln(os.Stderr, now)
}

//go:nosplit
//go:noinline
func sayWithoutSplitting(text string) {
	var buffer [480]byte
	n := copy(buffer[:], text)
	_, _, _ = syscall.RawSyscall(syscall.SYS_WRITE, 1, uintptr(unsafe.Pointer(&buffer)), uintptr(n))
}

// secondResult shows the register in which the kernel leaves a call's third argument.
func secondResult() {
	say(unix.Syscall(unix.SYS_SCHED_YIELD, 1, 2, 3))
	say(unix.Syscall6(unix.SYS_SCHED_YIELD, 1, 2, 3, 4, 5, 6))
	say(unix.RawSyscall(unix.SYS_SCHED_YIELD, 1, 2, 3))
}
