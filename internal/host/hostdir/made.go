package hostdir

import (
	"bytes"
	"cmp"
	"iter"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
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
	r.touch(func(h *abi.Ring) {
		made = (made || atomic.LoadUint64(&h.Making) != write.Seq) && atomic.LoadUint64(&h.Withdrawn) != write.Seq
	})
	return made
}

func (r *Ring) files() (files [2]abi.OutputFile) {
	r.touch(func(h *abi.Ring) { files = h.Files })
	return files
}

// LastPrints returns an Output, with no number or time, for each write that a dead process had started and had yet to
// record, unless its file is known to have none of it. One that is not known to be there whole is Unmade. Others are
// as for Made. It reports false if there is such a write, and the ring is of 0.4, which says too little of it.
func (r *Ring) LastPrints(others iter.Seq[*Ring]) (prints []abi.Record, ok bool) {
	var slow [2]abi.SlowPrint
	var writes [2]abi.SlowWrite
	r.touch(func(h *abi.Ring) { slow, writes = h.Slow, h.SlowWrites })
	position := r.State().Head
	for i, file := range r.files() {
		p, w := &slow[i], &writes[i]
		if p.Started == 0 || w.Size != 0 && (position < w.From || position > w.To) {
			continue
		}
		var since []byte
		var known bool
		head := p.Head[:min(cmp.Or(w.Size, p.Known), uint64(len(p.Head)))]
		if p.Known != 0 {
			since, known = readSince(&file)
		}
		if known && lacks(since, file.Latest, head) {
			continue
		}
		if w.Size == 0 {
			return nil, false
		}
		output := abi.Record{Kind: abi.Output, Op: kernel.SysWrite, Flags: abi.Kept, FD: int32(i + 1), Data: findWrite(since, head, w)}
		if output.Data == nil || r.sharesSince(&file, others) {
			output.Flags, output.Data, output.Sent = abi.Kept|abi.Unmade, head, w.Size
		}
		output.Result, output.Digest = int64(len(output.Data)), abi.Checksum(output.Data)
		prints = append(prints, output)
	}
	return prints, true
}

// readSince returns what a file holds from the place of its latest write on, and reports whether it could.
func readSince(file *abi.OutputFile) ([]byte, bool) {
	const most = 1 << 20 // bytes that are searched
	f := openOutput(file)
	if f == nil {
		return nil, false
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil || file.Latest < 0 || info.Size() < file.Latest || info.Size()-file.Latest > most {
		return nil, false
	}
	since := make([]byte, info.Size()-file.Latest)
	if _, err := f.ReadAt(since, file.Latest); err != nil {
		return nil, false
	}
	return since, true
}

// lacks reports whether a file's bytes from an offset on have none of a write that begins with head. Other processes may
// have appended before that write or after it, and a kill can cut a write short at the end of any of the file's pages.
func lacks(since []byte, offset int64, head []byte) bool {
	if bytes.Contains(since, head) {
		return false
	}
	for end := abi.PageSize - int(offset%abi.PageSize); end <= len(since); end += abi.PageSize {
		for n := 1; n < len(head); n++ {
			if bytes.HasSuffix(since[:end], head[:n]) {
				return false
			}
		}
	}
	return true
}

// findWrite returns the bytes of a write that begins with head, or nil if they are not among the first places where they could be.
func findWrite(since, head []byte, w *abi.SlowWrite) []byte {
	const places = 16
	for range places {
		at := bytes.Index(since, head)
		if at < 0 || uint64(len(since)-at) < w.Size {
			return nil
		}
		if whole := since[at:][:w.Size]; abi.Checksum(whole) == w.Digest {
			return whole
		}
		since = since[at+1:]
	}
	return nil
}

// sharesSince reports whether another process has printed to a file since this one's latest write was to begin.
// The same bytes there could be its own.
func (r *Ring) sharesSince(mine *abi.OutputFile, others iter.Seq[*Ring]) bool {
	for other := range others {
		for _, theirs := range other.files() {
			if other != r && theirs.Device == mine.Device && theirs.Inode == mine.Inode && theirs.Latest >= mine.Latest {
				return true
			}
		}
	}
	return false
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
