package hostdir

import (
	"iter"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// Made reports whether the write that a State showed as Making is known to have been made: either
// the process has since said so, or it is output, and its file holds it where it was to go.
// Others are the host's rings, since the next life of a killed process may print the same there.
func (r *Ring) Made(write *abi.Record, others iter.Seq[*Ring]) (made bool) {
	if write.Kind == abi.Output && (write.FD == 1 || write.FD == 2) {
		mine := r.files()[write.FD-1]
		made = holds(&mine, write)
		for other := range others {
			for _, theirs := range other.files() {
				if other != r && theirs.Device == mine.Device && theirs.Inode == mine.Inode && theirs.First == mine.Latest {
					made = false
				}
			}
		}
	}
	// This comes last, since a process that has gone on may have changed what was read above.
	r.touch(func(h *abi.Ring) { made = made || atomic.LoadUint64(&h.Making) != write.Seq })
	return made
}

func (r *Ring) files() (files [2]abi.OutputFile) {
	r.touch(func(h *abi.Ring) { files = h.Files })
	return files
}

// holds reports whether a file has the bytes of a write. One that has been moved, or that lies in
// another mount namespace, or that the agent may not read, has not.
func holds(file *abi.OutputFile, write *abi.Record) bool {
	// The process chose the path, and merely opening a device can set something off.
	path := unix.ByteSliceToString(file.Path[:])
	var stat unix.Stat_t
	if unix.Lstat(path, &stat) != nil || stat.Mode&unix.S_IFMT != unix.S_IFREG || stat.Dev != file.Device || stat.Ino != file.Inode {
		return false
	}
	f, err := openPlain(path, os.O_RDONLY)
	if err != nil {
		return false
	}
	defer f.Close()
	b := make([]byte, min(max(write.Result, 0), abi.MaxData))
	n, err := f.ReadAt(b, file.Latest)
	return err == nil && int64(n) == write.Result && abi.Checksum(b) == write.Digest
}
