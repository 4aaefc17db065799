package hostdir

import (
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/must"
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

// The service began while a stranger held a write lock, and so has a label and no claim.
func TestAServiceWhoseClaimWasPreventedStaysAHole(t *testing.T) {
	path := filepath.Join(t.TempDir(), "host")
	d, err := Open(path, Config{Name: path})
	must.Do(t, err)
	defer d.Close()
	key, stranger := abi.PathKey([]byte(path)), must.Get(eventFile())
	defer stranger.Close()
	lock := func(kind int16) {
		must.Do(t, unix.FcntlFlock(stranger.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: key.Start(), Len: abi.ClaimTags}))
	}
	sighted := func() bool {
		before := d.Sighting()
		must.Do(t, d.CheckClaims(ThisHost))
		return d.Sighting() != before
	}

	lock(unix.F_WRLCK)
	service := exec.CommandContext(t.Context(), "sleep", "3600")
	must.Do(t, service.Start())
	pid := service.Process.Pid
	label := abi.LabelOf([2]abi.ClaimKey{key, key}, 7).Limit(uint64(pid))
	must.Do(t, unix.Prlimit(pid, unix.RLIMIT_RSS, &unix.Rlimit{Cur: label, Max: unix.RLIM_INFINITY}, nil))
	sighted()
	lock(unix.F_UNLCK)
	for range 2 {
		if !sighted() {
			t.Error("the hole ended when the stranger let go")
		}
	}
	must.Do(t, service.Process.Kill())
	_ = service.Wait() // it was killed
	if sighted() && d.Sighting().Pid() == pid {
		t.Error("the hole outlasts the service")
	}
}
