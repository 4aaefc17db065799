package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	. "example.com/programs/program"
)

// files does to a folder what services do.
func files(ctx context.Context) {
	Load(ctx, func(id, _ int) {
		dir := Must(os.MkdirTemp(".", "files"))
		in := func(name string) string { return filepath.Join(dir, name) }
		data := Noise(100 + rand.N(5000))

		f := Must(os.Create(in("new")))
		Must(f.Write(data))
		Must(f.WriteAt(data[:50], int64(len(data))))
		Check(f.Truncate(int64(len(data))))
		Check(f.Chmod(0o640))
		Must(f.Seek(0, io.SeekStart))
		duplicate := Must(os.Create(in("copy")))
		Must(io.Copy(duplicate, f))
		tail := make([]byte, 20)
		Must(duplicate.ReadAt(tail, int64(len(data)-len(tail))))
		Assert(bytes.HasSuffix(data, tail), "a copy ends differently")
		Check(errors.Join(f.Close(), duplicate.Close()))

		Check(os.Rename(in("new"), in("kept")))
		Check(os.Link(in("kept"), in("hard")))
		Check(os.Symlink("hard", in("soft")))
		Check(os.Chtimes(in("copy"), time.Now(), time.Now()))
		Assert(bytes.Equal(Must(os.ReadFile(in("soft"))), data), "a file reads back differently")
		_, err := os.Stat(in("new"))
		Assert(errors.Is(err, fs.ErrNotExist), "a renamed file: %v", err)

		var disk syscall.Statfs_t
		Check(syscall.Statfs(dir, &disk))
		info := Must(os.Lstat(in("kept")))
		fmt.Println(id, dir, Must(os.ReadDir(dir)), info.ModTime(), info.Sys().(*syscall.Stat_t).Ino, disk.Bfree)
		Check(os.RemoveAll(dir))
	})
}

// writeAheadLog syncs every entry, and requires that other goroutines run meanwhile.
func writeAheadLog(ctx context.Context) {
	f := Must(os.OpenFile("wal", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
	var written []byte
	syncs, overlapped := 0, 0
	Repeat(ctx, func(i int) {
		entry := Noise(2000)
		Must(f.Write(entry))
		written = append(written, entry...)

		var ran atomic.Bool
		go ran.Store(true)
		start := time.Now()
		if i%2 == 0 {
			Check(f.Sync())
		} else {
			Check(syscall.Fdatasync(int(f.Fd())))
		}
		if syncs++; ran.Load() {
			overlapped++
		}
		fmt.Println(i, time.Since(start), overlapped)
	})
	Check(f.Close())
	Assert(bytes.Equal(Must(os.ReadFile("wal")), written), "the log reads back differently")
	Assert(2*overlapped > syncs || syncsAtOnce(), "other goroutines ran during only %d of %d syncs", overlapped, syncs)
}

// syncsAtOnce reports whether a sync returns before any other thread could wake: the process
// runs as stock Go, and its folder is on tmpfs. A recorded process hands every sync to a worker.
func syncsAtOnce() bool {
	const tmpfs = 0x01021994
	var disk syscall.Statfs_t
	Check(syscall.Statfs(".", &disk))
	return disk.Type == tmpfs && os.Getenv("REPRISE_PROCESS") != "" // a recorded process does not see that variable
}

// blockingCalls makes system calls that return only once another goroutine has acted. If
// one of them held the only thread, the program would never end.
func blockingCalls(ctx context.Context) {
	Check(syscall.Mkfifo("fifo", 0o600))
	holder, waiter := Must(os.Create("lock")), Must(os.Open("lock"))
	soon := func(f func()) { time.AfterFunc(time.Millisecond, f) }
	Repeat(ctx, func(int) {
		start := time.Now()
		Check(syscall.Flock(int(holder.Fd()), syscall.LOCK_EX))
		soon(func() { Check(syscall.Flock(int(holder.Fd()), syscall.LOCK_UN)) })
		Check(uninterrupted(func() error { return syscall.Flock(int(waiter.Fd()), syscall.LOCK_EX) }))
		Check(syscall.Flock(int(waiter.Fd()), syscall.LOCK_UN))

		soon(func() { Check(os.WriteFile("fifo", Noise(10), 0)) })
		fromFIFO := Must(os.ReadFile("fifo"))

		var pipe [2]int
		Check(syscall.Pipe(pipe[:]))
		r, w := os.NewFile(uintptr(pipe[0]), "r"), os.NewFile(uintptr(pipe[1]), "w")
		soon(func() {
			Must(w.Write(Noise(100_000))) // more than a pipe holds
			Check(w.Close())
		})
		fromPipe := Must(io.ReadAll(r))
		Check(r.Close())
		Assert(len(fromFIFO) == 10 && len(fromPipe) == 100_000, "read %d and %d", len(fromFIFO), len(fromPipe))
		fmt.Println(sum(fromFIFO), sum(fromPipe), time.Since(start))
	})
}

func uninterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}

// standardStreams writes to both streams from several goroutines, and by each road.
func standardStreams(ctx context.Context) {
	fmt.Println("read", sum(Must(io.ReadAll(os.Stdin))))
	Load(ctx, func(id, i int) {
		switch rand.N(4) {
		case 0:
			log.Println("logged by", id)
		case 1:
			println("printed by the runtime for", id)
		case 2:
			Must(unix.Writev(1, [][]byte{fmt.Append(nil, id), []byte(" in pieces\n")}))
		default:
			fmt.Println(id, i)
		}
		if id == 0 && i%200 == 0 {
			fmt.Printf("%x\n", Noise(100_000))
		}
	})
}

// privateMappings maps anonymous memory, and a file that it goes on changing with writes,
// through the mapped descriptor and through another.
func privateMappings(ctx context.Context) {
	const size = 1 << 16
	f := Must(os.Create("mapped"))
	Check(f.Truncate(size))
	Check(syscall.Flock(int(f.Fd()), syscall.LOCK_EX))
	view := Must(syscall.Mmap(int(f.Fd()), 0, size, syscall.PROT_READ, syscall.MAP_SHARED))
	writers := []*os.File{f, Must(os.OpenFile("mapped", os.O_WRONLY, 0))}
	Repeat(ctx, func(i int) {
		scratch := Must(syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON))
		data, at := Noise(300), rand.N(size-300)
		copy(scratch[at:], data)
		Must(writers[i%2].WriteAt(scratch[at:at+300], int64(at)))
		Assert(bytes.Equal(view[at:at+300], data), "a mapping does not show a write")
		fmt.Printf("%p %s\n", scratch, sum(view))
		Check(syscall.Munmap(scratch))
	})
}

