package format

import "reprise.dev/reprise/internal/shim/abi"

// A Tally counts some sorts of event, so that a reader can tell where to look without decoding a log.
type Tally struct {
	Deliveries, Faults uint64
	Leaves, Returns    uint64 // as Outside has them
}

// Add counts a record.
func (t *Tally) Add(r *abi.Record) {
	if r.Kind == abi.Clock || r.Kind == abi.Poll { // most are
		return
	}
	leaves, returns := Outside(r)
	t.Deliveries += bit(IsDelivery(r))
	t.Faults += bit(r.Kind == abi.Fault)
	t.Leaves += bit(leaves)
	t.Returns += bit(returns)
}

// Outside reports whether an event may tell the outside something, and whether it may learn
// something from there.
//
// Processes can signal to each other past the tags, too. A log holds no paths and no flags, so
// every file is taken to be shared, and every open to create one.
func Outside(r *abi.Record) (leaves, returns bool) {
	const eagain = 11
	switch {
	case r.Flags&abi.Tagged != 0:
		return false, false
	case r.Kind != abi.Syscall && r.Kind != abi.Pending || r.Result == -eagain:
		return r.Kind == abi.Write, r.Kind == abi.Read || r.Kind == abi.Signal
	}
	switch r.Op { // as Linux numbers them on amd64
	case 1, 20, 18, 296, 328, // write, writev, pwrite64, pwritev, pwritev2
		76, 77, 285, 26, // truncate, ftruncate, fallocate, msync
		91, 268, 280, 62: // fchmod, fchmodat, utimensat, kill
		return true, false
	case 0, 19, 17, 295, 327, // read, readv, pread64, preadv, preadv2
		4, 6, 5, 262, 332, // stat, lstat, fstat, newfstatat, statx
		269, 439, 217, 267, 9, // faccessat, faccessat2, getdents64, readlinkat, mmap
		61, 247: // wait4, waitid
		return false, true
	case 2, 257, 437, 258, 263, // open, openat, openat2, mkdirat, unlinkat
		264, 316, 265, 266, 73, // renameat, renameat2, linkat, symlinkat, flock
		40, 275, 326, 56, 435: // sendfile, splice, copy_file_range, clone, clone3
		return true, true
	}
	return false, false
}
