package collect

import (
	"cmp"
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"

	"reprise.dev/reprise/internal/format"
)

// This file turns the traffic that peers.go has followed into a summary's lists, and saves what the next collector needs.

func keyOf(remote netip.AddrPort) peerKey {
	ip := remote.Addr()
	return peerKey{prefix: netip.PrefixFrom(ip, ip.BitLen()), port: remote.Port(), public: format.IsPublic(ip)}
}

func (f *flush) notePeer(key peerKey, p format.Peer) {
	if f.traffic.peers == nil {
		f.traffic.peers = map[peerKey]format.Peer{}
	}
	mergePeer(f.traffic.peers, key, p)
}

func mergePeer(peers map[peerKey]format.Peer, key peerKey, p format.Peer) {
	if old, known := peers[key]; known {
		p = format.Peer{From: min(p.From, old.From), To: max(p.To, old.To), Answered: p.Answered || old.Answered, Outside: p.Outside || old.Outside}
	}
	peers[key] = p
}

// shorten merges the public or the private peers into ever wider ranges, until few enough are left. No address is dropped.
func shorten(peers map[peerKey]format.Peer, public bool, most int) map[peerKey]format.Peer {
	for kept := 4; kept >= 0 && countPeers(peers, public) > most; kept-- { // quarters of an address
		wider := map[peerKey]format.Peer{}
		for key, p := range peers {
			if ip := key.prefix.Addr(); key.public == public {
				bits := min(key.prefix.Bits(), max(kept*ip.BitLen()/4, 8))
				key = peerKey{prefix: netip.PrefixFrom(ip, bits).Masked(), public: public}
			}
			mergePeer(wider, key, p)
		}
		peers = wider
	}
	return peers
}

func countPeers(peers map[peerKey]format.Peer, public bool) (n int) {
	for key := range peers {
		if key.public == public {
			n++
		}
	}
	return n
}

func sortedKeys(peers map[peerKey]format.Peer) []peerKey {
	return slices.SortedFunc(maps.Keys(peers), func(a, b peerKey) int { return cmp.Or(a.prefix.Compare(b.prefix), cmp.Compare(a.port, b.port)) })
}

// listPeers returns a summary's Peers.
func (f *flush) listPeers() (list []format.Peer) {
	if t := f.config.Translator; t != nil && len(f.traffic.private) > 0 {
		_ = t.Poll() // after a failure it proves nothing of this traffic
	}
	merged := countPeers(f.traffic.peers, false) > maxPrivatePeers
	peers := shorten(shorten(f.traffic.peers, true, maxPeers), false, maxPrivatePeers)
	for _, key := range sortedKeys(peers) {
		p := peers[key]
		p.Address, p.Port, p.Public = format.Endpoint{Prefix: key.prefix}.String(), uint64(key.port), key.public
		if private := f.traffic.private[key]; private != nil && !merged {
			f.describe(&p, private)
		}
		list = append(list, p)
	}
	return list
}

// noteAddress is called for the local address of one of a process's sockets.
func (m *mark) noteAddress(ip netip.Addr) {
	if ip.IsGlobalUnicast() && !slices.Contains(m.Addresses, ip) {
		m.Addresses = slices.Concat(m.Addresses[max(0, len(m.Addresses)+1-maxOwn):], []netip.Addr{ip})
	}
}

// listAddresses returns a summary's Addresses.
func (f *flush) listAddresses() (list []string) {
	var all []netip.Addr
	if f.config.Addresses != nil {
		all = slices.Concat(f.config.Addresses(), f.podAddresses())
	}
	for _, m := range f.marks {
		all = append(all, m.Addresses...)
	}
	slices.SortFunc(all, netip.Addr.Compare)
	for _, ip := range slices.Compact(all) {
		list = append(list, ip.String())
	}
	return list
}

// commitTraffic must come after the sink has committed, and before the marks are saved.
func (f *flush) commitTraffic() {
	for id, all := range f.traffic.changed {
		f.remote[id] = all
		m := f.marks[id]
		m.saveSockets(all)
		f.marks[id] = m
	}
	f.traffic = traffic{}
}

// A savedSocket is the form of a socket in a mark. An IPv4 address is mapped into IPv6.
type savedSocket struct {
	FD                                int32
	Local, Remote                     [16]byte
	LocalPort, RemotePort, ClientPort uint16
	HasLocal, HasRemote, Stream       bool
}

// savedTimes has a savedSocket's openBy, in the layout of 0.7.
type savedTimes struct {
	_      int64
	OpenBy int64
	_      bool
}

// saveSockets sets a mark's Sockets, SocketTimes and Remotes.
func (m *mark) saveSockets(all *sockets) {
	var saved []savedSocket
	var began []savedTimes
	remotes := map[peerKey]format.Peer{}
	for fd, s := range all.byFD {
		switch {
		case s.tagged || s.dialling:
		case s.remote.IsValid() && format.IsPublic(s.remote.Addr()):
			remotes[keyOf(netip.AddrPortFrom(s.remote.Addr(), 0))] = format.Peer{}
		default:
			began = append(began, savedTimes{OpenBy: s.openBy})
			saved = append(saved, savedSocket{
				FD: fd, Local: s.local.Addr().As16(), Remote: s.remote.Addr().As16(),
				LocalPort: s.local.Port(), RemotePort: s.remote.Port(), ClientPort: s.clientPort,
				HasLocal: s.local.IsValid(), HasRemote: s.remote.IsValid(), Stream: s.stream,
			})
		}
	}
	if !all.whole {
		for _, prefix := range m.Remotes {
			remotes[peerKey{prefix: prefix, public: format.IsPublic(prefix.Addr())}] = format.Peer{}
		}
	}
	m.Sockets, _ = binary.Append(nil, binary.LittleEndian, saved)     // they are of a fixed size
	m.SocketTimes, _ = binary.Append(nil, binary.LittleEndian, began) // as are those
	m.Remotes = nil
	for _, key := range sortedKeys(shorten(shorten(remotes, true, maxRemotes), false, maxRemotes)) {
		m.Remotes = append(m.Remotes, key.prefix)
	}
}

// recallSockets starts from each mark's Sockets, so that peers are known before the next checkpoint.
func (c *Collector) recallSockets() {
	address := func(valid bool, ip [16]byte, port uint16) netip.AddrPort {
		if !valid {
			return netip.AddrPort{}
		}
		return netip.AddrPortFrom(netip.AddrFrom16(ip).Unmap(), port)
	}
	for id, m := range c.saved.Marks {
		saved := make([]savedSocket, len(m.Sockets)/binary.Size(savedSocket{}))
		_, _ = binary.Decode(m.Sockets, binary.LittleEndian, saved) // there are enough bytes
		all := &sockets{byFD: map[int32]socket{}}
		began := make([]savedTimes, len(m.SocketTimes)/binary.Size(savedTimes{}))
		_, _ = binary.Decode(m.SocketTimes, binary.LittleEndian, began) // likewise
		for i, s := range saved {
			var openBy int64
			if i < len(began) {
				openBy = began[i].OpenBy
			} else if s.HasRemote { // an older agent saved it
				openBy = m.Time
			}
			all.byFD[s.FD] = socket{
				local: address(s.HasLocal, s.Local, s.LocalPort), remote: address(s.HasRemote, s.Remote, s.RemotePort),
				clientPort: s.ClientPort, stream: s.Stream, openBy: openBy,
			}
		}
		c.remote[id] = all
	}
}
