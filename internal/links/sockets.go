package links

import (
	"cmp"
	"net/netip"
	"sort"
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/pairing"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/window"
)

// Remote returns the address at the other end of an event's socket, with its port only if this end dialled it.
// That is not valid for a Unix socket, nor for a datagram that an unconnected socket sent before 0.8: the log lacks its destination.
func (t *Table) Remote(s *window.Segment, r *abi.Record) format.Endpoint {
	return t.socketOf(s, r).endpoint()
}

// A socket has the addresses of a descriptor, from some event on.
type socket struct {
	since         uint64
	local, remote netip.AddrPort
	accepted      bool // or the remote address is only a datagram's source
	writers       []writer
}

// A writer is the process that tags have named as the source of a connection's reads, from one of those on, or 0.
type writer struct {
	since   uint64
	process format.ProcessID
}

// writerAt returns the writer of the last read before an event.
func (s socket) writerAt(seq uint64) format.ProcessID {
	if n := sort.Search(len(s.writers), func(i int) bool { return s.writers[i].since > seq }); n > 0 {
		return s.writers[n-1].process
	}
	return 0
}

func (s socket) endpoint() format.Endpoint {
	if s.accepted {
		return format.EndpointAt(netip.AddrPortFrom(s.remote.Addr(), 0))
	}
	return format.EndpointAt(s.remote)
}

// listedAs is the socket's peer in a format.PeerTable. One whose address the log lacks is listed as 0.0.0.0.
func (s socket) listedAs() format.Endpoint {
	if !s.remote.IsValid() {
		return format.EndpointAt(netip.AddrPortFrom(netip.IPv4Unspecified(), 0))
	}
	return s.endpoint()
}

func (s socket) clientPort() uint16 {
	if s.accepted {
		return s.remote.Port()
	}
	return s.local.Port()
}

// sockets lists the sockets of one segment. Its log is read only as far as it has been asked about.
type sockets struct {
	mu     sync.Mutex
	parts  int // how many have been read
	byFD   map[int32][]*socket
	byConn map[uint64]*socket
}

func (t *Table) socketOf(s *window.Segment, r *abi.Record) socket {
	const usualSize = 4096 // against the cache's limit
	table := t.tableOf(s)
	all := t.sockets.get(s, func() (*sockets, int) {
		return &sockets{byFD: map[int32][]*socket{}, byConn: map[uint64]*socket{}}, usualSize
	})
	all.mu.Lock()
	defer all.mu.Unlock()
	for ; all.parts < len(table.Logs) && table.Begins(s, all.parts) <= r.Seq; all.parts++ {
		if known := all.byConn[r.Conn]; known != nil && known.local.IsValid() && known.remote.IsValid() && r.Kind != abi.Deliver { // that needs its read too
			break
		}
		for c := (part{s, table, all.parts}).records(t.window); c.Next(); {
			all.take(&c.Record)
		}
	}
	if known := all.byConn[r.Conn]; known != nil {
		return *known
	}
	found := *all.at(r.FD, r.Seq)
	if to := format.ListedDestination(r); to.IsValid() {
		found.remote, found.accepted = format.Destination(r), to.Port() == 0
	}
	if r.Kind == abi.Read && !found.remote.IsValid() {
		_, rest, _ := abi.NextPiece(r.Data)
		found.remote, found.accepted = firstAddress(rest), true
	}
	return found
}

// at returns the socket that a descriptor had at an event, or an empty one.
func (all *sockets) at(fd int32, seq uint64) *socket {
	list := all.byFD[fd]
	if n := sort.Search(len(list), func(i int) bool { return list[i].since > seq }); n > 0 {
		return list[n-1]
	}
	return new(socket)
}

func (all *sockets) add(fd int32, conn uint64, s *socket) {
	all.byFD[fd] = append(all.byFD[fd], s)
	if conn != 0 {
		all.byConn[conn] = s
	}
}

func (all *sockets) take(r *abi.Record) {
	switch {
	case r.BeginsSegment():
		for d, local, remote, rest, ok := abi.NextDescriptor(r.Descriptors()); ok; d, local, remote, rest, ok = abi.NextDescriptor(rest) {
			if d.Type == abi.Stream || d.Type == abi.Datagrams {
				accepted := d.Type == abi.Stream && d.Traits&abi.IsDialled == 0
				all.add(d.FD, d.Conn, &socket{since: r.Seq, local: pairing.ParseAddress(local), remote: pairing.ParseAddress(remote), accepted: accepted})
			}
		}
	case r.Kind == abi.Read && r.Conn != 0:
		s := cmp.Or(all.byConn[r.Conn], all.at(r.FD, r.Seq))
		all.byConn[r.Conn] = s // a server takes its client's number with the first tag
		if peer := format.ProcessID(r.Peer); peer != s.writerAt(r.Seq) {
			s.writers = append(s.writers, writer{r.Seq, peer})
		}
	case r.Kind != abi.Syscall:
	case r.Op == kernel.SysConnect:
		all.add(r.FD, r.Conn, &socket{since: r.Seq})
	case r.Result < 0:
	case r.Op == kernel.SysSocket:
		all.add(int32(r.Result), 0, &socket{since: r.Seq})
	case r.Op == kernel.SysAccept4:
		all.add(int32(r.Result), r.Conn, &socket{since: r.Seq, remote: firstAddress(r.Data), accepted: true})
	case r.Op == kernel.SysGetsockname:
		all.at(r.FD, r.Seq).local = firstAddress(r.Data)
	case r.Op == kernel.SysGetpeername:
		all.at(r.FD, r.Seq).remote = firstAddress(r.Data)
	}
}

func firstAddress(pieces []byte) netip.AddrPort {
	raw, _, _ := abi.NextPiece(pieces)
	return pairing.ParseAddress(raw)
}
