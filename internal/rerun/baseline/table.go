package baseline

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A Table follows a process's descriptors through a segment, to give the list that a checkpoint would have had at a later event.
// It follows streams and listeners through their whole lives. Of other descriptors it knows only whether they are as the checkpoint has them.
type Table struct {
	entries map[int32]*tableEntry
	lost    bool // a call has made descriptors, or mappings, that are not followed
	// ofNewSockets are the traits of a socket whose buffers have not been set. A log of 0.7 does not say when they are.
	ofNewSockets abi.DescriptorTraits
}

type tableEntry struct {
	abi.Descriptor
	local, remote []byte
	known         bool
	isNew         bool // it has been opened since the checkpoint
	isAdrift      bool // its last read had lost its tag, so the write that it has come to is not known
}

// NewTable begins at a checkpoint.
func NewTable(checkpoint *abi.Record) *Table {
	t := &Table{entries: map[int32]*tableEntry{}}
	for d, local, remote, rest, ok := abi.NextDescriptor(slices.Clone(checkpoint.Data)); ok; d, local, remote, rest, ok = abi.NextDescriptor(rest) {
		t.entries[d.FD] = &tableEntry{Descriptor: d, local: local, remote: remote, known: d.Traits&abi.IsDialling == 0}
		t.ofNewSockets |= d.Traits & abi.HasUsualBuffers
	}
	return t
}

// LogsBuffers says that the log shows when a socket's buffers are set, which a checkpoint with no socket cannot.
func (t *Table) LogsBuffers() { t.ofNewSockets = abi.HasUsualBuffers }

// Data returns that of a checkpoint after the last event that the table has followed. It reports false if that is not known.
func (t *Table) Data() (data []byte, known bool) {
	room := make([]byte, abi.MaxDescriptor)
	for _, fd := range slices.Sorted(maps.Keys(t.entries)) {
		e := t.entries[fd]
		if !e.known || e.isAdrift {
			return nil, false
		}
		data = append(data, room[:abi.PutDescriptor(room, &e.Descriptor, e.local, e.remote)]...)
	}
	return data, !t.lost
}

// keepDescriptors are the system calls that change nothing which a checkpoint lists.
var keepDescriptors = []abi.Op{
	kernel.SysGetrandom, kernel.SysSetsockopt, kernel.SysGetsockopt, kernel.SysFstat, kernel.SysGetpid, kernel.SysGetppid,
	kernel.SysGetuid, kernel.SysGeteuid, kernel.SysGetgid, kernel.SysGetegid, kernel.SysUname, kernel.SysPrlimit64, kernel.SysGetcwd,
	kernel.SysStat, kernel.SysLstat, kernel.SysFstatat, kernel.SysFaccessat, kernel.SysReadlink, kernel.SysReadlinkat,
}

// Follow takes the next event.
func (t *Table) Follow(r *abi.Record) {
	e := t.entries[r.FD]
	switch {
	case r.Op.AboutMappings(), r.Kind == abi.Fault:
		t.lost = true
	case r.Kind == abi.Output && e != nil && e.Type == abi.File:
		e.Offset += max(r.Result, 0)
		e.Size = max(e.Size, e.Offset)
	case r.Kind != abi.Read && r.Kind != abi.Write && r.Kind != abi.Syscall && r.Kind != abi.Pending:
	case r.Op == kernel.SysSetsockopt && r.Sent == abi.SetsBuffer && e != nil:
		e.Traits &^= abi.HasUsualBuffers
	case r.Op == kernel.SysSetsockopt && e != nil && r.Digest == ipv6OnlyDigest(r.FD):
		e.Traits |= abi.IsIPv6Only
	case r.Op == kernel.SysFcntl && r.Digest == fcntlDigest(r.FD, unix.F_GETFL):
	case r.Op >= abi.OpClock, slices.Contains(keepDescriptors, r.Op):
	case r.Op == kernel.SysClose:
		if r.Flags&abi.Collect == 0 { // the descriptor was freed before the call blocked
			delete(t.entries, r.FD)
		}
	case r.Kind == abi.Pending:
	case r.Op == kernel.SysSocket, r.Op == kernel.SysAccept4, IsOpen(r.Op):
		t.open(r, e)
	case e == nil:
		t.lost = true
	case IsRead(r.Op), IsWrite(r.Op):
		e.transfer(r)
	case e.isNew && !e.known && (r.Op == kernel.SysBind || r.Op == kernel.SysGetdents64 || r.Op == kernel.SysFcntl && r.Result <= 0):
	case e.isNew && r.Op == kernel.SysListen && r.Result >= 0:
		e.Type = abi.Listening
	case r.Op == kernel.SysGetsockname && e.Type == abi.Listening:
		if address := addressIn(r.Data); e.isNew && isInternet(address) {
			e.local, e.Family, e.known = address, binary.LittleEndian.Uint16(address), true
		}
	case r.Op == kernel.SysConnect, r.Op == kernel.SysGetsockname, r.Op == kernel.SysGetpeername:
		e.connect(r)
	case r.Op == kernel.SysShutdown, r.Op == kernel.SysLseek:
		e.known = false
	default:
		t.lost = true
	}
}

