package format

import (
	"maps"
	"net/netip"
	"slices"
)

// A Peer is an address with which a host's processes had traffic, between two times.
type Peer struct {
	// Address is an IP address. If there were too many to list, it is a CIDR range that holds several.
	Address  string
	Port     uint64 // the one that was dialled, or 0
	From, To int64
	// Answered says that a connection was made or untagged bytes were read, so something runs there.
	// A write shows nothing of the kind: it also succeeds for a while after the peer's machine is off.
	Answered bool
	Outside  bool // bytes went to or came from it without tags
}

// Prefix returns Address as a range, which is not valid if Address is malformed.
func (p Peer) Prefix() netip.Prefix {
	if ip, err := netip.ParseAddr(p.Address); err == nil {
		return netip.PrefixFrom(ip, ip.BitLen())
	}
	prefix, _ := netip.ParsePrefix(p.Address) // the zero value overlaps nothing
	return prefix
}

// OutsidePeers lists the outside peers that some summaries report between two times, each once and in order.
func OutsidePeers(summaries []*Summary, from, to int64) []string {
	seen := map[string]bool{}
	for _, s := range summaries {
		for _, p := range s.Peers {
			if !p.Outside || p.From > to || p.To < from {
				continue
			}
			switch prefix := p.Prefix(); {
			case !prefix.IsValid():
			case !prefix.IsSingleIP():
				seen[prefix.String()] = true
			case p.Port == 0:
				seen[prefix.Addr().String()] = true
			default:
				seen[netip.AddrPortFrom(prefix.Addr(), uint16(p.Port)).String()] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(seen))
}
