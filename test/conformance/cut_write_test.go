//go:build root

package conformance

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/tag"
)

// The kernel takes half of a write. The server has its tag, and is held at the start of its read while
// the correction and the next write come.
func TestAReadStopsAtTheEndOfAWriteThatWasCutShort(t *testing.T) {
	r, server := lineServer(t)
	h := r.dialByHand(server, 0, 1)
	h.await("ready")

	runtime.LockOSThread() // a tracer is a thread
	defer runtime.UnlockOSThread()
	pid := r.processes["server"].Process.Pid
	var stop syscall.WaitStatus
	awaitStop := func() {
		for err := error(syscall.EINTR); err == syscall.EINTR; {
			_, err = syscall.Wait4(pid, &stop, syscall.WALL, nil)
		}
	}
	reading := func() bool {
		var registers syscall.PtraceRegs
		must(t, syscall.PtraceGetRegs(pid, &registers))
		file, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", pid, registers.Rdi)) // it may be no descriptor
		return registers.Orig_rax == syscall.SYS_READ && int64(registers.Rax) == -int64(syscall.ENOSYS) && strings.HasPrefix(file, "socket:")
	}
	must(t, syscall.PtraceAttach(pid))
	awaitStop()
	h.tell(tag.Write, 0, h.tagOf(1, 0, "one\ntwo\n"))
	h.send("one\n")
	// The standby thread, which is not traced, may make the read instead.
	for began := time.Now(); !reading() && read(t, r.in("server.out")) == "" && time.Since(began) < patience; awaitStop() {
		must(t, syscall.PtraceSyscall(pid, 0))
	}
	h.tell(tag.Write, 0, h.tagOf(1, 0, "one\n"))
	h.tell(tag.Write, 0, h.tagOf(2, 4, "two\n"))
	h.send("two\n")
	must(t, syscall.PtraceDetach(pid))
	h.await("two")
	for _, e := range r.serverReads() {
		if e.Flags&abi.Tagged != 0 && int64(e.Offset)+e.Result > 4 {
			t.Errorf("%d bytes were read from offset %d of write %d, which had 4", e.Result, e.Offset, e.Sent)
		}
	}
}
