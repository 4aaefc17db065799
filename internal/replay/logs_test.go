package replay

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestOnlyItsOwnerCanReadWhatAReplayPrinted(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o022))
	l := &logs{dir: t.TempDir()}
	if err := l.write("booking", os.O_TRUNC, []byte("a card number"), nil); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"booking.out", "booking.err"} {
		if info, err := os.Stat(filepath.Join(l.dir, name)); err != nil {
			t.Error(err)
		} else if mode := info.Mode(); mode&0o077 != 0 {
			t.Errorf("%s has the mode %v", name, mode)
		}
	}
}