// ipv6OnlyDigest is that of the setsockopt which turns IPV6_V6ONLY on; see port.Call.Digest.
func ipv6OnlyDigest(fd int32) uint32 {
	const size = 4
	question := binary.LittleEndian.AppendUint32(nil, 1)
	for _, arg := range []uint64{uint64(fd), unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0, size, 0} {
		question = binary.LittleEndian.AppendUint64(question, arg)
	}
	return abi.Checksum(question)
}

func isInternet(address []byte) bool {
	_, internet := AddrPort(address)
	return internet
}

func (t *Table) open(r *abi.Record, listener *tableEntry) {
	if r.Result < 0 {
		return
	}
	e := &tableEntry{Descriptor: abi.Descriptor{FD: int32(r.Result)}, isNew: true}
	t.entries[e.FD] = e
	if r.Op == kernel.SysSocket {
		e.Traits = t.ofNewSockets
	}
	if r.Op == kernel.SysAccept4 && listener != nil {
		e.Type, e.Traits, e.remote = abi.Stream, abi.IsCounted|listener.Traits&abi.HasUsualBuffers, addressIn(r.Data)
		e.tag(r)
	}
}

// connect takes a call by which a new stream gets its ends. Only an internet one becomes known.
func (e *tableEntry) connect(r *abi.Record) {
	switch {
	case r.Op == kernel.SysConnect:
		if e.known = false; r.Conn != 0 {
			e.Type, e.Conn, e.Traits = abi.Stream, r.Conn, abi.IsCounted|abi.IsDialled|abi.IsDialling|e.Traits&abi.HasUsualBuffers
		}
		return
	case r.Result < 0 || e.Type != abi.Stream || e.known:
		return
	case r.Op == kernel.SysGetsockname:
		e.local = addressIn(r.Data)
	default:
		e.remote, e.Traits = addressIn(r.Data), e.Traits&^abi.IsDialling
	}
	if isInternet(e.local) && e.Traits&abi.IsDialling == 0 && e.Sent+e.Received == 0 {
		e.Family, e.known = binary.LittleEndian.Uint16(e.local), true
	}
}

func (e *tableEntry) tag(r *abi.Record) {
	e.Conn = cmp.Or(r.Conn, e.Conn)
	if r.Flags&abi.Tagged != 0 {
		e.Traits, e.Peer = e.Traits|abi.IsTagged, cmp.Or(r.Peer, e.Peer)
	}
}

func (e *tableEntry) transfer(r *abi.Record) {
	tagged := r.Flags&abi.Tagged != 0
	switch {
	case r.Result <= 0, r.Flags&abi.Peeked != 0, e.Type == abi.Device:
	case e.Type != abi.Stream, r.Kind == abi.Syscall, e.Traits&abi.IsPackets != 0:
		e.known = false
	case r.Kind == abi.Write:
		e.tag(r)
		e.Sent += uint64(r.Result)
		if tagged {
			e.Wrote = r.Seq
		} else if e.Peer == 0 && e.Heard == 0 { // any tags were only in case its peer was recorded
			e.Traits &^= abi.IsTagged
		} else if e.Wrote != 0 && e.Traits&abi.IsTagged != 0 { // its tags have ended, and perhaps its counts
			e.known = false
		}
	default:
		e.tag(r)
		e.Received += uint64(r.Result)
		if e.isAdrift = !tagged && e.Heard != 0; tagged {
			e.Heard, e.Offset = r.Sent, int64(r.Offset)+r.Result
		}
	}
}
