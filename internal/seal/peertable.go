package seal

import (
	"slices"
	"sort"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
)

// PeerTable says which peers a window from one time through another may call outside. It doubts more than a seal does,
// since a doubt costs only a label here: equal first bytes count, and so does the silence of the peer's host.
func (v *Verdict) PeerTable(from, to int64) *format.PeerTable {
	openings := map[opening]bool{}
	v.eachPeer(func(_ *host, _ *format.Summary, p *format.Peer) {
		for _, c := range p.Connections {
			openings[opening{c.Opening, p.Port != 0}] = c.Opening != 0
		}
	})
	hosts := v.hosts
	tables, all := make([]*format.PeerTable, len(hosts)), format.NewPeerTable(v.peers.names)
	parallel.For(len(hosts), func(i int) { tables[i] = v.peerTableOf(hosts[i], openings, from, to) })
	for _, table := range tables {
		all.Add(table)
	}
	return all
}

// An opening is the digest of a connection's first bytes, as one of its ends saw them.
type opening struct {
	digest  uint32
	dialled bool
}

func (v *Verdict) peerTableOf(h *host, openings map[opening]bool, from, to int64) *format.PeerTable {
	x, table := &v.peers, format.NewPeerTable(nil)
	h.eachPeer(func(h *host, s *format.Summary, p *format.Peer) {
		if p.From > to || p.To < from-v.runUp || !p.Prefix().IsValid() {
			return
		}
		address, owners, unpaired := p.Endpoint(), x.hostsAt(h, p), len(p.Connections) == 0
		for _, c := range p.Connections {
			if x.mayBePaired(h, p, owners, c) || openings[opening{c.Opening, p.Port == 0}] {
				table.AddRecorded(h.Name, address, c.ClientPort)
				continue
			}
			unpaired = true
			if p.Port != 0 && (c.Opening != 0 || c.ClientPort == 0) {
				table.Untraced[h.Name] = true
			}
		}
		if !p.Public && !p.Prefix().IsSingleIP() { // there were too many to list their connections
			table.Untraced[h.Name] = true
		}
		silent := func(owner *host) bool { return owner != h && !owner.reportsOn(p.From) }
		switch {
		case x.classify(h, s, p) == PeerUnknown:
			table.Unknown[address] = true
		case !unpaired:
		case p.To >= from && x.names.Lookup(address, p.To) == "" && slices.ContainsFunc(owners, silent):
			table.Unknown[address] = true
		default:
			table.Outside[address] = true
			if p.To >= from && v.mayRelayASilentHost(h, p) {
				for _, c := range p.Connections {
					table.AddRecorded(h.Name, address, c.ClientPort)
				}
			}
		}
	})
	return table
}

// mayRelayASilentHost reports whether what h accepted from a peer may have been dialled on a host that has not said what it dialled.
func (v *Verdict) mayRelayASilentHost(h *host, p *format.Peer) bool {
	return p.Port == 0 && !p.Public && !p.Prefix().Addr().IsLoopback() && slices.ContainsFunc(v.hosts, func(other *host) bool {
		return other != h && !other.reportsOn(p.From) && !other.offRoster().covers(p.From, p.To)
	})
}

// reportsOn reports whether one of a host's summaries covers an instant.
func (h *host) reportsOn(t int64) bool {
	i := sort.Search(len(h.summaries), func(i int) bool { return h.summaries[i].Time >= t })
	return i < len(h.summaries) && h.summaries[i].Since <= t
}
