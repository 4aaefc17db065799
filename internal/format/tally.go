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
		// A datagram to another machine names no reader, and may have gone to an outside one.
		return r.Kind == abi.Write && r.Conn == 0 && r.Peer == 0, false
	case (r.Op == 3 || r.Op == 48) && r.Conn != 0: // a close or a shutdown: the peer's end of stream does not name it
		return true, false
	case r.Kind != abi.Syscall && r.Kind != abi.Pending || r.Result == -eagain:
		return r.Kind == abi.Write, r.Kind == abi.Read || r.Kind == abi.Signal
	}
	switch r.Op { // as Linux numbers them on amd64; a pure package may not import their names
	case 1, 20, 18, 296, 328, // write, writev, pwrite64, pwritev, pwritev2
		76, 77, 285, 26, // truncate, ftruncate, fallocate, msync
		90, 91, 268, 452, // chmod, fchmod, fchmodat, fchmodat2
		92, 93, 94, 260, // chown, fchown, lchown, fchownat
		132, 235, 261, 280, // utime, utimes, futimesat, utimensat
		188, 189, 190, 197, 198, 199, // setxattr and removexattr, in three forms each
		62, 234, 424: // kill, tgkill, pidfd_send_signal
		return true, false
	case 0, 19, 17, 295, 327, 8, 9, // read, readv, pread64, preadv, preadv2, lseek, mmap
		4, 6, 5, 262, 332, // stat, lstat, fstat, newfstatat, statx
		21, 269, 439, // access, faccessat, faccessat2
		78, 217, 89, 267, // getdents, getdents64, readlink, readlinkat
		191, 192, 193, 194, 195, 196, // getxattr and listxattr, in three forms each
		61, 247: // wait4, waitid
		return false, true
	case 2, 257, 437, 73, // open, openat, openat2, flock
		83, 258, 133, 259, // mkdir, mkdirat, mknod, mknodat
		84, 87, 263, 82, 264, 316, // rmdir, unlink, unlinkat, rename, renameat, renameat2
		86, 265, 88, 266, // link, linkat, symlink, symlinkat
		40, 275, 326, 56, 435: // sendfile, splice, copy_file_range, clone, clone3
		return true, true
	}
	return false, false
}
