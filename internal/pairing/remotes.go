package pairing

import (
	"net/netip"

	"reprise.dev/reprise/internal/shim/abi"
)

// Remotes says of each address with which a process had traffic whether all of that may have been with the other
// logs' processes. As in a summary, an address has the port 0 unless it was dialled.
type Remotes map[netip.AddrPort]bool

func withoutPort(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr(), 0) }

// doubt notes traffic that is not known to be a recorded process's, nor to have been dialled or not.
func (all Remotes) doubt(a netip.AddrPort) {
	if a.IsValid() {
		all[a], all[withoutPort(a)] = false, false
	}
}

// take notes the traffic that belongs to no end of a connection. It comes after the tracker's.
func (all Remotes) take(r *abi.Record, t *tracker) {
	const sysAccept = 43
	switch {
	case r.Kind != abi.Syscall && r.Kind != abi.Read, r.Result < 0:
	case r.Op == sysAccept, r.Op == sysAccept4 && r.Conn == 0, r.Op == sysGetpeername && t.open[r.FD] == nil:
		all.doubt(returnedAddress(r))
	case (r.Op == sysRecvfrom || r.Op == sysRecvmsg) && r.Flags&abi.Tagged == 0 && (r.Kind != abi.Read || t.open[r.FD] == nil):
		_, rest, _ := abi.NextPiece(r.Data)
		source, _, _ := abi.NextPiece(rest)
		all[withoutPort(ParseAddress(source))] = false
	}
}

// Note takes in some traffic, and whether that may be a recorded process's.
func (all Remotes) Note(a netip.AddrPort, recorded bool) {
	if before, seen := all[a]; before || !seen {
		all[a] = recorded
	}
}

// doubtUnaccepted marks the unpaired ends that read nothing from an address which DNAT has led to a recorded server.
// A server that was stopping may never have accepted them.
func doubtUnaccepted(all []*process, connections []*connection, paired map[*end]bool) {
	served := map[netip.AddrPort]bool{}
	for _, c := range connections {
		if dialled := c.ends[0].remote; c.evidence == sameClient && !c.refuted && dialled.IsValid() && dialled != c.ends[1].local {
			served[dialled] = true
		}
	}
	for _, p := range all {
		for _, e := range p.ends {
			e.doubted = e.doubted || e.conn != 0 && e.dialled && e.received == 0 && !paired[e] && served[e.remote]
		}
	}
}

// noteEnds returns a process's ends of connections, and adds its other sockets to its remotes. The datagrams that were read have been added already.
func (p *process) noteEnds(paired map[*end]bool) (ends []End) {
	for _, e := range p.ends {
		end := End{Conn: e.conn, First: e.opened.seq, Last: e.closed.seq, Remote: e.remote, Recorded: paired[e] || e.doubted}
		if !paired[e] {
			end.Unlinked = e.lastOwnRead
		}
		if !e.dialled {
			end.Remote = withoutPort(e.remote)
		}
		if e.conn == 0 {
			p.remotes.Note(e.remote, e.unexplained == 0)
		} else {
			ends = append(ends, end)
		}
	}
	return ends
}
