package live

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A wait for the helper ends by clearing its word.
func TestClosingAConnectionDoesNotWaitForACheckpointsHelper(t *testing.T) {
	b := newBench(t)
	reserve(t, sharedAt, abi.PageSize)
	*heldByHelper() = 1
	s := b.addSocket(100, kernel.FamilyInet, stream)
	s.connected = true
	if b.forget(s.fd); *heldByHelper() == 0 {
		t.Error("it waited")
	}
}

func TestAWriterThatGivesUpLeavesTheCause(t *testing.T) {
	part := must.Get(os.Create(filepath.Join(t.TempDir(), "part")))
	defer part.Close()
	must.Get(part.Write(make([]byte, 1<<20)))
	giveUpImage(int64(part.Fd()), abi.Unwritten)
	want := abi.LostImage{Magic: abi.LostMagic, Cause: abi.Unwritten}
	if left := must.Get(os.ReadFile(part.Name())); !bytes.Equal(left, kernel.BytesOf(&want)) {
		t.Errorf("it left %d bytes", len(left))
	}
}

func TestNoCloseWaitsForAWriterThatIsStoppedOrKilled(t *testing.T) {
	b := newBench(t)
	writer := exec.Command("cat")
	if _, err := writer.StdinPipe(); err != nil {
		t.Fatal(err)
	}
	if err := writer.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = writer.Process.Kill(), writer.Wait() }()
	b.checkpoints.writer, b.checkpoints.mayWatchWriter = int64(writer.Process.Pid), true
	await := func(states int) bool {
		var info unix.Siginfo
		for unix.Waitid(unix.P_PID, writer.Process.Pid, &info, states|unix.WNOWAIT, nil) == unix.EINTR {
			continue
		}
		return info.Signo != 0
	}
	if writer.Process.Signal(syscall.SIGSTOP) != nil || !await(unix.WSTOPPED) || !b.keepWriterRunning() || !await(unix.WCONTINUED|unix.WNOHANG) {
		t.Error("a stopped writer was not continued")
	}
	if writer.Process.Kill() != nil || !await(unix.WEXITED) || b.keepWriterRunning() {
		t.Error("a killed writer is awaited")
	}
}

func TestAnExitWaitsLittleForAnAgentThatHasStopped(t *testing.T) {
	b := newRecordingBench(t)
	b.clock.read()
	for _, c := range []struct {
		needsAgent bool
		silent     time.Duration
		isShort    bool
	}{{true, time.Minute, true}, {true, time.Second, false}, {false, time.Minute, false}} {
		b.budget.delegated, host().Floor = c.needsAgent, b.clock.fleet()-c.silent.Microseconds()
		if patience := time.Duration(b.patienceForImage()) * time.Microsecond; patience < time.Second != c.isShort {
			t.Errorf("%+v: it waits for %v", c, patience)
		}
	}
}

func TestAnExitWaitsLittleForAStoppedAgentToMakeRoomForItsBinary(t *testing.T) {
	b := newRecordingBench(t)
	b.clock.read()
	b.binarySize, b.budget.own, b.folder, host().Floor = 30<<20, 6<<20, -1, b.clock.fleet()-time.Minute.Microseconds()
	if patience := time.Duration(b.patienceForImage()) * time.Microsecond; patience >= time.Second {
		t.Errorf("it waits for %v", patience)
	}
}

func TestACloseDoesNotWaitForACopierThatHasYetToRun(t *testing.T) {
	b := newBench(t)
	reserve(t, sharedAt, abi.PageSize)
	*heldByHelper() = helperShares
	for fd := range int64(2) { // as close_range does
		b.forget(b.addSocket(100+fd, kernel.FamilyUnix, stream).fd)
	}
	if state := *heldByHelper(); state != helperIsBarred {
		t.Fatalf("during the close, the helper's state is %d", state)
	}
	b.afterClose(abi.Syscall)
	if beginCopyingFiles(); *heldByHelper() != helperHasCopies {
		t.Errorf("once the copier has run, its state is %d", *heldByHelper())
	}
}
