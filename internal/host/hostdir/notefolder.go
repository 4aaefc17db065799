package hostdir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"unsafe"

	"golang.org/x/sys/unix"
)

// eachName visits the entries of a folder until visit returns false. It is for abi.NotesFolder, which any user can fill,
// so unlike os.ReadDir it allocates nothing for an entry. A name is valid only during its visit.
func eachName(folder string, visit func(name []byte, kind uint8) bool) error {
	fd, err := unix.Open(folder, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return &fs.PathError{Op: "open", Path: folder, Err: err}
	}
	defer unix.Close(fd)
	const sizeAt, nameAt = unsafe.Offsetof(unix.Dirent{}.Reclen), unsafe.Offsetof(unix.Dirent{}.Name)
	for buffer := make([]byte, 32<<10); ; {
		n, err := unix.Getdents(fd, buffer)
		switch {
		case errors.Is(err, unix.EINTR):
			continue
		case err != nil:
			return &fs.PathError{Op: "getdents", Path: folder, Err: err}
		case n == 0:
			return nil
		}
		for entries := buffer[:n]; len(entries) > 0; {
			size := binary.NativeEndian.Uint16(entries[sizeAt:])
			name, _, _ := bytes.Cut(entries[nameAt:size], []byte{0})
			if !visit(name, kindOf(fd, name, entries[nameAt-1])) {
				return nil
			}
			entries = entries[size:]
		}
	}
}

// kindOf returns an entry's d_type, which not every file system lists.
func kindOf(folder int, name []byte, listed uint8) uint8 {
	const modeShift = 12
	var stat unix.Stat_t
	if listed != unix.DT_UNKNOWN || unix.Fstatat(folder, string(name), &stat, unix.AT_SYMLINK_NOFOLLOW) != nil {
		return listed
	}
	return uint8(stat.Mode >> modeShift)
}
