package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	. "example.com/programs/program"
)

const mappedPage, readWrite = 4096, unix.PROT_READ | unix.PROT_WRITE

// sharedMapping changes a file in every way at random, and checks two mappings of it against a copy of its own.
func sharedMapping(ctx context.Context) {
	const size = 300 * mappedPage // more than one question can write
	f, out := Must(os.Create("shared")), Must(os.Create("out"))
	Check(f.Truncate(size))
	fd, want := int(f.Fd()), make([]byte, size)
	view := Must(unix.Mmap(fd, 0, size, readWrite, unix.MAP_SHARED))
	alias := Must(unix.Mmap(fd, 0, size, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE))
	changes := []func(at int, data []byte){
		func(at int, data []byte) { copy(view[at:], data) },
		func(at int, data []byte) { Must(f.WriteAt(data, int64(at))) },
		func(at int, data []byte) { Must(f.Seek(int64(at), 0)); Must(f.Write(data)) },
		func(at int, data []byte) { Must(unix.Pwritev(fd, [][]byte{data[:1], data[1:]}, int64(at))) },
		func(at int, data []byte) { Must(out.WriteAt(data, 0)); Must(out.ReadAt(view[at:at+len(data)], 0)) },
	}
	others := []func(at int){
		func(at int) { Check(unix.Msync(view[at:at+mappedPage], unix.MS_ASYNC)) },
		func(at int) { Check(unix.Madvise(view[at:at+mappedPage], unix.MADV_DONTNEED)) },
		func(at int) { Check(unix.Madvise(view[at:at+mappedPage], unix.MADV_POPULATE_WRITE)) },
		func(at int) {
			Check(unix.Mprotect(view[at:], unix.PROT_READ))
			Check(unix.Mprotect(view[at:], readWrite))
		},
		func(at int) { Check(f.Truncate(int64(at + 7))); Check(f.Truncate(size)); clear(want[at+7:]) },
		func(at int) {
			Check(os.Truncate("shared", int64(at)))
			Check(unix.Fallocate(fd, 0, 0, size))
			clear(want[at:])
		},
		func(at int) {
			Check(unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(at), 100))
			clear(want[at : at+100])
		},
		func(at int) {
			Check(unix.Madvise(view[at:at+mappedPage], unix.MADV_REMOVE))
			clear(want[at : at+mappedPage])
		},
		func(at int) {
			var cached [1]byte
			_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&view[at])), 1, uintptr(unsafe.Pointer(&cached)))
			fmt.Println(cached, errno)
		},
		func(int) { view = Must(unix.Mremap(Must(unix.Mremap(view, 2*size, unix.MREMAP_MAYMOVE)), size, 0)) },
		func(int) { Assert(Must(unix.Pwrite(int(out.Fd()), view, 0)) == size, "a long write was cut short") },
	}
	Repeat(ctx, func(i int) {
		data := Noise(2 + rand.N(2*mappedPage))
		at := rand.N(size - len(data))
		check := func() {
			for _, m := range [][]byte{view, alias} {
				Assert(bytes.Equal(m[at:at+len(data)], want[at:at+len(data)]), "round %d: a mapping does not show its file", i)
			}
		}
		check()
		changes[rand.N(len(changes))](at, data)
		copy(want[at:], data)
		check()
		others[i%len(others)](at &^ (mappedPage - 1))
		check()
		Must(f.ReadAt(data, int64(at)))
		Assert(bytes.Equal(data, want[at:at+len(data)]), "round %d: a store did not reach the file", i)
		fmt.Printf("%p %s\n", view, sum(view[at:at+len(data)]))
	})
}

// largeMapping uses more of a large sparse file than a checkpoint keeps, from several goroutines, with its descriptor closed.
func largeMapping(ctx context.Context) {
	const size, scanned, marked, counters = 64 << 30, 80 << 20, 16 * mappedPage, 700
	f := Must(os.Create("large"))
	Check(f.Truncate(size))
	for at := 0; at < scanned; at += marked {
		Must(f.WriteAt([]byte{1}, int64(at+1)))
	}
	view := Must(unix.Mmap(int(f.Fd()), 0, size, readWrite, unix.MAP_SHARED))
	Check(unix.Madvise(view, unix.MADV_RANDOM))
	Check(f.Close())
	var all sync.WaitGroup
	all.Go(func() {
		for at := 0; at < scanned; at += mappedPage {
			Assert((view[at+1] == 1) == (at%marked == 0), "a page does not hold what was written")
		}
	})
	Repeat(ctx, func(int) {
		total := 0
		for range 50 {
			at := rand.N(counters) * (size >> 10)
			view[at]++
			total += int(view[at])
		}
		fmt.Println(total)
	})
	all.Wait()
}
