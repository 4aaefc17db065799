package baseline

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// join finds the two ends of each connection. What is left with one end is the outside's.
func (c *fleetScan) join(lives []*Life) {
	var all []*Opening
	for _, l := range lives {
		all = append(all, l.Openings...)
	}
	for _, o := range all {
		for _, r := range o.receipts {
			c.match(o, r)
		}
		c.findStalls(o)
		o.receipts = nil
		o.Trips.Sort()
	}
	for _, l := range lives {
		l.Tempo.settle()
	}
	joinQuiet(all)

	for _, o := range all {
		if o.Outside() {
			o.splitIntoExchanges()
		} else {
			if o.Peer != nil && o.Conn != 0 {
				o.Life.readers[o.Conn] = append(o.Life.readers[o.Conn], o.Peer)
			}
			o.mergePeeks()
			o.noteReadsBeforeTags()
			o.correctHeard()
			for _, s := range o.steps {
				// A simulated peer ends a stream by closing it, and nothing else does. It also makes
				// again the writes whose tags were lost.
				if !s.write && (s.Result > 0 && s.Flags&abi.Unlinked == 0 && !o.ReadBeforeTags(&s.Record) && !o.ReadAfterTags(&s.Record) || o.Type != abi.Stream) {
					o.Arrivals = append(o.Arrivals, s.Input)
				} else if s.Flags&abi.Unlinked != 0 {
					o.noteUnlinkedArrival(s)
				}
			}
		}
		o.steps = nil
	}
}

// match tells a write where and when it was first read.
func (c *fleetScan) match(o *Opening, r receipt) {
	writes := c.lives[r.sender].Writes
	if w := writes[r.write]; w == nil {
		writes[r.write] = &Write{To: o, ReadAt: r.time, ReadFrom: r.from}
	} else if w.To == nil {
		w.To, w.ReadAt, w.ReadFrom = o, r.time, r.from
		o.Trips = append(o.Trips, Trip{w.Time, r.time - w.Time})
		pair(o, w.From)
	}
	writes[r.write].ReadTo = max(writes[r.write].ReadTo, r.to)
}

// findStalls finds the waits that a reader slept on in, though a write had come. Only a write
// from its own cluster shows that: one from another may have been held up by a link.
func (c *fleetScan) findStalls(o *Opening) {
	quickest := o.Trips.quickest()
	for _, r := range o.receipts {
		sender := c.lives[r.sender]
		if w := sender.Writes[r.write]; w.From != nil && sender.Process.Cluster == o.Life.Process.Cluster {
			o.Life.Tempo.noteLateWakeup(r.wait, w.Time+quickest)
		}
	}
}

// joinQuiet pairs the connections that carried nothing near the change: by their number, or, since a server
// learns that from the first bytes, by the client's address.
func joinQuiet(all []*Opening) {
	byConn, byAddress := map[uint64]*Opening{}, map[string]*Opening{}
	for _, o := range all {
		if o.Type == abi.Stream && o.Peer == nil && o.Dialled() && !o.Refused {
			byConn[o.Conn], byAddress[Address(o.Local)] = o, o
		}
	}
	delete(byConn, 0)
	delete(byAddress, "")
	for _, o := range all {
		client := byConn[o.Conn]
		if namesake := byAddress[Address(o.Remote)]; client == nil && namesake != nil && o.mayComeFrom(namesake.Life) {
			client = namesake
		}
		if client != nil && !o.Dialled() && o.Traits&abi.IsTagged != 0 {
			pair(o, client)
		}
	}
}

// mayComeFrom reports whether no tag names another client than l. A machine gives one port to connections with different servers.
func (o *Opening) mayComeFrom(l *Life) bool {
	named := cmp.Or(format.ProcessID(o.Descriptor.Peer), cmp.Or(o.Correspondents...))
	return named == 0 || named == l.Process.ID
}

func pair(a, b *Opening) {
	if a.Type == abi.Stream && b.Type == abi.Stream && a.Peer == nil && b.Peer == nil {
		a.Peer, b.Peer = b, a
		conn := cmp.Or(a.Conn, b.Conn)
		a.Conn, b.Conn = conn, conn
	}
}

// Dialled reports whether this end began the connection.
func (o *Opening) Dialled() bool { return o.Traits&abi.IsDialled != 0 }

// Outside reports whether o is a connection whose other end no simulated process holds.
func (o *Opening) Outside() bool {
	if o.Type == abi.Datagrams {
		return o.Dialled() && o.Traits&abi.IsTagged == 0
	}
	return o.Type == abi.Stream && o.Peer == nil
}

// splitIntoExchanges cuts a connection's writes and reads into exchanges.
func (o *Opening) splitIntoExchanges() {
	var x *Exchange
	var peeked int64
	for _, s := range o.steps {
		if s.Flags&abi.Peeked != 0 { // a later read has the same bytes
			peeked = max(peeked, s.Result)
			continue
		} else if !s.write {
			s.Measured, peeked = peeked, 0
		}
		if x == nil || s.write && len(x.Answers) > 0 {
			x = &Exchange{Opening: o, Index: len(o.Exchanges)}
			o.Exchanges = append(o.Exchanges, x)
		}
		if !s.write {
			x.Answers = append(x.Answers, s.Input)
		} else if x.Asks = append(x.Asks, s.Record); len(x.Asks) == 1 {
			o.Life.Asks[s.Seq] = x
		}
	}
}

// Address spells out a socket's address, as host:port or a path. It is "" if there is none.
func Address(raw []byte) string {
	if ap, ok := AddrPort(raw); ok {
		return ap.String()
	}
	if len(raw) <= 2 {
		return ""
	}
	if raw[2] == 0 {
		return "@" + string(raw[3:])
	}
	path, _, _ := strings.Cut(string(raw[2:]), "\x00")
	return path
}

// AddrPort reads an internet address. One of IPv4 that is mapped into IPv6 is unmapped.
func AddrPort(raw []byte) (netip.AddrPort, bool) {
	var ip netip.Addr
	switch {
	case len(raw) >= 8 && raw[0] == unix.AF_INET:
		ip = netip.AddrFrom4([4]byte(raw[4:]))
	case len(raw) >= 24 && raw[0] == unix.AF_INET6:
		ip = netip.AddrFrom16([16]byte(raw[8:])).Unmap()
	default:
		return netip.AddrPort{}, false
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(raw[2:])), true
}

// Sockaddr lays out an internet address for a socket of a family.
func Sockaddr(family uint16, ap netip.AddrPort) []byte {
	raw := binary.BigEndian.AppendUint16([]byte{byte(family), 0}, ap.Port())
	ip := ap.Addr().As16()
	if family == unix.AF_INET {
		return slices.Concat(raw, ip[12:], make([]byte, 8))
	}
	return slices.Concat(raw, make([]byte, 4), ip[:], make([]byte, 4))
}
