package live

import (
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/must"
)

// Closing any descriptor of a file releases the process's locks on it.
func TestOutputToAFIFOKeepsTheServicesLock(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	must.Do(t, unix.Mkfifo(path, 0o600))
	fd := must.Get(unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC, 0))
	t.Cleanup(func() { must.Do(t, unix.Close(fd)) })
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	must.Do(t, unix.FcntlFlock(uintptr(fd), unix.F_SETLK, &lock))

	var p pipePrint
	p.poll.fd = int32(fd)
	wrote := p.writeAtOnce(make([]byte, 5000), true)
	must.Do(t, unix.FcntlFlock(uintptr(fd), unix.F_OFD_GETLK, &lock))
	if wrote != 5000 || lock.Type != unix.F_WRLCK {
		t.Errorf("%d bytes were written, and the lock is %+v", wrote, lock)
	}
}
