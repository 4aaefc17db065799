package baseline

import (
	"math"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A Resource is something that the machine must provide for a call to succeed.
type Resource int

// The resources.
const (
	NoResource Resource = iota
	DiskWrites
	DiskReads
	Names       // in folders
	Descriptors // and the files and connections that they are opened on
	Output
	resources
)

// ResourceOf returns what a call needs, given whether its descriptor is a file's.
func ResourceOf(op abi.Op, fd int32, isFile bool) Resource {
	switch op {
	case kernel.SysFsync, kernel.SysFdatasync, kernel.SysSyncFileRange, kernel.SysFtruncate, kernel.SysFallocate:
		return DiskWrites
	case kernel.SysRename, kernel.SysRenameat, kernel.SysRenameat2, kernel.SysUnlink, kernel.SysUnlinkat, kernel.SysRmdir, kernel.SysMkdir, kernel.SysMkdirat:
		return Names
	case kernel.SysOpen, kernel.SysOpenat, kernel.SysSocket, kernel.SysAccept4, kernel.SysConnect, kernel.SysPipe2, kernel.SysSocketpair:
		return Descriptors
	}
	switch {
	case IsWrite(op) && (fd == 1 || fd == 2):
		return Output
	case IsWrite(op) && isFile:
		return DiskWrites
	case IsRead(op) && isFile:
		return DiskReads
	}
	return NoResource
}

// A Trouble is a time in which the machine refused a life's calls for a reason that a rerun does not model.
type Trouble struct {
	Resource Resource
	Errno    unix.Errno
	// The last call that went well before it was at WellAt, or 0. The first that did not was at From. To is when the same call next went well on the same file.
	WellAt, From, To int64
}

// troubles is a lifeScan's part in this file.
type troubles struct {
	wellAt [resources]int64
	going  map[troubleKey]*Trouble
}

type troubleKey struct {
	op     abi.Op
	file   abi.FileID
	digest uint32 // of a call on a path
}

// isTrouble reports whether an error tells of the machine's condition, and not of the call's arguments.
func isTrouble(errno unix.Errno, of Resource) bool {
	switch errno {
	case unix.ENOSPC, unix.EDQUOT, unix.EFBIG, unix.EIO, unix.ESTALE, unix.EMFILE, unix.ENFILE, unix.ENOMEM, unix.ENOBUFS:
		return true
	case 0, unix.EAGAIN, unix.EINTR:
		return false
	case unix.EINVAL, unix.EOPNOTSUPP: // as a library finds what a file system can do
		return false
	}
	return of == DiskWrites || of == Output
}

// noteTrouble takes the answer to a call. The opening is that of its descriptor, if any.
func (st *lifeScan) noteTrouble(r *abi.Record, o *Opening) {
	resource := ResourceOf(r.Op, r.FD, o != nil && o.Type == abi.File)
	if resource == NoResource {
		return
	}
	key, errno := troubleKey{op: r.Op, file: o.FileID()}, unix.Errno(max(-r.Result, 0))
	if resource == Names || IsOpen(r.Op) {
		key.digest = r.Digest
	}
	switch going := st.going[key]; {
	case going == nil && (isTrouble(errno, resource) || errno == unix.EROFS && r.Time >= st.change): // a process may try a read-only folder as it starts
		st.going[key] = &Trouble{resource, errno, st.wellAt[resource], r.Time, math.MaxInt64}
		st.Troubles = append(st.Troubles, st.going[key])
	case going != nil && errno == 0:
		going.To = r.Time
		delete(st.going, key)
	}
	if errno == 0 {
		st.wellAt[resource] = r.Time
	}
}
