package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	. "example.com/programs/program"
)

// MappedInMemory keeps a collection from closing the file.
var MappedInMemory *os.File

// mapInMemory locks and maps a new file on tmpfs.
func mapInMemory(mode int) (f *os.File, price []byte) {
	path := fmt.Sprint("/dev/shm/probe-", os.Getpid())
	Check(os.WriteFile(path, []byte("100"), 0o600))
	f = Must(os.OpenFile(path, mode, 0))
	MappedInMemory = f
	Check(unix.Flock(int(f.Fd()), unix.LOCK_EX))
	return f, touched(Must(unix.Mmap(int(f.Fd()), 0, 3, unix.PROT_READ, unix.MAP_SHARED)))
}

// storeUnseen has another process read a page of tmpfs and then store to it, which sets no time.
// That process opens the file after it was mapped here, or inherits the descriptor.
func storeUnseen(inherited bool) {
	if path := os.Getenv("STORE"); path != "" {
		fd := 3
		if !inherited {
			fd = Must(unix.Open(path, unix.O_RDWR, 0))
		}
		price := Must(unix.Mmap(fd, 0, 3, readWrite, unix.MAP_SHARED))
		if price[1] == '0' {
			price[1] = '5'
		}
		return
	}
	f, price := mapInMemory(os.O_RDWR)
	defer os.Remove(f.Name())
	if os.Args[1] == "mapped-inherited-outgrown" {
		awaitAllCores()
	}
	child := exec.Command(Must(os.Executable()), os.Args[1:]...)
	if child.Env = []string{"STORE=" + f.Name()}; inherited {
		child.ExtraFiles = []*os.File{f}
	}
	Check(child.Run())
	say(string(price))
}

// mappedSent sends the descriptor of a mapped file.
func mappedSent() {
	f, price := mapInMemory(os.O_RDWR)
	defer os.Remove(f.Name())
	pair := Must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0))
	Check(unix.Sendmsg(pair[0], []byte("."), unix.UnixRights(int(f.Fd())), nil, 0))
	pause()
	say(string(price))
}

// mappedAfterGiving maps a file whose descriptor a child has had.
func mappedAfterGiving() {
	f, price := mapInMemory(os.O_RDWR)
	defer os.Remove(f.Name())
	Check(unix.Munmap(price))
	child := exec.Command("true")
	child.ExtraFiles = []*os.File{f}
	Check(child.Run())
	say(string(Must(unix.Mmap(int(f.Fd()), 0, 3, unix.PROT_READ, unix.MAP_SHARED))))
}

// mappedAfterGivingADuplicate maps a file of which a child has had another descriptor.
func mappedAfterGivingADuplicate() {
	f, price := mapInMemory(os.O_RDWR)
	defer os.Remove(f.Name())
	Check(unix.Munmap(price))
	child := exec.Command("true")
	child.ExtraFiles = []*os.File{os.NewFile(uintptr(Must(unix.FcntlInt(f.Fd(), unix.F_DUPFD_CLOEXEC, 0))), "")}
	Check(child.Run())
	Check(child.ExtraFiles[0].Close())
	say(string(Must(unix.Mmap(int(f.Fd()), 0, 3, unix.PROT_READ, unix.MAP_SHARED))))
}

// mappedHandedDown maps a file by a descriptor that it has received, and whose sender may still have it.
func mappedHandedDown() {
	path := fmt.Sprint("/dev/shm/probe-", os.Getpid())
	Check(os.WriteFile(path, []byte("100"), 0o600))
	defer os.Remove(path)
	pair, sent := Must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)), Must(unix.Open(path, unix.O_RDWR, 0))
	Check(unix.Sendmsg(pair[0], []byte("."), unix.UnixRights(sent), nil, 0))
	Check(unix.Close(sent))
	control := make([]byte, unix.CmsgSpace(4))
	_, _, _, _, err := unix.Recvmsg(pair[1], make([]byte, 1), control, 0)
	Check(err)
	fd := Must(unix.ParseUnixRights(&Must(unix.ParseSocketControlMessage(control))[0]))[0]
	Check(unix.Flock(fd, unix.LOCK_EX))
	say(string(Must(unix.Mmap(fd, 0, 3, unix.PROT_READ, unix.MAP_SHARED))))
}

// mappedReopened opens its mapped file again and again, as bbolt does for a backup, and maps it by a duplicate.
func mappedReopened() {
	f, price := mapInMemory(os.O_RDWR)
	defer os.Remove(f.Name())
	for range 100 {
		Must(os.ReadFile(f.Name()))
	}
	fd := Must(unix.FcntlInt(f.Fd(), unix.F_DUPFD_CLOEXEC, 0))
	Check(unix.Munmap(price))
	Check(unix.Flock(fd, unix.LOCK_EX))
	price = Must(unix.Mmap(fd, 0, 3, unix.PROT_READ, unix.MAP_SHARED))
	pause()
	say(string(price))
}

// mappedRaced reads a byte while a write of it is under way, as bbolt's readers do with its first two pages.
func mappedRaced() {
	_, price := lockAndMap()
	fd := Must(unix.Open("table", unix.O_WRONLY|unix.O_DSYNC, 0)) // so each write is a job
	for i := range byte(20) {
		written := make(chan int)
		go func() { written <- Must(unix.Pwrite(fd, []byte{i}, 0)) }()
		for price[0] != i {
			time.Sleep(time.Microsecond)
		}
		say(<-written, price[0])
	}
}

