package hostdir

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

const incarnationFile = "incarnation"

// bootBits are those of an incarnation's number that come from the kernel's boot id. The rest are random.
const bootBits uint64 = (1<<32 - 1) << 32

// ShareAKernel reports whether two incarnations are of one boot of one machine.
func ShareAKernel(a, b uint64) bool { return a&bootBits == b&bootBits }

// Incarnation returns the number that names the folder at path during this boot of the machine.
// It is never 0. The first call of each boot chooses it, and so does the first in a copy of the folder.
func Incarnation(path string) (id uint64, err error) {
	boot, err := BootID()
	if err := errors.Join(err, MakeFolder(path)); err != nil {
		return 0, err
	}
	var folder unix.Stat_t
	if err := unix.Stat(path, &folder); err != nil {
		return 0, fmt.Errorf("host folder %s: %w", path, err)
	}
	owner := fmt.Sprintf("%s/%d/%d", boot, folder.Dev, folder.Ino)
	file := filepath.Join(path, incarnationFile)
	if f, err := openPlain(file, os.O_RDONLY); err == nil {
		defer f.Close()
		var noted string
		if _, err := fmt.Fscan(io.LimitReader(f, 128), &noted, &id); err == nil && noted == owner && id != 0 {
			return id, nil
		}
	}
	var random [8]byte
	_, _ = rand.Read(random[:]) // it never fails
	id = HostID(boot)&bootBits | binary.LittleEndian.Uint64(random[:])&^bootBits | 1
	// If the folder is full, the next agent chooses another, and names this one as its predecessor.
	_ = replace(file, fmt.Appendf(nil, "%s %d\n", owner, id))
	return id, nil
}

// incarnationLock is the offset of the lock that an incarnation's agent holds, among those that abi.ClaimKey describes.
func incarnationLock(id uint64) int64 {
	return abi.ClaimKey(HostID(fmt.Sprint("incarnation ", id))).Watch()
}

// HoldIncarnation shows every process of this machine that an incarnation's agent runs, until release is called.
func HoldIncarnation(id uint64) (release func(), err error) {
	f, err := eventFile()
	if err != nil {
		return nil, err
	}
	lock := unix.Flock_t{Type: unix.F_RDLCK, Start: incarnationLock(id), Len: 1}
	_ = unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &lock) // a lock that is in the way shows the same
	return func() { _ = f.Close() }, nil                 // nothing was written
}

// IncarnationRuns reports whether an incarnation's agent runs on this machine, even if it is frozen. In doubt it does.
func IncarnationRuns(id uint64) bool {
	f, err := eventFile()
	if err != nil {
		return true
	}
	defer f.Close()
	lock, err := findLock(f, incarnationLock(id), 1)
	return lock != nil || err != nil
}

// HasAgent reports whether an agent has the folder at path open. It needs no rights on the folder.
func HasAgent(path string) bool {
	keys, _, err := unrecordedKeys(path)
	if err != nil {
		return false
	}
	f, err := eventFile()
	if err != nil {
		return false
	}
	defer f.Close()
	lock, _ := findLock(f, keys[0].Watch(), 1) // it is nil after an error
	return lock != nil
}
