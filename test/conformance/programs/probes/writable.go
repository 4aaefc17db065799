package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	. "example.com/programs/program"
)

func init() {
	probes["writable-alone"] = writableAlone
	probes["writable-held"] = func() { writableShared(true, false) }
	probes["writable-opened"] = func() { writableShared(false, false) }
	probes["writable-inherited"] = func() { writableShared(false, true) }
	probes["writable-sent-whole"] = writableSentWhole
	probes["writable-onto-itself"] = writableOntoItself
	probes["writable-grown"] = writableGrown
	probes["mapped-before-any-input"] = mappedBeforeAnyInput
	probes["writable-replaced"] = writableReplaced
}

func mapWritable(fd, size int) []byte {
	return Must(unix.Mmap(fd, 0, size, readWrite, unix.MAP_SHARED))
}

func createIndex(size int) (fd int) {
	fd = Must(unix.Open("index", unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o600))
	Check(unix.Ftruncate(fd, int64(size)))
	return fd
}

// writableAlone has its stores outlast a checkpoint, a child, its descriptor and its mapping.
func writableAlone() {
	fd := createIndex(page)
	price := mapWritable(fd, page)
	copy(price, "100")
	Check(exec.Command("true").Run())
	Check(unix.Close(fd))
	pause()
	price[0]++
	say(string(price[:3]))
	Check(unix.Msync(price, unix.MS_SYNC))
	Check(unix.Munmap(price))
	say(string(Must(os.ReadFile("index"))[:3]))
}

// writableShared has two processes store to one page, as two users of an SQLite database do.
func writableShared(otherFirst, inherited bool) {
	if os.Getenv("STORE") != "" {
		fd := 3
		if !inherited {
			fd = Must(unix.Open("index", unix.O_RDWR, 0))
		}
		price := mapWritable(fd, page)
		Must(os.Stdout.WriteString("."))
		_, _ = os.Stdin.Read(make([]byte, 1))
		price[0]++
		return
	}
	fd := createIndex(page)
	child := exec.Command(Must(os.Executable()), os.Args[1:]...)
	if child.Env = []string{"STORE=1"}; inherited {
		MappedInMemory = os.NewFile(uintptr(fd), "index")
		child.ExtraFiles = []*os.File{MappedInMemory}
	}
	orders, mapped := Must(child.StdinPipe()), Must(child.StdoutPipe())
	start := func() {
		Check(child.Start())
		Must(mapped.Read(make([]byte, 1)))
	}
	if otherFirst {
		start()
	}
	price := mapWritable(fd, page)
	copy(price, "100")
	if !otherFirst {
		start()
	}
	Check(orders.Close())
	Check(child.Wait())
	say(string(price[:3]))
	pause() // unless the other could still have the descriptor, the process is exact again
	price[0]++
	say(string(price[:3]))
}

// writableSentWhole replies with a mapping, some of whose pages it has never touched.
func writableSentWhole() {
	const size = 3 * megabyte
	body := mapWritable(createIndex(size), size)
	copy(body[megabyte:], "price")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { Must(w.Write(body)) }))
	got := Must(io.ReadAll(Must(http.Get(server.URL)).Body))
	say(len(got), bytes.Index(got, []byte("price")))
}

// writableOntoItself has one instruction read a page through one mapping, and store to it through another.
func writableOntoItself() {
	fd := createIndex(page)
	first, second := mapWritable(fd, page), mapWritable(fd, page)
	first[0] = 7
	moveByte(&second[1], &first[0])
	pause()
	say(first[:2])
}

func moveByte(to, from *byte)

// writableReplaced maps something else over part of a mapping.
func writableReplaced() {
	both := mapWritable(createIndex(2*page), 2*page)
	both[0], both[page] = 1, 2
	Must(unix.MmapPtr(-1, 0, unsafe.Pointer(&both[page]), page, readWrite, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_FIXED))
	say(both[0], both[page])
	Check(unix.Munmap(both))
	pause()
}

// writableGrown takes the new size from mremap's second result, as Badger does.
func writableGrown() {
	first := mapWritable(createIndex(2*page), page)
	_, size, errno := syscall.Syscall6(unix.SYS_MREMAP, uintptr(unsafe.Pointer(&first[0])), page, 2*page, unix.MREMAP_MAYMOVE, 0, 0)
	say(size, errno)
}

// mappedBeforeAnyInput prints another process's change, of which it knows only by watching the page.
func mappedBeforeAnyInput() {
	for i := range len(os.Getenv("OTHERS")) {
		name := fmt.Sprint("other-", i)
		Check(os.WriteFile(name, []byte("other"), 0o600))
		Must(unix.Mmap(Must(unix.Open(name, unix.O_RDONLY, 0)), 0, page, unix.PROT_READ, unix.MAP_SHARED))
	}
	_, price := lockAndMap()
	say(string(price)) // the first write to a descriptor comes with an fstat, which is input
	writer := exec.Command("sh", "-c", "read order; sleep 0.05; printf 2 1<> table")
	orders := Must(writer.StdinPipe())
	Check(writer.Start())
	Must(orders.Write([]byte("\n")))
	for word := (*atomic.Uint32)(unsafe.Pointer(&price[0])); byte(word.Load()) == '1'; {
	}
	_, _, _ = syscall.RawSyscall(syscall.SYS_WRITE, 1, uintptr(unsafe.Pointer(&price[0])), 3)
	Check(orders.Close())
	Check(writer.Wait())
}
