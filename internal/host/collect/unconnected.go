package collect

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// This file samples the datagrams of sockets that are not connected. Writer and reader both keep the lowest digests,
// so they tend to keep the same ones.

const (
	leastDistinct = 16  // bytes; strangers often send equal datagrams that are shorter
	mostWritten   = 256 // digests of one socket in a summary
)

type unconnectedID struct {
	process format.ProcessID
	port    uint16
}

// unconnected is a format.DatagramSocket that is being gathered.
type unconnected struct {
	seen    Sighting
	written []uint32
	sources map[netip.AddrPort]uint32
}

func (f *flush) noteUnconnected(process format.ProcessID, s socket, at int64) *unconnected {
	t, id := &f.traffic, unconnectedID{process, s.local.Port()}
	if t.unconnected == nil {
		t.unconnected = map[unconnectedID]*unconnected{}
	}
	u := t.unconnected[id]
	if u == nil {
		u = &unconnected{sources: map[netip.AddrPort]uint32{}}
		t.unconnected[id] = u
	}
	u.seen = u.seen.With(Sighting{at, at})
	return u
}

// sampleWrite is told of every record.
func (f *flush) sampleWrite(id format.ProcessID, r *abi.Record) {
	if r.Kind != abi.Write || r.Op != kernel.SysSendto && r.Op != kernel.SysSendmsg || r.Conn != 0 || r.Peer != 0 || r.Result < leastDistinct {
		return
	}
	s := f.socketsOf(id).byFD[r.FD]
	if s.remote.IsValid() || s.local.Port() == 0 {
		return
	}
	u := f.noteUnconnected(id, s, r.Time)
	if i, repeated := slices.BinarySearch(u.written, r.Digest); !repeated && i < mostWritten {
		before := len(u.written)
		u.written = slices.Insert(u.written[:min(before, mostWritten-1)], i, r.Digest)
		f.traffic.portCount += len(u.written) - before
	}
}

// sampleRead is told of each untagged read on a socket with no known remote end.
func (f *flush) sampleRead(id format.ProcessID, r *abi.Record, s socket, source netip.AddrPort) {
	if r.Peer != 0 || !source.IsValid() || format.IsPublic(source.Addr()) {
		return
	}
	u := f.noteUnconnected(id, s, r.Time)
	lowest, listed := u.sources[source]
	if payload, _, _ := abi.NextPiece(r.Data); len(payload) >= leastDistinct {
		digest := abi.Checksum(payload)
		lowest = min(cmp.Or(lowest, digest), digest)
	}
	if u.sources[source] = lowest; !listed {
		f.traffic.portCount++
	}
}

// listUnconnected returns a summary's Datagrams.
func (f *flush) listUnconnected() (list []format.DatagramSocket) {
	for id, u := range f.traffic.unconnected {
		s := format.DatagramSocket{Process: id.process, Port: id.port, From: u.seen.From, To: u.seen.To, Written: u.written}
		for _, source := range slices.SortedFunc(maps.Keys(u.sources), netip.AddrPort.Compare) {
			s.Sources = append(s.Sources, format.DatagramSource{Address: source.Addr().String(), Port: source.Port(), Digest: u.sources[source]})
		}
		list = append(list, s)
	}
	slices.SortFunc(list, func(a, b format.DatagramSocket) int {
		return cmp.Or(cmp.Compare(a.Process, b.Process), cmp.Compare(a.Port, b.Port))
	})
	return list
}
