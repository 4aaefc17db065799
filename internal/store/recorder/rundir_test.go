package recorder

import (
	"os"
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/must"
)

func TestTheDefaultRunDirIsInMemoryAndPrivate(t *testing.T) {
	shared := must.Get(os.MkdirTemp("/dev/shm", "run"))
	defer os.RemoveAll(shared)
	dir := DefaultRunDir(shared, "data")
	if dir == "" || DefaultRunDir(shared, "./data") != dir || DefaultRunDir(shared, "other") == dir {
		t.Fatalf("%q is not one data folder's own", dir)
	}
	must.Do(t, os.Chmod(filepath.Dir(dir), 0o777))
	if open, notInMemory := DefaultRunDir(shared, "data"), DefaultRunDir("/proc", "data"); open != "" || notInMemory != "" {
		t.Errorf("it accepts %q or %q", open, notInMemory)
	}
}
