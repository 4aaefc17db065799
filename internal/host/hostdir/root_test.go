//go:build root

package hostdir_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
)

const stranger = 61401

func TestAFolderOfSomeoneElsesIsRefused(t *testing.T) {
	for _, name := range []string{".", "processes", "host"} {
		path := t.TempDir()
		ok(t, open(t, path).Close())
		ok(t, os.Chown(filepath.Join(path, name), stranger, stranger))
		if _, err := hostdir.Open(path, hostdir.Config{}); err == nil || !strings.Contains(err.Error(), "belongs to someone else") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAnImageOrBinaryOfAnotherUserIsRefused(t *testing.T) {
	d := open(t, t.TempDir())
	p := hostdirtest.Start(t, d.Path(), "a")
	c := hostdir.Checkpoint{Process: p.ID, Seq: p.Checkpoint().Seq}
	binary := openRing(t, d, p).Binary
	ok(t, os.Chown(filepath.Join(d.Path(), "processes", fmt.Sprintf("%v.%d.image", c.Process, c.Seq)), stranger, stranger))
	ok(t, os.Chown(filepath.Join(d.Path(), "binaries", binary), stranger, stranger))
	if _, err := d.OpenImage(c); err == nil {
		t.Error("a neighbour's image was taken")
	}
	if _, err := d.OpenBinary(p.ID, binary); err == nil {
		t.Error("a neighbour's binary was taken")
	}
}

// The test's thread gets a mount namespace of its own, which ends with it.
func TestTheBookmarkMovesInAFullFolder(t *testing.T) {
	runtime.LockOSThread()
	path := t.TempDir()
	ok(t, errors.Join(unix.Unshare(unix.CLONE_NEWNS), unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "")))
	ok(t, unix.Mount("tmpfs", path, "tmpfs", 0, "size=1m"))
	t.Cleanup(func() { ok(t, unix.Unmount(path, unix.MNT_DETACH)) })
	d := open(t, path)
	ok(t, d.SetBookmark([]byte("first")))
	filler, err := os.Create(filepath.Join(path, "processes", "filler"))
	ok(t, err)
	defer filler.Close()

	for _, step := range []struct {
		size int
		fits bool
	}{{50_000, true}, {10, true}, {60_000, true}, {2 << 20, false}, {20, true}} {
		if _, err := io.WriteString(filler, strings.Repeat("x", 2<<20)); !errors.Is(err, unix.ENOSPC) {
			t.Fatalf("the folder is not full: %v", err)
		}
		ok(t, d.Close())
		d = open(t, path)
		want := strings.Repeat("b", step.size)
		if ok(t, d.SetBookmark([]byte(want))); !step.fits {
			want = "" // an old one would describe rings that have since been freed
		}
		if got, err := d.Bookmark(); string(got) != want || err != nil {
			t.Errorf("stored %d bytes, and got %d and %v", step.size, len(got), err)
		}
	}
}
