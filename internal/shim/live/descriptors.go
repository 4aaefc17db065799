package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// descriptors lists what is open, for a Checkpoint's Data. Sockets are told from memory, since
// a server may have thousands and the process is standing still. It gives up, and reports false, if so many
// files have been used since the sweep that the stop would pass its budget.
func (d *fileLayer) descriptors() ([]byte, bool) {
	n, used := 0, 0
	for fd := int32(0); fd <= d.highest && n+abi.MaxDescriptor <= len(d.data); fd++ {
		if s := d.socketOf(fd); s != nil {
			n += s.putDescriptor(d.data[n:], fd)
		} else if d.files[fd].open {
			if fd >= fewFiles && !d.files[fd].described {
				if used++; used > fewFiles && d.checkpoints.taken {
					return nil, false
				}
			}
			if fd < fewFiles || !d.files[fd].described {
				d.describe(fd)
			}
			n += abi.PutDescriptor(d.data[n:], &d.descriptions[fd], nil, nil)
		}
	}
	return d.data[:n], true
}

// listSockets writes the list that a Fallback holds, and returns its size.
func (d *fileLayer) listSockets(b []byte) (n int) {
	for fd := int32(0); fd <= d.highest && n+abi.MaxDescriptor <= len(b); fd++ {
		if s := d.socketOf(fd); s != nil {
			n += s.putDescriptor(b[n:], fd)
		}
	}
	return n
}

func (s *socket) putDescriptor(b []byte, fd int32) int {
	entry := s.descriptor(fd)
	return abi.PutDescriptor(b, &entry, s.local.bytes[:s.local.size], s.target.bytes[:s.target.size])
}

// Describing a file takes three system calls. The lowest descriptors are described while the process
// stands still, and so are as many more that it has used since the sweep.
const fewFiles = 128

// sweep describes the other files ahead of a checkpoint, a few at each look for input. It reports
// whether it has finished.
func (d *fileLayer) sweep(c *port.Call) bool {
	const perLook = 64
	k := &d.checkpoints
	if k.swept == 0 {
		k.swept, k.sweptSize = fewFiles, 0
	}
	for n := 0; k.swept <= d.highest; k.swept++ {
		if f := &d.files[k.swept]; !f.open || f.socket != 0 || f.described && k.sweepsAgain {
			continue
		}
		if n++; n > perLook || c.Op != abi.OpWait && c.Op != abi.OpPreempt {
			return false
		}
		d.describe(k.swept)
		// Taking the record's pages would otherwise be most of the stop.
		if size := k.sweptSize + abi.PutDescriptor(d.data[:], &d.descriptions[k.swept], nil, nil); size <= abi.MaxData {
			k.sweptSize = size
			d.log.prefault(uint64(size))
		}
	}
	k.swept = 0
	return true
}

func (d *fileLayer) describe(fd int32) {
	slow := d.prints.count > 0 && (fd == 1 || fd == 2 || d.files[fd].standard != 0)
	d.descriptions[fd], d.files[fd].described = fileDescriptor(fd, slow), true
}

func (s *socket) descriptor(fd int32) abi.Descriptor {
	entry := abi.Descriptor{
		FD: fd, Family: s.family, Conn: s.conn, Peer: s.peer.Process,
		Wrote: s.wrote, Heard: s.heard.Seq, Offset: int64(min(s.received-s.heard.Offset, s.heard.Size)),
	}
	switch s.kind {
	case stream:
		entry.Type, entry.Sent, entry.Received = abi.Stream, s.sent, s.received
		if !s.miscounted {
			entry.Traits |= abi.IsCounted
		}
	case listener:
		entry.Type = abi.Listening
	case datagram:
		entry.Type = abi.Datagrams
	}
	if s.packets {
		entry.Traits |= abi.IsPackets
	}
	// There may be too many datagram sockets to ask the kernel about each while the process stands still.
	if s.ipv6Only || s.kind == listener && s.family == kernel.FamilyInet6 && kernel.Option(int64(fd), kernel.SolIPv6, kernel.IPv6Only) > 0 {
		entry.Traits |= abi.IsIPv6Only
	}
	if !s.ownBuffers {
		entry.Traits |= abi.HasUsualBuffers
	}
	if s.tagged {
		entry.Traits |= abi.IsTagged
	}
	if s.dialled {
		entry.Traits |= abi.IsDialled
	}
	if s.dialled && s.kind == stream && !s.connected {
		entry.Traits |= abi.IsDialling
	}
	return entry
}

// fileDescriptor describes a file. If a slow write to it is under way, which lseek would wait for, its offset is taken to be its end.
func fileDescriptor(fd int32, slow bool) abi.Descriptor {
	const current = 1
	entry := abi.Descriptor{FD: fd}
	var stat kernel.Stat
	if kernel.Call3(kernel.SysFstat, uintptr(fd), kernel.Addr(&stat), 0) == 0 && stat.Mode&kernel.ModeFormat == kernel.ModeRegular {
		entry.Type, entry.Size, entry.Conn, entry.Peer = abi.File, stat.Size, stat.Dev, stat.Inode
		entry.Offset = stat.Size
		if !slow {
			entry.Offset = kernel.Call3(kernel.SysLseek, uintptr(fd), 0, current)
		}
		if kernel.Call3(kernel.SysFcntl, uintptr(fd), kernel.FGetFlags, 0)&kernel.OAppend != 0 {
			entry.Traits = abi.IsAppending
		}
	}
	return entry
}

// opened notes a descriptor that the process has shown to be open.
func (d *fileLayer) opened(fd int64) {
	if 0 <= fd && fd < maxFiles {
		d.files[fd].open, d.highest = true, max(d.highest, int32(fd))
	}
	d.makeRoomFor(fd)
}

// stagedAddress is the one that a staged accept, getsockname or getpeername has returned.
func (d *fileLayer) stagedAddress() (a address) {
	if st := &d.stage; st.Args[1] != 0 && st.Args[2] != 0 {
		a = addressAt(st.Args[1], uintptr(*kernel.At[uint32](st.Args[2])))
	}
	return a
}

// describeOpened notes in the record of an open which regular file it found, and how long that is. A rerun needs both.
func describeOpened(r *abi.Record) {
	var stat kernel.Stat
	if kernel.Call3(kernel.SysFstat, uintptr(r.Result), kernel.Addr(&stat), 0) == 0 && stat.Mode&kernel.ModeFormat == kernel.ModeRegular {
		r.Offset, r.Sent = uint64(abi.FileIDOf(stat.Dev, stat.Inode)), uint64(stat.Size)
	}
}
