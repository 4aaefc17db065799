package cli

import (
	"io"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

// A hangingUp sends SIGHUP when it is first written to.
type hangingUp struct{ sent bool }

func (h *hangingUp) Write(b []byte) (int, error) {
	if h.sent {
		return len(b), nil
	}
	h.sent = true
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return len(b), syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGHUP) // it is handled before this returns
}

// A signal that killed the command would leave its draft behind. It would kill this test too.
func TestAHangUpDoesNotKillAnExport(t *testing.T) {
	b, dir := windowtest.New(t), t.TempDir()
	b.Start("a", 1)
	m := window.Plan(b.Summaries(), window.Span{From: b.Now, To: b.Now})
	m.Derived = "the export says this as it begins"
	var stderr hangingUp
	Main([]string{"export", b.Finish(m).Dir(), "--format", "otlp", "-o", filepath.Join(dir, "out")}, io.Discard, &stderr)
	if drafts := must.Get(filepath.Glob(filepath.Join(dir, ".export-*"))); !stderr.sent || len(drafts) > 0 {
		t.Errorf("the signal was sent: %v; it left %q", stderr.sent, drafts)
	}
}
