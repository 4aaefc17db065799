//go:build root

package conformance

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// In these the test holds the output file's lock, by a write whose buffer is never paged in.

func TestASlowOutputFileHoldsUpOnlyItsGoroutine(t *testing.T) {
	t.Parallel()
	stalls.build(t)
	control := &stage{t: t, pace: oneEpoch, dir: t.TempDir(), env: os.Environ(), processes: map[string]*exec.Cmd{}}
	must(t, os.Mkdir(control.in("work"), 0o700))
	control.start("print", stalls.stock.path(t), "print")
	release := holdWrites(t, control.in("print.out"))
	must(t, os.WriteFile(control.in("work/print"), nil, 0o600))
	control.awaitFile("work/ran")
	release()
	control.wait(0)

	r, _, release := startSlowPrints(t, "print", "out", 1)
	r.awaitFile("work/ran")
	release()
	r.wait(0)
	r.resumeCollector()
	r.replaysOutput("print")
}

// The later writes are by other descriptors, and a checkpoint is taken while all wait.
func TestSlowOutputReplaysInTheFilesOrder(t *testing.T) {
	t.Parallel()
	r, c, release := startSlowPrints(t, "prints", "out", 3)
	r.resumeCollector()
	before := r.ringOf(c.Process.Pid).Checkpoints
	r.waitUntil("a checkpoint is taken", func() bool { return r.ringOf(c.Process.Pid).Checkpoints > before })
	if n := threadsWriting(c.Process.Pid, "prints.out"); n > 1 {
		t.Errorf("%d writes wait in the kernel, which may make them in any order", n)
	}
	release()
	r.wait(0)
	live := read(t, r.in("prints.out"))
	if again := replay(t, r.finish().Dir()); len(again) != 1 || again[0].stdout != live || strings.Count(live, "line") != 3 {
		t.Errorf("it printed %q, and its replay is %+v", live, again)
	}
}

// The process has not recorded the line, so the agent does, if the file may have it.
func TestAKillDuringSlowOutputReplaysWhatTheFileHolds(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		for name, c := range map[string]struct{ file, printed string }{
			"written": {"line 0\n", "line 0\n"}, "not written": {}, "restarted": {file: "the next life\n"}, "moved": {},
		} {
			t.Run(signal.String()+"/"+name, func(t *testing.T) {
				r, process, release := startSlowPrints(t, "prints", "out", 3)
				must(t, process.Process.Signal(signal))
				r.waitUntil("the process ends", func() bool { return runsNoGo(process.Process.Pid) })
				release()
				r.wait(-int(signal))
				must(t, os.WriteFile(r.in("prints.out"), []byte(c.file), 0o600))
				if name == "moved" {
					must(t, os.Rename(r.in("prints.out"), r.in("rotated")))
				}
				r.resumeCollector()
				window := r.finish().Dir()
				if again := replay(t, window); len(again) != 1 || again[0].stdout != c.printed {
					t.Errorf("its replay is %+v", again)
				}
				reprise(t, "check", window).expect(t, 0)
				reprise(t, "events", window, "--kind", "exit").expect(t, 0, unix.SignalName(signal))
				switch name {
				case "written":
					reprise(t, "events", window, "--kind", "output").expect(t, 0, "line 0")
					derived := r.in("derived")
					must(t, os.WriteFile(r.in("faults.yaml"), []byte("faults: [{kind: delay, to: prints, by: 1ms}]"), 0o600))
					reprise(t, "rerun", window, "--faults", r.in("faults.yaml"), "-o", derived).expect(t, 0)
					if again := replay(t, derived); len(again) != 1 || again[0].stdout != c.printed {
						t.Errorf("the replay of its rerun is %+v", again)
					}
				case "moved":
					reprise(t, "replay", window).expect(t, 0, `"line 0\n", may never have been written`)
				}
			})
		}
	}
}

