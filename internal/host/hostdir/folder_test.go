package hostdir_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"reprise.dev/reprise/internal/host/hostdir"
)

// Only a service of the agent's own user, or of root, has the rights to do this.
func TestAFolderThatIsSwappedForALinkLeadsNowhere(t *testing.T) {
	d, elsewhere := open(t, t.TempDir()), t.TempDir()
	key, binaries := filepath.Join(elsewhere, "hash.key"), filepath.Join(d.Path(), "binaries")
	ok(t, os.WriteFile(key, []byte("secret"), 0o600))
	ok(t, os.Chtimes(key, time.Time{}, time.Now().Add(-time.Hour)))
	ok(t, errors.Join(os.Rename(binaries, binaries+".old"), os.Symlink(elsewhere, binaries)))

	if _, err := d.OpenBinary(1, "hash.key"); err == nil {
		t.Error("the agent opened a file outside the host folder")
	}
	ok(t, d.Tidy(nil))
	if _, err := os.Stat(key); err != nil {
		t.Errorf("the agent deleted a file outside the host folder: %v", err)
	}
	ok(t, d.Close())
	if _, err := hostdir.Open(d.Path(), hostdir.Config{}); err == nil {
		t.Error("the next agent took the link for its folder")
	}
}

func TestAHardLinkIsNotTakenForABinary(t *testing.T) {
	d, key := open(t, t.TempDir()), filepath.Join(t.TempDir(), "hash.key")
	ok(t, errors.Join(os.WriteFile(key, []byte("secret"), 0o600), os.Link(key, filepath.Join(d.Path(), "binaries", "link"))))
	if _, err := d.OpenBinary(1, "link"); err == nil {
		t.Error("the agent opened a file outside the host folder")
	}
}

func TestTheMachinesTemporaryFolderIsNotTakenOver(t *testing.T) {
	const public = 0o777 | os.ModeSticky | os.ModeDir
	temporary, volume := t.TempDir(), t.TempDir()
	ok(t, os.Chmod(temporary, public))
	ok(t, os.Chmod(volume, public))
	t.Setenv("TMPDIR", temporary)
	refusal := hostdir.MakeFolder(temporary)
	info, err := os.Stat(temporary)
	if ok(t, err); refusal == nil || info.Mode() != public {
		t.Errorf("got %v, and the mode is now %v", refusal, info.Mode())
	}
	ok(t, hostdir.MakeFolder(volume))
}
