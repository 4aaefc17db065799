package replay

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/window"
)

func TestOnlyItsOwnerCanReadWhatAReplayPrinted(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o022))
	dir := t.TempDir()
	if _, err := openLogs(dir, &window.Manifest{Processes: []*window.Process{{Process: format.Process{Name: "booking"}}}}, nil); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"booking.out", "booking.err"} {
		if info, err := os.Stat(filepath.Join(dir, name)); err != nil {
			t.Error(err)
		} else if mode := info.Mode(); mode&0o077 != 0 {
			t.Errorf("%s has the mode %v", name, mode)
		}
	}
}
