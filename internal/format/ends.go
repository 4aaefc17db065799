package format

import (
	"math"
	"slices"
)

// An End stands for one end of a connection: a hash of the connection's two addresses, whose lowest bit is set at the end that dialled.
type End uint64

// PeerEnds lists every connection on which one of a summary's Peers had bytes without tags, from a sender that was not known.
type PeerEnds struct {
	Peer uint64 // its place in Peers
	Ends []End
}

// endsReach is how far apart two hosts may report one exchange, in µs: the most that their clocks differ.
const endsReach = 5_000_000

// UnpairedPeers is OutsidePeers from one time on, less the addresses whose every connection has its other end in
// the summaries. Near from and now, that end may be in a summary which is not among them, so a connection there
// counts only if its address has no other that is paired.
func UnpairedPeers(summaries []*Summary, from, now int64) []string {
	reports := map[End][]Peer{}
	eachEnds(summaries, func(p Peer, ends []End) {
		for _, e := range ends {
			reports[e] = append(reports[e], p)
		}
	})
	isPaired := func(p Peer, ends []End) bool {
		return !slices.ContainsFunc(ends, func(e End) bool {
			return !slices.ContainsFunc(reports[e^1], func(q Peer) bool { return q.From <= p.To+endsReach && p.From <= q.To+endsReach })
		})
	}
	paired := map[Peer]bool{} // with no times
	address := func(p Peer) Peer { return Peer{Address: p.Address, Port: p.Port} }
	eachEnds(summaries, func(p Peer, ends []End) { paired[address(p)] = paired[address(p)] || isPaired(p, ends) })

	var rest Summary
	for _, s := range summaries {
		peers := slices.Clone(s.Peers)
		for _, list := range s.Ends {
			if list.Peer < uint64(len(peers)) {
				p := &peers[list.Peer]
				atEdge := p.From < from+endsReach || p.To > now-endsReach
				p.Outside = p.Outside && !isPaired(*p, list.Ends) && (!atEdge || !paired[address(*p)])
			}
		}
		rest.Peers = append(rest.Peers, peers...)
	}
	return OutsidePeers([]*Summary{&rest}, from, math.MaxInt64)
}

func eachEnds(summaries []*Summary, visit func(Peer, []End)) {
	for _, s := range summaries {
		for _, list := range s.Ends {
			if list.Peer < uint64(len(s.Peers)) {
				visit(s.Peers[list.Peer], list.Ends)
			}
		}
	}
}
