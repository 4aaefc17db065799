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
)

const incarnationFile = "incarnation"

// Incarnation returns the random number that names the folder at path during this boot of the machine.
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
	id = binary.LittleEndian.Uint64(random[:]) | 1
	// If the folder is full, the next agent chooses another, and replaces this one on the roster.
	_ = replace(file, fmt.Appendf(nil, "%s %d\n", owner, id))
	return id, nil
}
