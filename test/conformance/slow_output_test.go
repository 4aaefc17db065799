//go:build root

package conformance

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// In these the test holds the output file's lock, by a write whose buffer is never paged in.

func TestASlowOutputFileHoldsUpOnlyItsGoroutine(t *testing.T) {
	t.Parallel()
	bothWays(t, "print", 0, func(s *stage) func() {
		return func() {
			defer holdWrites(t, s.in("print.out"))()
			must(t, os.WriteFile(s.in("work/print"), nil, 0o600))
			s.awaitFile("work/ran")
		}
	}).finish()
}

// The second write is by another descriptor, and a checkpoint is taken while both wait.
func TestSlowOutputReplays(t *testing.T) {
	t.Parallel()
	r, c, release := startSlowPrints(t)
	before := r.ringOf(c.Process.Pid).Checkpoints
	r.waitUntil("a checkpoint is taken", func() bool { return r.ringOf(c.Process.Pid).Checkpoints > before })
	release()
	r.wait(0)
	if again := replay(t, r.finish().Dir()); len(again) != 1 || again[0].stdout != "done\ndone\n" || !strings.HasSuffix(read(t, r.in("prints.out")), "done\ndone\n") {
		t.Errorf("it printed %q, and its replay is %+v", read(t, r.in("prints.out")), again)
	}
}

// Its file may hold the line, and no record does.
func TestAnEndDuringSlowOutputIsAHole(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		t.Run(signal.String(), func(t *testing.T) {
			r, c, release := startSlowPrints(t)
			must(t, c.Process.Signal(signal))
			r.waitUntil("the process ends", func() bool { return runsNoGo(c.Process.Pid) })
			release()
			_ = c.Wait() // it was killed
			reprise(t, "replay", r.finish().Dir()).expect(t, 3, abi.EndedPrinting)
		})
	}
}

// runsNoGo reports whether a process's only threads are those that are blocked in the two writes.
func runsNoGo(pid int) bool {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // a process that is gone has none
	return len(threads) <= 2
}

// startSlowPrints returns once two writes of a process wait for their file.
func startSlowPrints(t *testing.T) (r *recording, c *exec.Cmd, release func()) {
	stalls.build(t)
	r = record(t, pace{length: time.Hour, epoch: usual.epoch})
	r.start("prints", stalls.shimmed.path(t), "prints")
	c = r.processes["prints"]
	r.awaitFile("work/ready")
	release = sync.OnceFunc(holdWrites(t, r.in("prints.out")))
	t.Cleanup(release)
	// If the standby waited long for a core, the collector would take the first record, which would make a hole.
	must(t, r.recorder.Process.Signal(syscall.SIGSTOP))
	defer func() { must(t, r.recorder.Process.Signal(syscall.SIGCONT)) }()
	var stopped unix.Siginfo
	must(t, unix.Waitid(unix.P_PID, r.recorder.Process.Pid, &stopped, unix.WSTOPPED, nil))
	must(t, os.WriteFile(r.in("work/print"), nil, 0o600))
	r.waitUntil("both writes are jobs", func() bool { return r.ringOf(c.Process.Pid).Printing == 2 })
	return r, c, release
}

func (s *stage) waitUntil(what string, done func() bool) {
	s.t.Helper()
	for start := time.Now(); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > patience {
			s.t.Fatalf("timed out waiting until %s", what)
		}
	}
}

func (s *stage) awaitFile(name string) {
	s.t.Helper()
	s.waitUntil(name+" exists", func() bool { _, err := os.Stat(s.in(name)); return err == nil })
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
