package live

import (
	"os"
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/shim/kernel"
)

// stagedPath is not on a stack, which could move.
var stagedPath [8]byte

func TestAnOpenThatHasNotReturnedIsKnownByItsPath(t *testing.T) {
	folder, err := os.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	f, err := os.Create(filepath.Join(folder.Name(), "table"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	id := identify(int64(f.Fd()), new(kernel.Stat))
	job := kernel.Job{State: kernel.JobAsked, Nr: kernel.SysOpenat, Args: [6]uintptr{folder.Fd(), kernel.Addr(&stagedPath)}}
	for name, want := range map[string]bool{"table": true, "absent": false, ".": false} {
		copy(stagedPath[:], name+"\x00")
		if got := openedBy(&job) == id; got != want {
			t.Errorf("an open of %q is taken for one of the table: %v", name, got)
		}
	}
}
