package kernel

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestCreatingALockedFileDoesNotWaitForAnAgentThatLooksAtIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ring")
	look := func() error {
		f, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = f.Close() })
		return syscall.Flock(int(f.Fd()), syscall.LOCK_SH|syscall.LOCK_NB)
	}
	if err := look(); err != nil {
		t.Fatal(err)
	}
	name := new(Text)
	name.Add(path)
	fd, locked := name.CreateLocked(0, OReadWrite)
	defer Close(fd)
	if err := look(); !locked || err != syscall.EWOULDBLOCK {
		t.Errorf("locked is %v, and the next look gives %v", locked, err)
	}
}
