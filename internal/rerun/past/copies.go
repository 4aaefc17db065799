package past

import (
	"encoding/binary"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// A connection can have several descriptors, as after net.TCPConn.File or net.FileConn. They share one Opening.

// noteCopy gives a connection the descriptor that a call has made for it, if the call is such a one.
func (st *student) noteCopy(r *abi.Record, o *Opening) {
	if o != nil && o.Type == abi.Stream && r.Kind == abi.Syscall && r.Result >= 0 && r.Result != int64(r.FD) && isDup(r) {
		st.share(o, int32(r.Result))
	}
}

func (st *student) share(o *Opening, fd int32) {
	o.descriptors++
	st.open[fd], st.HighestFD = o, max(st.HighestFD, fd)
}

// isDup reports whether a call duplicates its descriptor. Only the digest shows the command of fcntl.
func isDup(r *abi.Record) bool {
	if r.Op == unix.SYS_FCNTL {
		return r.Digest == fcntlDigest(r.FD, unix.F_DUPFD_CLOEXEC) || r.Digest == fcntlDigest(r.FD, unix.F_DUPFD)
	}
	return r.Op == unix.SYS_DUP || r.Op == unix.SYS_DUP2 || r.Op == unix.SYS_DUP3
}

// fcntlDigest is that of a command whose argument is 0.
func fcntlDigest(fd int32, command uint64) uint32 {
	var args [6 * 8]byte
	binary.LittleEndian.PutUint64(args[:], uint64(fd))
	binary.LittleEndian.PutUint64(args[8:], command)
	var sum abi.Digest
	sum.Add(args[:])
	return sum.Sum()
}

// An end names one end of a connection in a checkpoint. A process may hold both.
type end struct {
	conn    uint64
	dialled bool
}
