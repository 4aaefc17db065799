package live

import "reprise.dev/reprise/internal/shim/abi"

// closedStreams remember the other ends of the latest streams to close. A message can be delivered after
// its socket has closed, and a client may not have known its peer when it last asked about that socket.
type closedStreams struct {
	count uint64
	ring  [1 << 12]struct {
		conn, peer uint64
		flags      abi.Flags
	}
}

// add notes a socket that is closing, unless its peer is outside.
func (c *closedStreams) add(s *socket) {
	if s.kind != stream || !s.tagged {
		return
	}
	r := abi.Record{Op: abi.OpDeliver}
	s.describe(&r)
	entry := &c.ring[c.count%uint64(len(c.ring))]
	entry.conn, entry.peer, entry.flags = r.Conn, r.Peer, r.Flags
	c.count++
}

// describe gives a delivery what its connection knew when it closed.
func (c *closedStreams) describe(r *abi.Record) {
	if r.Op != abi.OpDeliver || r.Conn == 0 {
		return
	}
	for age := range min(c.count, uint64(len(c.ring))) {
		if entry := &c.ring[(c.count-1-age)%uint64(len(c.ring))]; entry.conn == r.Conn {
			r.Peer, r.Flags = entry.peer, r.Flags|entry.flags
			return
		}
	}
}
