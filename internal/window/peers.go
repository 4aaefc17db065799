package window

import (
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/format"
)

// PairsAll reports whether the window's tables name every untagged connection and datagram whose other end may be recorded,
// but for those of the run-up. Only Peers tells of the rest.
func (m *Manifest) PairsAll() bool {
	return m.PairedAll || !m.Partial() && !m.InPart()
}

// PeerName returns the operator's name for an outside peer at a time, or "".
func (m *Manifest) PeerName(address format.Endpoint, at int64) string {
	if m.Peers == nil {
		return ""
	}
	name := m.Peers.Names.Lookup(address, at)
	blank(&name)
	return name
}

// NamedOutside is Outside for people to read, with each name before its address.
func (m *Manifest) NamedOutside() (peers []string) {
	for _, peer := range m.Outside {
		address, _ := format.ParseEndpoint(peer) // the zero value has no name
		if name := m.PeerName(address, m.From); name != "" {
			peer = fmt.Sprintf("%s (%s)", name, peer)
		}
		peers = append(peers, peer)
	}
	return peers
}

// dropPairedPeers takes out of Outside the addresses whose every connection may have a recorded process at its other end.
// The summaries list them because some of their bytes had no tags.
func (m *Manifest) dropPairedPeers(found findings) {
	m.Outside = slices.DeleteFunc(slices.Clone(m.Outside), func(peer string) bool {
		address, _ := format.ParseEndpoint(peer) // a summary's peers are valid
		return m.Peers != nil && m.Peers.Outside != nil && !m.Peers.Outside[address] && !(m.PairsAll() && m.Peers.Unknown[address])
	})
	if !m.PairsAll() { // the summaries may list peers of logs that were not read
		return
	}
	recorded := map[string]bool{}
	for _, p := range m.Processes {
		for address, paired := range found.remotes(p.ID) {
			text := address.String()
			if address.Port() == 0 {
				text = address.Addr().String()
			}
			if before, seen := recorded[text]; before || !seen {
				recorded[text] = paired
			}
		}
	}
	m.Outside = slices.DeleteFunc(slices.Clone(m.Outside), func(peer string) bool { return recorded[peer] })
}
