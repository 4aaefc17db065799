package hostdir

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
)

// Anyone can read a process's tag in /proc/locks, and take a stray's claims with it.
func TestAStrangerCannotPassARecordedProcessOffAsAStray(t *testing.T) {
	path := filepath.Join(t.TempDir(), "host")
	d, err := Open(path, Config{Name: path, ServiceUsers: []uint32{uint32(os.Getuid())}})
	must.Do(t, err)
	defer d.Close()
	service := exec.CommandContext(t.Context(), "sleep", "3600")
	must.Do(t, service.Start())
	defer func() { _, _ = service.Process.Kill(), service.Wait() }()
	pid, key := service.Process.Pid, abi.PathKey([]byte(path+".other"))
	process := uint64(key)
	store := func(resource int, value uint64) {
		must.Do(t, unix.Prlimit(pid, resource, &unix.Rlimit{Cur: value, Max: unix.RLIM_INFINITY}, nil))
	}
	store(unix.RLIMIT_RSS, abi.LabelOf([2]abi.ClaimKey{key, key}, process).Limit(uint64(pid)))

	locks := must.Get(eventFile())
	defer locks.Close()
	for _, key := range []abi.ClaimKey{abi.StrayKey(d.host.Network), abi.ContactKey(d.host.Network, abi.Serves, fmt.Sprint("unix-", path))} {
		must.Do(t, unix.FcntlFlock(locks.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: key.Start() + abi.ClaimTag(process), Len: 1}))
	}
	store(unix.RLIMIT_LOCKS, abi.Ancestry(key, process))
	if must.Get(d.CheckDialled(nil, []string{path})) {
		t.Error("a recorded process was taken for a stray")
	}
	store(unix.RLIMIT_LOCKS, abi.Ancestry(key, process+1))
	if !must.Get(d.CheckDialled(nil, []string{path})) {
		t.Error("an unrecorded process was not")
	}
}

func TestAStrayDoesNotHideThatTheFolderWasDeleted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "host")
	d := must.Get(Open(path, Config{Name: path}))
	defer d.Close()
	d.claims.stray(1)
	must.Do(t, os.RemoveAll(path))
	must.Do(t, d.checkStrays(false)) // so that List is reached, and says what to do
}
