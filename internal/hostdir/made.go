package hostdir

import (
	"bytes"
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

// MayHavePrinted reports whether a file may hold any of a write that a dead process had started, and had yet to record.
func (r *Ring) MayHavePrinted() bool {
	var slow [2]abi.SlowPrint
	r.touch(func(h *abi.Ring) { slow = h.Slow })
	for i, file := range r.files() {
		if p := &slow[i]; p.Started != 0 && !lacks(&file, p.Head[:min(p.Known, uint64(len(p.Head)))]) {
			return true
		}
	}
	return false
}

// lacks reports whether a file is known to have none of a write that begins with head. Other processes may have
// appended before that write or after it, and a kill can cut a write short at the end of any of the file's pages.
func lacks(file *abi.OutputFile, head []byte) bool {
	const most = 1 << 20 // bytes that are searched
	f := openOutput(file)
	if f == nil {
		return false
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil || file.Latest < 0 || info.Size() < file.Latest || info.Size()-file.Latest > most {
		return false
	}
	since := make([]byte, info.Size()-file.Latest)
	if _, err := f.ReadAt(since, file.Latest); err != nil || bytes.Contains(since, head) {
		return false
	}
	for end := abi.PageSize - int(file.Latest%abi.PageSize); end <= len(since); end += abi.PageSize {
		for n := 1; n < len(head); n++ {
			if bytes.HasSuffix(since[:end], head[:n]) {
				return false
			}
		}
	}
	return true
}

// openOutput returns nil for a file that has been moved, or that lies in another mount namespace, or that the agent may not read.
func openOutput(file *abi.OutputFile) *os.File {
	// The process chose the path, and merely opening a device can set something off.
	path := unix.ByteSliceToString(file.Path[:])
	var stat unix.Stat_t
	if unix.Lstat(path, &stat) != nil || stat.Mode&unix.S_IFMT != unix.S_IFREG || stat.Dev != file.Device || stat.Ino != file.Inode {
		return nil
	}
	f, err := openPlain(path, os.O_RDONLY)
	if err != nil {
		return nil
	}
	return f
}

// holds reports whether a file is known to have the bytes of a write.
func holds(file *abi.OutputFile, write *abi.Record) bool {
	f := openOutput(file)
	if f == nil {
		return false
	}
	defer f.Close()
	b := make([]byte, min(max(write.Result, 0), abi.MaxData))
	n, err := f.ReadAt(b, file.Latest)
	return err == nil && int64(n) == write.Result && abi.Checksum(b) == write.Digest
}
