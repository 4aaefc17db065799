//go:build knownissues && root

package conformance

import (
	"os"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// N-slow-output-file. The test holds the file's lock, by a write whose buffer is never paged in.
func TestKnownIssueASlowOutputFileHoldsUpEveryGoroutine(t *testing.T) {
	bothWays(t, "print", 0, func(s *stage) func() {
		return func() {
			release := holdWrites(t, s.in("print.out"))
			defer release()
			must(t, os.WriteFile(s.in("work/print"), nil, 0o600))
			if !soon(func() bool { _, err := os.Stat(s.in("work/ran")); return err == nil }) {
				t.Error("no other goroutine ran while one was printing")
			}
		}
	}).finish()
}

func soon(done func() bool) bool {
	for start := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > 5*time.Second {
			return false
		}
	}
	return true
}

func holdWrites(t *testing.T, path string) (release func()) {
	const handshake, register, missing = 0xc018aa3f, 0xc020aa00, 1
	page, err := unix.Mmap(-1, 0, abi.PageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	must(t, err)
	faults, _, _ := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC, 0, 0)
	api, span := [3]uintptr{0xaa}, [4]uintptr{uintptr(unsafe.Pointer(&page[0])), abi.PageSize, missing}
	_, _, _ = unix.Syscall(unix.SYS_IOCTL, faults, handshake, uintptr(unsafe.Pointer(&api))) // if it fails, so does the next
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, faults, register, uintptr(unsafe.Pointer(&span))); errno != 0 {
		t.Fatal(errno)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	must(t, err)
	go func() {
		_, _ = file.Write(page[:1]) // it is only there to hold the lock
		_ = file.Close()
	}()
	_, err = unix.Read(int(faults), make([]byte, 32))
	must(t, err)
	return func() { must(t, unix.Close(int(faults))) }
}
