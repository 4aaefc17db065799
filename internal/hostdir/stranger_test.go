package hostdir

import (
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestAWriteLockOnTheClaimsDoesNotStopTheAgent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "host")
	stranger, err := eventFile()
	if err != nil {
		t.Fatal(err)
	}
	defer stranger.Close()
	if err := MakeFolder(path); err != nil {
		t.Fatal(err)
	}
	keys, _, err := unrecordedKeys(path)
	if err != nil {
		t.Fatal(err)
	}
	// The key of the inode is left alone, since another test's folder may have that inode next.
	if err := unix.FcntlFlock(stranger.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: keys[1].Start(), Len: 2 * abi.ClaimTags}); err != nil {
		t.Fatal(err)
	}
	d, err := Open(path, Config{Name: path})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	if err := d.CheckClaims(ThisHost); err != nil || d.Sighting() == 0 {
		t.Errorf("the lock may prevent a claim, so it must be a hole: %v, %v", d.Sighting(), err)
	}
}
