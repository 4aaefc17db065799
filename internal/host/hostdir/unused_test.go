package hostdir_test

import (
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/host/hostdir"
)

func TestAFolderIsUnusedUntilItIsOpened(t *testing.T) {
	path := filepath.Join(t.TempDir(), "host")
	if hostdir.Unused(path) {
		t.Error("a missing folder may have been lost, and yet is called unused")
	}
	if err := hostdir.MarkUnused(path); err != nil || !hostdir.Unused(path) {
		t.Fatalf("the mark does not stand: %v", err)
	}
	d, err := hostdir.Open(path, hostdir.Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	if hostdir.Unused(path) {
		t.Error("the mark outlasted the opening")
	}
}