// replacedMapping gives the number of a mapped file's descriptor to another file, and writes to that.
func replacedMapping(ctx context.Context) {
	other := Must(os.Create("other"))
	Repeat(ctx, func(int) {
		data := Noise(100)
		Check(os.WriteFile("mapped", data, 0o600))
		f := Must(os.Open("mapped"))
		view := Must(syscall.Mmap(int(f.Fd()), 0, len(data), syscall.PROT_READ, syscall.MAP_PRIVATE))
		Check(syscall.Dup3(int(other.Fd()), int(f.Fd()), 0))
		Must(f.WriteAt(Noise(100), 0))
		Assert(bytes.Equal(view, data), "a mapping shows a write to another file")
		fmt.Println(sum(view))
		Check(errors.Join(syscall.Munmap(view), f.Close()))
	})
}

// unmodelledCall makes a system call that hardly any service does.
func unmodelledCall(ctx context.Context) {
	midway(ctx, askTimeSlice)
}

// askTimeSlice makes a call that has no model, and checks that its answer reached memory all the same.
func askTimeSlice() {
	slice := unix.Timespec{Sec: -1}
	_, _, errno := unix.Syscall(unix.SYS_SCHED_RR_GET_INTERVAL, 0, uintptr(unsafe.Pointer(&slice)), 0)
	Assert(errno == 0 && slice.Sec >= 0, "sched_rr_get_interval told nothing: %v", errno)
}

// midway prints all along, and does one thing after a second.
func midway(ctx context.Context, do func()) {
	due := time.After(time.Second)
	Repeat(ctx, func(i int) {
		select {
		case <-due:
			do()
			fmt.Println("done it")
		default:
			fmt.Println(i, rand.Int())
		}
	})
}

// largeFile reads more than a ring of the default size holds.
func largeFile(context.Context) {
	file := Must(os.Create("large"))
	Check(file.Truncate(80 << 20))
	fmt.Println("done", Must(io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{file}, make([]byte, 1<<20))))
}
