package collect

import (
	"cmp"
	"encoding/binary"
	"maps"
	"net/netip"
	"strings"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A summary lists the addresses with which its processes had traffic. A read or a write names only a
// descriptor, so the collector follows each process's sockets through its log.

const (
	maxPeers        = 1024    // public ones in a summary; beyond this, addresses are merged into ranges
	maxPrivatePeers = 1 << 14 // likewise. A range is an unknown peer unless it is named, so this is above any fleet's size.
	maxConnections  = 1 << 15 // in a summary; a flush that has more commits a backlog
	maxRemotes      = 64      // in a mark; beyond this, addresses are merged into ranges
	maxOwn          = 16      // addresses of one process
	maxSockets      = 1 << 20
)

// sockets is what is known of one process's sockets that have a remote end.
type sockets struct {
	byFD  map[int32]socket
	whole bool // it has been followed from a checkpoint
}

type socket struct {
	remote   netip.AddrPort // the port is 0 unless this end dialled
	path     string         // the name of a Unix socket's other end
	dialling bool           // a stream that has not been seen to connect
	stream   bool           // it is known to be one
	tagged   bool
	untagged bool // it has had bytes without tags; see noteUntagged
	withheld bool // as in a format.Connection
	headed   bool // it has sent a request with a tag in its header
	unheaded bool // and one with none
	began    opening

	// These tell its connection from others.
	local      netip.AddrPort
	target     netip.AddrPort // what it was told to connect to, until the remote address is known
	clientPort uint16         // the remote port, if this end accepted
	fromStart  bool           // the log has shown it being connected
	openBy     int64          // the fleet's time by which it had been made, or 0 if that is not known
}

// traffic is what a flush has read since its last commit.
type traffic struct {
	changed         map[format.ProcessID]*sockets // copies, so that a flush that fails changes nothing
	peers           map[peerKey]format.Peer
	private         map[peerKey]*privatePeer
	connectionCount int  // how many connections those have
	behind          bool // the logs have more than has been read
	untagged        map[untaggedKey]Sighting
}

type peerKey struct {
	prefix netip.Prefix
	port   uint16
	public bool
}

func (f *flush) socketsOf(id format.ProcessID) sockets {
	if s := cmp.Or(f.traffic.changed[id], f.remote[id]); s != nil {
		return *s
	}
	return sockets{}
}

// changeSockets returns the flush's own copy of a process's sockets.
func (f *flush) changeSockets(id format.ProcessID) *sockets {
	if f.traffic.changed[id] == nil {
		old := f.socketsOf(id)
		s := &sockets{byFD: make(map[int32]socket, len(old.byFD)), whole: old.whole}
		maps.Copy(s.byFD, old.byFD)
		if f.traffic.changed == nil {
			f.traffic.changed = map[format.ProcessID]*sockets{}
		}
		f.traffic.changed[id] = s
	}
	return f.traffic.changed[id]
}

func (f *flush) setSocket(id format.ProcessID, fd int32, s socket) {
	if all := f.changeSockets(id); len(all.byFD) < maxSockets {
		all.byFD[fd] = s
	}
}

// noteTraffic is called for each record of a process.
func (f *flush) noteTraffic(m *mark, r *abi.Record) {
	id, tagged := m.Process.ID, r.Flags&abi.Tagged != 0
	f.noteUntaggedMessage(id, r)
	switch {
	case r.BeginsSegment():
		f.noteDescriptors(m, r.Time, r.Descriptors())
		return
	case r.Kind == abi.Send && r.Flags&abi.Reply == 0 && (!tagged || r.Flags&abi.Withheld != 0):
		f.noteRequest(id, r)
		return
	case r.Kind != abi.Read && r.Kind != abi.Write && r.Kind != abi.Syscall, r.Kind == abi.Write && tagged:
		return
	}
	known := f.socketsOf(id)
	s, open := known.byFD[r.FD]
	if s.target.IsValid() && r.Op.Transfers() && r.Result > 0 { // the service has not asked for its peer's address
		s = socket{remote: s.target, stream: s.dialling, local: s.local, fromStart: true, openBy: r.Time}
		f.setSocket(id, r.FD, s)
		known = f.socketsOf(id)
	}
	switch r.Op {
	case kernel.SysConnect:
		f.setSocket(id, r.FD, socket{dialling: r.Conn != 0 || r.Result == -int64(unix.EINPROGRESS), target: format.Destination(r)})
	case kernel.SysAccept, kernel.SysAccept4:
		if remote := firstAddress(r.Data); r.Result >= 0 && remote.IsValid() {
			port := remote.Port()
			remote = netip.AddrPortFrom(remote.Addr(), 0)
			f.setSocket(id, int32(r.Result), socket{
				remote: remote, tagged: tagged, stream: true, clientPort: port, fromStart: true, openBy: r.Time,
			})
			f.notePeer(keyOf(remote), format.Peer{From: r.Time, To: r.Time, Answered: true})
		}
	case kernel.SysGetpeername: // package net asks this of every connection that it has dialled
		if remote := firstAddress(r.Data); r.Result >= 0 && remote.IsValid() && !s.remote.IsValid() {
			f.setSocket(id, r.FD, socket{remote: remote, stream: s.dialling, local: s.local, fromStart: true, openBy: r.Time})
			if s.dialling {
				f.notePeer(keyOf(remote), format.Peer{From: r.Time, To: r.Time, Answered: true})
			}
		} else if path := firstPath(r.Data); r.Result >= 0 && path != "" {
			f.setSocket(id, r.FD, socket{path: path})
		}
	case kernel.SysGetsockname: // and this of every socket
		if local := firstAddress(r.Data); r.Result >= 0 && local.IsValid() && local != s.local {
			s.local = local
			m.noteAddress(local.Addr())
			f.setSocket(id, r.FD, s)
		}
	case kernel.SysClose:
		if open && r.Flags&abi.Collect == 0 {
			delete(f.changeSockets(id).byFD, r.FD)
		}
	case kernel.SysSocket, kernel.SysOpenat: // the descriptor's last close may have been another call
		if _, stale := known.byFD[int32(r.Result)]; stale {
			delete(f.changeSockets(id).byFD, int32(r.Result))
		}
	case kernel.SysWrite, kernel.SysWritev, kernel.SysSendto, kernel.SysSendmsg:
		if r.Result > 0 {
			s = f.noteUntagged(id, r, s)
		}
		if to := format.ListedDestination(r); to.IsValid() && (r.Kind == abi.Write || format.Destination(r) != s.otherEnd()) {
			if ip := to.Addr(); ip.IsGlobalUnicast() || ip.IsLoopback() || ip.IsLinkLocalUnicast() { // a group's members are peers once they answer
				f.notePeer(keyOf(to), format.Peer{From: r.Time, To: r.Time, Outside: true})
				f.notePrivate(keyOf(to), id, r, s, format.Destination(r))
			}
		} else if r.Result > 0 && s.remote.IsValid() {
			f.notePeer(keyOf(s.remote), format.Peer{From: r.Time, To: r.Time, Outside: true})
			f.notePrivate(keyOf(s.remote), id, r, s, s.otherEnd())
		}
	case kernel.SysRead, kernel.SysReadv, kernel.SysRecvfrom, kernel.SysRecvmsg:
		if !tagged {
			f.noteRead(m, r, known)
		} else if open && !s.tagged {
			s.tagged = true
			f.setSocket(id, r.FD, s)
		}
	}
}

// noteRequest notes whether a request on an untagged connection names its sender.
func (f *flush) noteRequest(id format.ProcessID, r *abi.Record) {
	before, open := f.socketsOf(id).byFD[r.FD]
	s, headed := before, r.Flags&abi.Headed != 0
	s.withheld, s.headed, s.unheaded = s.withheld || r.Flags&abi.Withheld != 0, s.headed || headed, s.unheaded || !headed
	if open && s != before {
		f.setSocket(id, r.FD, s)
	}
}

// noteRead notes where an untagged read came from.
func (f *flush) noteRead(m *mark, r *abi.Record, known sockets) {
	s := known.byFD[r.FD]
	if r.Result <= 0 {
		return
	}
	remote, sender := s.remote, s.otherEnd()
	if !remote.IsValid() && (r.Op == kernel.SysRecvfrom || r.Op == kernel.SysRecvmsg) {
		_, rest, _ := abi.NextPiece(r.Data)
		sender = firstAddress(rest)
		remote = netip.AddrPortFrom(sender.Addr(), 0)
	}
	if !remote.IsValid() && r.HasEnvelope() {
		remote, sender = format.ListedDestination(r), format.Destination(r)
		if r.Kind == abi.Read { // a datagram's source is listed with no port
			remote = netip.AddrPortFrom(sender.Addr(), 0)
		}
	}
	if r.Peer == 0 {
		s = f.noteUntagged(m.Process.ID, r, s)
	}
	read := format.Peer{From: r.Time, To: r.Time, Answered: true, Outside: true}
	if remote.IsValid() {
		read.Outside = r.Peer == 0 // or else only this read's tag is missing
		f.notePeer(keyOf(remote), read)
		if read.Outside {
			f.notePrivate(keyOf(remote), m.Process.ID, r, s, sender)
		}
	} else if r.Kind == abi.Read && !known.whole { // it may be any socket that was open when the last collector stopped
		for _, prefix := range m.Remotes {
			f.notePeer(peerKey{prefix: prefix, public: format.IsPublic(prefix.Addr())}, read)
		}
	}
}

// otherEnd is the remote address with its port, whichever end dialled.
func (s socket) otherEnd() netip.AddrPort {
	return netip.AddrPortFrom(s.remote.Addr(), cmp.Or(s.remote.Port(), s.clientPort))
}

// noteDescriptors starts afresh from a checkpoint's list. That may have sockets which the log does not show
// being opened: those from before the host enrolled, or from a hole.
func (f *flush) noteDescriptors(m *mark, now int64, data []byte) {
	all := f.changeSockets(m.Process.ID)
	old := all.byFD
	*all = sockets{byFD: map[int32]socket{}, whole: true}
	for {
		d, own, address, rest, ok := abi.NextDescriptor(data)
		if data = rest; !ok {
			return
		}
		s := socket{remote: parseAddress(address), stream: d.Type == abi.Stream, dialling: d.Traits&abi.IsDialling != 0, tagged: d.Traits&abi.IsTagged != 0}
		before, open := old[d.FD]
		s.local = parseAddress(own)
		if s.remote.IsValid() {
			s.openBy = now
		}
		m.noteAddress(s.local.Addr())
		if s.remote.IsValid() && (s.remote != before.otherEnd() || s.local.IsValid() && before.local.IsValid() && s.local != before.local) {
			open = false // it is another connection, or only its own end was known
		}
		if d.Traits&abi.IsDialled == 0 && d.Type == abi.Stream {
			s.clientPort = s.remote.Port()
			s.remote = netip.AddrPortFrom(s.remote.Addr(), 0)
		}
		if open && d.Type != abi.File { // the list has no address for a socket that blocks
			all.byFD[d.FD] = before
		} else if s.dialling {
			all.byFD[d.FD] = socket{dialling: true}
		} else if s.remote.IsValid() || s.local.IsValid() {
			all.byFD[d.FD] = s
		}
	}
}

func firstAddress(pieces []byte) netip.AddrPort {
	address, _, _ := abi.NextPiece(pieces)
	return parseAddress(address)
}

// firstPath spells a Unix socket's name as package net does. Any other address has none.
func firstPath(pieces []byte) string {
	b, _, _ := abi.NextPiece(pieces)
	if len(b) < 4 || binary.LittleEndian.Uint16(b) != unix.AF_UNIX {
		return ""
	}
	rest, _, _ := strings.Cut(string(b[3:]), "\x00")
	switch {
	case b[2] != 0:
		return string(b[2:3]) + rest
	case rest != "":
		return "@" + rest
	}
	return ""
}

// parseAddress reads a socket's address as the kernel lays it out. Only an internet address is valid.
func parseAddress(b []byte) netip.AddrPort {
	switch {
	case len(b) >= 8 && binary.LittleEndian.Uint16(b) == unix.AF_INET:
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(b[4:])), binary.BigEndian.Uint16(b[2:]))
	case len(b) >= 24 && binary.LittleEndian.Uint16(b) == unix.AF_INET6:
		return netip.AddrPortFrom(netip.AddrFrom16([16]byte(b[8:])).Unmap(), binary.BigEndian.Uint16(b[2:]))
	}
	return netip.AddrPort{}
}
