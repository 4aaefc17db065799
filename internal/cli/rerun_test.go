package cli

import (
	"io"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/replay/replaytest"
)

// A signal that killed the command would leave it no chance to remove its folder. It would kill this test too.
func TestAHangUpDoesNotKillARerun(t *testing.T) {
	w, dir := replaytest.Relay(t), t.TempDir()
	faults := filepath.Join(dir, "faults")
	must.Do(t, syscall.Mkfifo(faults, 0o600))
	ended := make(chan int)
	go func() {
		ended <- Main([]string{"rerun", w.Dir(), "--faults", faults, "-o", filepath.Join(dir, "new")}, io.Discard, io.Discard)
	}()
	pipe := must.Get(os.OpenFile(faults, os.O_WRONLY, 0)) // the command now waits for its faults
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	must.Do(t, syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGHUP)) // it is handled before this returns
	must.Get(pipe.WriteString("nonsense"))
	must.Do(t, pipe.Close())
	if code := <-ended; code == exitDone {
		t.Error("it went on")
	}
}
