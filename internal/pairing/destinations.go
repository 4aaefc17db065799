package pairing

import (
	"cmp"
	"net/netip"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// A datagram that was lost is in no reader's log, and the log of a segmented write has the digest of only its first
// segment. So equal bytes cannot show that either had a recorded process at its other end. Its destination can, and so can its size.

// destinationOf returns where a write on a datagram socket went, which is not valid if the log does not say.
func (e *end) destinationOf(r *abi.Record) netip.AddrPort {
	return cmp.Or(format.Destination(r), e.remote)
}

// boundSockets has the recorded datagram sockets.
type boundSockets struct {
	byPort    map[uint16][]*end
	addresses map[hostAddress]bool
}

func indexBoundSockets(all []*process) boundSockets {
	x := boundSockets{map[uint16][]*end{}, localAddresses(all)}
	for _, p := range all {
		for _, e := range p.ends {
			if e.conn == 0 && e.local.Port() != 0 && !e.remote.IsValid() {
				x.byPort[e.local.Port()] = append(x.byPort[e.local.Port()], e)
			}
		}
	}
	return x
}

// find returns a recorded socket, other than the writer, that was bound to an address at some time; or nil.
func (x boundSockets) find(to netip.AddrPort, writer *end, time int64) *end {
	i := slices.IndexFunc(x.byPort[to.Port()], func(e *end) bool {
		ip, p := to.Addr(), e.process
		switch {
		case e == writer || e.closed.time < time || !e.inherited && time < e.opened.time:
			return false
		case ip.IsLoopback() && p.Host != writer.process.Host && !p.sharesKernel(writer.process):
			return false
		}
		return e.local.Addr() == ip || e.local.Addr().IsUnspecified() && (ip.IsLoopback() || x.addresses[hostAddress{p.Host, ip}])
	})
	if i < 0 {
		return nil
	}
	return x.byPort[to.Port()][i]
}

// segmentSizes has the sizes of the datagrams that some segmented writes made.
type segmentSizes struct{ full, last map[int64]bool }

// add is told of each datagram that is written.
func (s *segmentSizes) add(r *abi.Record) {
	size := int64(r.Envelope().Segment)
	if size == 0 {
		return
	}
	if s.full == nil {
		s.full, s.last = map[int64]bool{}, map[int64]bool{}
	}
	s.full[size], s.last[r.Result%size] = true, true
}

// fits reports whether a read of some size may be of such datagrams, one or several joined.
func (s segmentSizes) fits(size int64) bool {
	for full := range s.full {
		if size > 0 && (size%full == 0 || s.last[size%full]) {
			return true
		}
	}
	return false
}

// orderSourcelessDatagrams puts each datagram that was read with no tag and no source after its write, if just one write
// of those bytes was addressed to that socket, and it read them just once. A stranger may have sent the same, so that gives no link.
func orderSourcelessDatagrams(all []*process) {
	type arrival struct {
		reader *process
		port   uint16
		contents
	}
	reads := map[arrival]int{}
	for _, p := range all {
		for _, d := range p.datagrams {
			if !d.source.IsValid() {
				reads[arrival{p, d.toPort, contents{d.size, d.digest}}]++
			}
		}
	}
	if len(reads) == 0 {
		return
	}
	type write struct {
		stamp
		at     instant
		writer *process
	}
	bound, writes := indexBoundSockets(all), map[arrival][]write{}
	for _, p := range all {
		if !slices.ContainsFunc(p.ends, func(e *end) bool { return e.conn == 0 && e.sent > 0 }) {
			continue
		}
		p.eachDatagramWrite(func(e *end, r *abi.Record) {
			if reader := bound.find(e.destinationOf(r), e, r.Time); reader != nil {
				if a := (arrival{reader.process, reader.local.Port(), contents{r.Result, r.Digest}}); reads[a] == 1 && len(writes[a]) < 2 {
					writes[a] = append(writes[a], write{stampOf(r), instantOf(r), p})
				}
			}
		})
	}
	for _, p := range all {
		for _, d := range p.datagrams {
			found := writes[arrival{p, d.toPort, contents{d.size, d.digest}}]
			if d.source.IsValid() || len(found) != 1 {
				continue
			}
			if w := found[0]; w.writer != p && w.time-d.time <= MaxSkew && !p.wasLongBefore(d.at, w.writer, w.at) {
				p.edges = append(p.edges, edge{stamp: d.stamp, from: &w.writer.node, sent: w.seq, sentAt: w.time, kind: p.kindOfEqualBytes(w.writer)})
			}
		}
	}
}
