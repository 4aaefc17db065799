package hostdir

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

const incarnationFile = "incarnation"

// Incarnation returns the random number that names the folder at path during this boot of the machine.
// It is never 0. The first call of each boot chooses it.
func Incarnation(path string) (id uint64, err error) {
	boot, err := BootID()
	if err := errors.Join(err, MakeFolder(path)); err != nil {
		return 0, err
	}
	file := filepath.Join(path, incarnationFile)
	if f, err := openPlain(file, os.O_RDONLY); err == nil {
		defer f.Close()
		var noted string
		if _, err := fmt.Fscan(io.LimitReader(f, 128), &noted, &id); err == nil && noted == boot && id != 0 {
			return id, nil
		}
	}
	var random [8]byte
	_, _ = rand.Read(random[:]) // it never fails
	id = binary.LittleEndian.Uint64(random[:]) | 1
	// If the folder is full, the next agent chooses another, and replaces this one on the roster.
	_ = replace(file, fmt.Appendf(nil, "%s %d\n", boot, id))
	return id, nil
}
