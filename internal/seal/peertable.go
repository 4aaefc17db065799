package seal

import (
	"slices"
	"sort"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/parallel"
)

// PeerTable says which peers a window from one time through another may call outside.
// Besides the doubts of doubts.go, the silence of the peer's host counts.
func (v *Verdict) PeerTable(from, to int64) *format.PeerTable {
	d := v.findDoubts()
	hosts := v.hosts
	tables, all := make([]*format.PeerTable, len(hosts)), format.NewPeerTable(v.peers.names)
	parallel.For(len(hosts), func(i int) { tables[i] = v.peerTableOf(hosts[i], d, from, to) })
	for _, table := range tables {
		all.Add(table)
	}
	if slices.ContainsFunc(v.segments, func(s *segment) bool { return s.origin != nil }) {
		all.Since = max(v.horizon, from-v.runUp)
	}
	return all
}

func (v *Verdict) peerTableOf(h *host, d *doubts, from, to int64) *format.PeerTable {
	x, table, unheaded := &v.peers, format.NewPeerTable(nil), d.withoutHeaded()
	h.eachPeer(func(h *host, s *format.Summary, p *format.Peer) {
		if p.From > to || p.To < from-v.runUp || !p.Prefix().IsValid() {
			return
		}
		address, owners, unpaired := p.Endpoint(), x.hostsAt(h, p), len(p.Connections) == 0
		for _, c := range p.Connections {
			if unheaded.mayBeRecorded(h, p, owners, c) {
				table.AddRecorded(h.Name, address, c.ClientPort)
			} else if d.mayBeRecorded(h, p, owners, c) {
				table.AddHeaded(h.Name, address, c.ClientPort)
			}
			if d.explains(h, p, owners, c) {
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
		switch {
		case !x.accountsFor(h, s, p):
			table.Unknown[address] = true
		case x.isRoute(h, p):
			table.Routes[address] = true
		case !unpaired:
		case p.To >= from && x.isOnSilentHost(h, p, owners):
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