// None of these can wait for a job, so each waits for the earlier writes, and records them first.
func TestAnExitOrAPrintlnDuringSlowOutputReplays(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]struct {
		status int
		after  string
	}{"leave": {3, ""}, "crash": {2, "panic: after\n"}, "overtake": {0, "after\n"}, "rawprint": {0, "after\n"}} {
		t.Run(name, func(t *testing.T) {
			r, _, release := startSlowPrints(t, name, "err", 3)
			must(t, os.WriteFile(r.in("work/next"), nil, 0o600))
			r.awaitFile("work/doing")
			release()
			r.wait(want.status)
			r.resumeCollector()
			live := read(t, r.in(name+".err"))
			w := r.finish()
			if again := replay(t, w.Dir()); len(again) != 1 || again[0].stderr != live || !strings.HasPrefix(live, "line 0\nline 1\nline 2\n"+want.after) {
				t.Errorf("it printed %q, and its replay is %+v", live, again)
			}
			if n := collectedAfterMkdir(w); n != 3 {
				t.Errorf("%d writes were collected early, so the others had ended already", n)
			}
		})
	}
}

// collectedAfterMkdir counts the outputs that a process collects between its mkdir and its next poll.
func collectedAfterMkdir(w *window.Window) (n int) {
	after := false
	for _, s := range w.Processes[0].Segments {
		for c := w.Records(s); c.Next(); {
			switch r := &c.Record; {
			case r.Op == unix.SYS_MKDIRAT, r.Kind == abi.Poll:
				after = r.Kind != abi.Poll
			case after && r.Kind == abi.Output && r.Flags&abi.Collect != 0:
				n++
			}
		}
	}
	return n
}

// It cannot wait for its turn, so its record would come before that of a line that it follows in the file.
func TestARawWriteByAnotherDescriptorDuringSlowOutputIsAHole(t *testing.T) {
	t.Parallel()
	r, c, release := startSlowPrints(t, "rawdup", "err", 3)
	must(t, os.WriteFile(r.in("work/next"), nil, 0o600))
	r.waitUntil("a hole begins", func() bool { return r.ringOf(c.Process.Pid).LostSince != 0 })
	release()
	r.wait(0)
	r.resumeCollector()
	reprise(t, "replay", r.finish().Dir()).expect(t, 3, "could not wait for its turn")
}

// threadsWriting counts the threads of a process that are in a write to the file with some name.
func threadsWriting(pid int, name string) (n int) {
	calls, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", pid)) // the pattern is sound
	for _, path := range calls {
		var call, fd int
		text, _ := os.ReadFile(path) // a thread that has ended is in no call
		if _, err := fmt.Sscanf(string(text), "%d %v", &call, &fd); err != nil || call != unix.SYS_WRITE {
			continue
		}
		if file, err := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", pid, fd)); err == nil && filepath.Base(file) == name {
			n++
		}
	}
	return n
}

// runsNoGo reports whether a process has only its first thread, which is blocked in a write.
func runsNoGo(pid int) bool {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // a process that is gone has none
	return len(threads) <= 1
}

// holdOutput starts a program and holds one of its files. It stops the collector, which would take the
// record of a write if the standby waited long for a core.
func holdOutput(t *testing.T, name, stream string) (r *recording, c *exec.Cmd, release func()) {
	stalls.build(t)
	r = record(t, pace{length: time.Hour, epoch: usual.epoch})
	r.start(name, stalls.shimmed.path(t), name)
	r.awaitFile("work/ready")
	release = sync.OnceFunc(holdWrites(t, r.in(name+"."+stream)))
	t.Cleanup(release)
	must(t, r.recorder.Process.Signal(syscall.SIGSTOP))
	t.Cleanup(func() { _ = r.recorder.Process.Signal(syscall.SIGCONT) }) // it may have ended
	var stopped unix.Siginfo
	must(t, unix.Waitid(unix.P_PID, r.recorder.Process.Pid, &stopped, unix.WSTOPPED, nil))
	return r, r.processes[name], release
}

// startSlowPrints is holdOutput, and returns once so many writes wait for the file.
func startSlowPrints(t *testing.T, name, stream string, writes uint64) (r *recording, c *exec.Cmd, release func()) {
	r, c, release = holdOutput(t, name, stream)
	must(t, os.WriteFile(r.in("work/print"), nil, 0o600))
	r.waitUntil("the writes are jobs", func() bool { ring := r.ringOf(c.Process.Pid); return ring.Printing == writes && ring.Making == 0 })
	return r, c, release
}

func (r *recording) resumeCollector() { must(r.t, r.recorder.Process.Signal(syscall.SIGCONT)) }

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
