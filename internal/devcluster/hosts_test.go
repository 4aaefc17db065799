package devcluster

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
)

// A large heap's image is a few pages in terabytes of holes, which would take hours to read.
func TestAMirrorIsMovedByItsPages(t *testing.T) {
	from, to := t.TempDir(), t.TempDir()
	pages := map[int64]string{0: "head", abi.MirrorStride + abi.PageSize: "data", 4 * abi.MirrorStride: "heap"}
	mirror := must.Get(os.Create(filepath.Join(from, "image")))
	for at, text := range pages {
		must.Get(mirror.WriteAt([]byte(text), at))
	}
	check(mirror.Truncate(5 * abi.MirrorStride))
	check(mirror.Close())

	check(moveFolder(from, to))
	moved := must.Get(os.Open(filepath.Join(to, "image")))
	defer moved.Close()
	if size := must.Get(moved.Stat()).Size(); size != 5*abi.MirrorStride {
		t.Errorf("its size is %d", size)
	}
	for at, text := range pages {
		got := make([]byte, len(text))
		if must.Get(moved.ReadAt(got, at)); string(got) != text {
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

// Up once returned while services still waited for their first images, and their first callers were refused.
func TestAServiceIsNotReadyUntilItsFirstImageIsWritten(t *testing.T) {
	dir := t.TempDir()
	check(os.Mkdir(filepath.Join(dir, "processes"), 0o700))
	name := filepath.Join(dir, "processes", "00000000000000aa")
	ready := func(checkpoints int64) bool {
		ring := abi.Ring{Magic: abi.RingMagic, Pid: uint64(os.Getpid()), Vitals: abi.Vitals{Checkpoints: checkpoints}}
		check(os.WriteFile(name+".ring", must.Get(binary.Append(nil, binary.NativeEndian, &ring)), 0o600))
		return len(recordedGroups(dir)) == 1
	}
	beforeFork := ready(0)
	check(os.WriteFile(name+".1.part", nil, 0o600))
	whileWriting := ready(1)
	check(os.Rename(name+".1.part", name+".1.image"))
	if after := ready(1); beforeFork || whileWriting || !after {
		t.Errorf("ready before the fork: %v; while the image is written: %v; after: %v", beforeFork, whileWriting, after)
	}
}