// awaitAllCores returns just after a drill has given the process all cores; or at once, under stock Go.
func awaitAllCores() {
	for Cores() < min(runtime.NumCPU(), 2) {
		time.Sleep(time.Millisecond)
	}
}

// mappedAlone does as bbolt does with a file that no other process has. It may have opened it twice.
func mappedAlone(twice bool) {
	f, price := mapInMemory(os.O_RDWR)
	defer os.Remove(f.Name())
	if twice {
		Must(unix.Open(f.Name(), unix.O_RDONLY|unix.O_CLOEXEC, 0))
	}
	Check(unix.Munmap(price))
	price = Must(unix.Mmap(int(f.Fd()), 0, 3, unix.PROT_READ, unix.MAP_SHARED))
	Must(f.WriteAt([]byte("25"), 0))
	Check(exec.Command("true").Run())
	pause()
	say(string(price))
}

// mappedCopied has another process read the file, and shows whether a lease has cleared the descriptor's owner.
func mappedCopied() {
	f, price := mapInMemory(os.O_RDWR)
	defer os.Remove(f.Name())
	Must(unix.FcntlInt(f.Fd(), unix.F_SETOWN, os.Getpid()))
	reader := exec.Command("sh", "-c", `read order; : < "$0"; echo`, f.Name())
	orders, closed := Must(reader.StdinPipe()).(*os.File).Fd(), Must(reader.StdoutPipe()).(*os.File).Fd()
	Check(reader.Start())
	// No poll comes before the reader has closed the file.
	line := []byte("\n")
	_, _, _ = syscall.RawSyscall(syscall.SYS_WRITE, orders, uintptr(unsafe.Pointer(&line[0])), 1)
	for n := uintptr(0); n != 1; {
		n, _, _ = syscall.RawSyscall(syscall.SYS_READ, closed, uintptr(unsafe.Pointer(&line[0])), 1)
	}
	Check(reader.Wait())
	Check(unix.Munmap(price))
	price = Must(unix.Mmap(int(f.Fd()), 0, 3, unix.PROT_READ, unix.MAP_SHARED))
	say(string(price), Must(unix.FcntlInt(f.Fd(), unix.F_GETOWN, 0)) == os.Getpid())
}

// mappedReadInMemory has another process keep the file open for reading.
func mappedReadInMemory() {
	f, price := mapInMemory(os.O_RDONLY)
	defer os.Remove(f.Name())
	reader := exec.Command("sh", "-c", `exec 3< "$0"; echo; cat`, f.Name())
	orders, opened := Must(reader.StdinPipe()), Must(reader.StdoutPipe())
	Check(reader.Start())
	Must(opened.Read(make([]byte, 1)))
	pause()
	say(string(price), bytes.Contains(Must(os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", f.Fd()))), []byte("LEASE")))
	Check(orders.Close())
	Check(reader.Wait())
}

// mappedUnpolled hears of another process's write by a read that follows no poll.
func mappedUnpolled() {
	_, price := lockAndMap()
	awaitTick("table")
	writer := exec.Command("sh", "-c", "read order; printf 2 1<> table; echo")
	orders, written := Must(writer.StdinPipe()).(*os.File).Fd(), Must(writer.StdoutPipe()).(*os.File).Fd()
	Check(writer.Start())
	line := []byte("\n")
	_, _, _ = syscall.RawSyscall(syscall.SYS_WRITE, orders, uintptr(unsafe.Pointer(&line[0])), 1)
	for n := uintptr(0); n != 1; {
		n, _, _ = syscall.RawSyscall(syscall.SYS_READ, written, uintptr(unsafe.Pointer(&line[0])), 1)
		line[0] = price[0]
	}
	say(string(line), writer.Wait())
}

// mappedEarlier has another process write to a file that is no longer mapped, while another is.
func mappedEarlier() {
	_, price := lockAndMap()
	Check(os.WriteFile("snapshot", []byte("100"), 0o600))
	fd := Must(unix.Open("snapshot", unix.O_RDONLY, 0))
	Check(unix.Flock(fd, unix.LOCK_SH))
	Check(unix.Munmap(Must(unix.Mmap(fd, 0, 3, unix.PROT_READ, unix.MAP_SHARED))))
	Check(unix.Close(fd))
	Check(exec.Command("sh", "-c", "echo 250 > snapshot").Run())
	say(string(price))
}

// mappedTwoWriters has two writes at one descriptor's offset end before either goroutine runs again.
func mappedTwoWriters() {
	const size = 75 * page // long enough to be a job
	fd, price := lockAndMap()
	Check(unix.Munmap(price))
	all := Must(unix.Mmap(fd, 0, megabyte, unix.PROT_READ, unix.MAP_SHARED))
	var begun, ended sync.WaitGroup
	data := bytes.Repeat([]byte("x"), size)
	for range 2 {
		begun.Add(1)
		ended.Go(func() {
			begun.Done()
			Must(unix.Write(fd, data))
		})
	}
	begun.Wait()
	stand := syscall.Timespec{Nsec: 100e6}
	_, _, _ = syscall.RawSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&stand)), 0, 0)
	ended.Wait()
	say(bytes.Count(all[:2*size], []byte("x")))
}
