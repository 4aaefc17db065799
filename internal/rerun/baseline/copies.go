package baseline

import (
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A socket can have several descriptors, as after net.TCPConn.File or net.FileListener. They share one Opening.

// noteCopy gives a socket the descriptor that a call has made for it, if the call is such a one.
func (st *lifeScan) noteCopy(r *abi.Record, o *Opening) {
	if o != nil && o.Type != abi.File && o.Type != abi.Device && r.Kind == abi.Syscall && r.Result >= 0 && r.Result != int64(r.FD) && isDup(r) {
		st.share(o, int32(r.Result))
	}
}

func (st *lifeScan) share(o *Opening, fd int32) {
	o.descriptors++
	st.open[fd], st.HighestFD = o, max(st.HighestFD, fd)
}

func (o *Opening) noteAcceptor(fd int32) {
	if len(o.Copies) > 0 && !slices.Contains(o.acceptedBy, fd) {
		o.acceptedBy = append(o.acceptedBy, fd)
		o.Sharded = len(o.acceptedBy) > 1
	}
}

// WasRead reports whether the recording has a read of it that took something.
func (o *Opening) WasRead() bool { return o.lastRead != 0 }

// isDup reports whether a call duplicates its descriptor. Only the digest shows the command of fcntl.
func isDup(r *abi.Record) bool {
	if r.Op == kernel.SysFcntl {
		return r.Digest == fcntlDigest(r.FD, unix.F_DUPFD_CLOEXEC) || r.Digest == fcntlDigest(r.FD, unix.F_DUPFD)
	}
	return r.Op == kernel.SysDup || r.Op == kernel.SysDup2 || r.Op == kernel.SysDup3
}

// fcntlDigest is the digest of an fcntl command whose argument is 0.
func fcntlDigest(fd int32, command uint64) uint32 {
	var args [6 * 8]byte
	binary.LittleEndian.PutUint64(args[:], uint64(fd))
	binary.LittleEndian.PutUint64(args[8:], command)
	var sum abi.Digest
	sum.Add(args[:])
	return sum.Sum()
}

// A socketKey names a socket in a checkpoint: one end of a connection, of which a process may hold both, or else by its addresses.
// Listeners of one process that share a port by SO_REUSEPORT are so taken for one. Datagram sockets are kept apart,
// even if they are copies: each gets what it read in the recording, which is right in either case.
type socketKey struct {
	kind          abi.DescriptorType
	conn          uint64
	dialled       bool
	local, remote string
}

// keyOf returns a descriptor's key, or reports false if it has none.
func keyOf(d *abi.Descriptor, local, remote []byte) (socketKey, bool) {
	if d.Type == abi.Stream {
		return socketKey{kind: d.Type, conn: d.Conn, dialled: d.Traits&abi.IsDialled != 0}, d.Conn != 0
	}
	at, internet := AddrPort(local)
	bound := at.Port() != 0 || !internet && Address(local) != ""
	return socketKey{kind: d.Type, local: string(local), remote: string(remote)}, bound && d.Type == abi.Listening
}

// noteInherited finds the listeners that a supervisor has passed on, as systemd does. No log has their bind or their listen, so each is known by its accepts.
func (st *lifeScan) noteInherited(r *abi.Record) {
	switch {
	case r.Kind == abi.Syscall && r.Result >= 0 && isDup(r):
		st.copiedAt[int32(r.Result)] = r.Seq
	case r.Op == kernel.SysAccept4 && (r.Result >= 0 || r.Result == -int64(unix.EAGAIN)):
		o := st.opening(r)
		if o.Type == abi.Listening {
			return
		}
		if o.Type == abi.Device {
			o.Opened = max(o.Opened, st.copiedAt[r.FD])
		}
		o.Descriptor, o.Inherited = abi.Descriptor{FD: o.FD, Type: abi.Listening}, true
	case r.Op == kernel.SysGetsockname && r.Result >= 0:
		if l := st.opening(r).Listener; l != nil && l.Inherited && len(l.Local) == 0 {
			l.Local = addressIn(r.Data)
		}
	}
}
