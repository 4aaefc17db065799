package standin

import (
	"os"
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// A large heap's image is a few pages in terabytes of holes, which would take hours to read.
func TestAMirrorIsMovedByItsPages(t *testing.T) {
	from, to := t.TempDir(), t.TempDir()
	pages := map[int64]string{0: "head", abi.MirrorStride + abi.PageSize: "data", 4 * abi.MirrorStride: "heap"}
	mirror := must(os.Create(filepath.Join(from, "image")))
	for at, text := range pages {
		must(mirror.WriteAt([]byte(text), at))
	}
	check(mirror.Truncate(5 * abi.MirrorStride))
	check(mirror.Close())

	check(moveFolder(from, to))
	moved := must(os.Open(filepath.Join(to, "image")))
	defer moved.Close()
	if size := must(moved.Stat()).Size(); size != 5*abi.MirrorStride {
		t.Errorf("its size is %d", size)
	}
	for at, text := range pages {
		got := make([]byte, len(text))
		if must(moved.ReadAt(got, at)); string(got) != text {
			t.Errorf("at %#x it holds %q", at, got)
		}
	}
}

// A part under the file's own name would be moved back over the whole.
func TestACopyThatFailsDoesNotTakeTheName(t *testing.T) {
	unreadable, to := t.TempDir(), filepath.Join(t.TempDir(), "ring") // a folder opens as a file does
	check(os.WriteFile(filepath.Join(unreadable, "so that it has a size"), nil, 0o600))
	err := copySparse(unreadable, to)
	if _, absent := os.Stat(to); err == nil || absent == nil {
		t.Errorf("the copy gives %v, and looking for it %v", err, absent)
	}
}
