package seal

import (
	"cmp"
	"net/netip"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/roster"
)

// A machine that has left the roster, was removed or is taken as replaced may run services all the same.
// With no agent they make no summary, and their peers take them for outside ones. But an answer from
// that machine's address shows that it runs, so the time of that answer is partial.

// A holder is one machine's use of an address.
type holder struct {
	host               string
	prefix             netip.Prefix
	claimed            bool
	awaited, unawaited Stretches // when a seal needs that machine's promises, and when it does not
}

// holder divides the time for which a host has had an address.
func (h *host) holder(a roster.Address) holder {
	var off []Stretch
	for i, removal := range h.removals {
		if removal.After == 0 {
			continue
		}
		back := int64(never)
		if i+1 < len(h.members) {
			back = h.members[i+1].Since
		}
		off = append(off, Stretch{From: removal.After + 1, To: back})
	}
	for _, in := range h.incarnations {
		if in.ID == a.Incarnation && in.Until != 0 {
			off = append(off, Stretch{From: in.Until + 1, To: never})
		}
	}
	until := cmp.Or(a.Until, never)
	awaited := Stretches{}.With(off...).Around(a.Since, until)
	return holder{host: h.name, prefix: a.Prefix, claimed: a.Claimed, awaited: awaited, unawaited: awaited.Around(a.Since, until)}
}

// blockUnawaitedPeers blocks the time in which a process was answered from the address of a machine that
// is not awaited, unless a machine that is awaited has that address too.
func (v *Verdict) blockUnawaitedPeers() {
	var holders []holder
	for _, h := range inOrder(v.hosts) {
		for _, a := range h.addresses {
			holders = append(holders, h.holder(a))
		}
	}
	suspects := map[string][]holder{} // by a peer's address
	for _, s := range v.Summaries() {
		for _, p := range s.Peers {
			if !p.Answered {
				continue
			}
			if _, known := suspects[p.Address]; !known {
				suspects[p.Address] = unawaitedAt(holders, p)
			}
			for _, h := range suspects[p.Address] {
				for _, off := range h.unawaited {
					v.block(max(p.From, off.From), min(p.To, off.To), obstacle{state: Partial, wait: Wait{Host: h.host}})
				}
			}
		}
	}
}

// unawaitedAt returns the holders of a peer's address, each without the time in which another one is awaited.
func unawaitedAt(holders []holder, p format.Peer) (found []holder) {
	prefix := p.Prefix()
	for _, h := range holders {
		if len(h.unawaited) == 0 || !h.prefix.Overlaps(prefix) {
			continue
		}
		shared := slices.MaxFunc([]netip.Prefix{h.prefix, prefix}, func(a, b netip.Prefix) int { return a.Bits() - b.Bits() })
		for _, other := range holders {
			// A host's own word does not outweigh what a recorder saw or an operator declared.
			if other.prefix.Bits() <= shared.Bits() && other.prefix.Overlaps(shared) && (h.claimed || !other.claimed) {
				h.unawaited = h.unawaited.Without(other.awaited)
			}
		}
		found = append(found, h)
	}
	return found
}
