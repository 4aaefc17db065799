//go:build root

package conformance

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAMappingOnAnOverlayShowsStoresThatIgnoreTheLock(t *testing.T) {
	t.Parallel()
	probes.build(t)
	if !hasDisk() {
		t.Skip("the overlay's upper folder needs ext4 or XFS at /var/tmp")
	}
	dir, err := os.MkdirTemp("/var/tmp", "overlay")
	must(t, err)
	defer os.RemoveAll(dir)
	for _, name := range []string{"lower", "upper", "work", "merged"} {
		must(t, os.Mkdir(filepath.Join(dir, name), 0o700))
	}
	runtime.LockOSThread() // the mounts are this thread's, which ends with the test
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		t.Skip("no mount namespace: ", err)
	}
	must(t, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	merged := filepath.Join(dir, "merged")
	if err := unix.Mount("overlay", merged, "overlay", 0, "lowerdir="+dir+"/lower,upperdir="+dir+"/upper,workdir="+dir+"/work"); err != nil {
		t.Skip("no overlay: ", err)
	}
	defer func() { must(t, unix.Unmount(merged, unix.MNT_DETACH)) }()
	probe{name: "mapped-stored-again", fallback: "mapping", lasting: true, env: "DISK=" + merged}.try(t, probes.stock.path(t), probes.shimmed.path(t))
}
