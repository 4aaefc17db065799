package main

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	. "example.com/programs/program"
)

func init() {
	probes["long-read"] = longRead
	probes["long-append"] = longAppend
	probes["direct"] = direct
	probes["bad-pointers"] = badPointers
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

//go:linkname nanotime1 runtime.nanotime1
func nanotime1() int64

func clocks() {
	var now unix.Timeval
	say(unix.Gettimeofday(&now), now.Sec > 0, Must(unix.Time(nil)) > 0, nanotime1() > 0)
	fmt.Fprintln(os.Stderr, now)
}

//go:nosplit
//go:noinline
func sayWithoutSplitting(text string) {
	var buffer [480]byte
	n := copy(buffer[:], text)
	_, _, _ = syscall.RawSyscall(syscall.SYS_WRITE, 1, uintptr(unsafe.Pointer(&buffer)), uintptr(n))
}
