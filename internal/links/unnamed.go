package links

import (
	"sync"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// A Socket is one end of a connection, or else a descriptor for datagrams.
type Socket struct {
	Process format.ProcessID
	Conn    uint64
	FD      int32 // only if Conn is 0
}

// SocketOf returns the Socket that has a connection's number, which may be 0, and a descriptor.
func SocketOf(process format.ProcessID, conn uint64, fd int32) Socket {
	if conn != 0 {
		fd = 0
	}
	return Socket{process, conn, fd}
}

// Unnamed is the traffic whose records name no peer, and whose other end may be a recorded process all the same.
// A rerun needs it, since it numbers events afresh and so cannot keep the links.
type Unnamed struct {
	Sockets map[Socket]bool
	// Peers is the window's table, with the addresses of that traffic added.
	Peers *format.PeerTable
}

// Unnamed reads the logs that may have such traffic.
func (t *Table) Unnamed() Unnamed {
	w := t.window
	u := Unnamed{Sockets: map[Socket]bool{}, Peers: format.NewPeerTable(nil).Add(w.Peers)}
	var mu sync.Mutex
	parallel.For(len(w.Processes), func(i int) {
		for _, s := range w.Processes[i].Segments {
			t.eachUnnamed(s, func(r *abi.Record) {
				socket := t.socketOf(s, r)
				mu.Lock()
				defer mu.Unlock()
				u.add(s.Process, r, socket)
			})
		}
	})
	u.Peers.Outside = nil // as in a table that has been stored
	if len(u.Sockets) == 0 {
		u.Peers = w.Peers
	} else if w.Peers != nil {
		u.Peers.Names = w.Peers.Names
	}
	return u
}

func (u *Unnamed) add(p *window.Process, r *abi.Record, s socket) {
	u.Sockets[SocketOf(p.ID, r.Conn, r.FD)] = true
	if s.remote.IsValid() && !s.accepted { // a rerun may dial it from another port
		u.Peers.Unknown[s.endpoint()] = true
	} else {
		u.Peers.AddRecorded(p.Host, s.listedAs(), s.clientPort())
	}
}

// eachUnnamed visits each such datagram of a segment, and the first read or write of each such connection.
func (t *Table) eachUnnamed(s *window.Segment, visit func(*abi.Record)) {
	if table := t.tableOf(s); !t.hasPeerDoubts && len(table.pairs)+len(table.links)+len(table.doubted) == 0 {
		return
	}
	seen := map[uint64]bool{}
	for c := t.window.Records(s); c.Next(); {
		r := &c.Record
		if r.Kind != abi.Read && r.Kind != abi.Write || r.Peer != 0 || r.Flags&abi.Tagged != 0 || seen[r.Conn] {
			continue
		}
		seen[r.Conn] = r.Conn != 0
		if _, recorded := t.Peer(s, r); recorded {
			visit(r)
		}
	}
}
