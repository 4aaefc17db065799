package collect

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"

	"reprise.dev/reprise/internal/format"
)

// A summary names the connections that had no tags, so that status can find those whose other end is recorded too.

// mostEnds bounds those of one peer, and of one summary. A peer whose connections do not fit has none named.
const mostEnds = 256

// endSet is the connections on which a peer had bytes without tags.
type endSet struct {
	ends       map[format.End]bool
	incomplete bool
}

// hashAddress is never 0 for a valid address. A loopback address means something else on each host.
func (c *Collector) hashAddress(a netip.AddrPort) uint64 {
	if !a.IsValid() {
		return 0
	}
	b, _ := a.AppendBinary(nil) // it cannot fail
	if a.Addr().IsLoopback() {
		b = append(b, c.config.Host...)
	}
	sum := sha256.Sum256(b)
	return binary.LittleEndian.Uint64(sum[:]) | 1
}

// end returns 0 if either address is not known.
func (s socket) end() format.End {
	const odd = 0x9e3779b97f4a7c15
	switch {
	case s.ownHash == 0 || s.remoteHash == 0:
		return 0
	case s.remote.Port() != 0:
		return format.End(s.ownHash*odd+s.remoteHash) | 1
	}
	return format.End(s.remoteHash*odd+s.ownHash) &^ 1
}

// noteEnd is told of bytes without tags. end is 0 if their connection is not known.
func (f *flush) noteEnd(key peerKey, end format.End) {
	set := f.traffic.ends[key]
	if set == nil {
		if f.traffic.ends == nil {
			f.traffic.ends = map[peerKey]*endSet{}
		}
		set = &endSet{ends: map[format.End]bool{}}
		f.traffic.ends[key] = set
	}
	if set.incomplete = set.incomplete || end == 0 || len(set.ends) > mostEnds; !set.incomplete {
		set.ends[end] = true
	}
}

// listEnds returns a summary's Ends.
func (f *flush) listEnds() (list []format.PeerEnds) {
	if len(f.traffic.peers) > mostPeers { // they have been merged
		return nil
	}
	room := mostEnds
	for i, key := range sortedKeys(f.traffic.peers) {
		switch set := f.traffic.ends[key]; {
		case !f.traffic.peers[key].Outside:
		case set == nil:
			list = append(list, format.PeerEnds{Peer: uint64(i)})
		case !set.incomplete && len(set.ends) <= room:
			room -= len(set.ends)
			list = append(list, format.PeerEnds{Peer: uint64(i), Ends: slices.Sorted(maps.Keys(set.ends))})
		}
	}
	return list
}
