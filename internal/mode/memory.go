package mode

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
)

// Recorders can lose orders, by a restore or by being emptied, and the fleet's time can be set back when that happens. So
// a host remembers the orders that it has heard, and Given alone cannot always say which of two is the later.
//
// Invariant: a host never goes back to an order that it has seen replaced. And an order that it hears for the first
// time outranks any that the same recorder lacks, since that order was given without knowledge of those.

// mostReplaced is how many replaced orders a Memory keeps.
const mostReplaced = 256

// A Memory is the orders that a host has heard.
type Memory struct {
	Standing Orders // the latest of each key
	Replaced Orders // oldest first
}

// Remember returns the Memory of some stored orders.
func Remember(stored Orders) (m Memory) {
	for _, o := range stored.sorted() {
		m = m.with(o)
	}
	return m
}

// Hear returns m with all the orders that one recorder serves.
func (m Memory) Hear(served Orders) Memory {
	news := slices.DeleteFunc(served.sorted(), func(o Order) bool { return slices.Contains(m.Standing, o) || slices.Contains(m.Replaced, o) })
	if len(news) == 0 {
		return m
	}
	// Those that it lacks are renumbered to just below the news, in their order.
	m.Standing = slices.Clone(m.Standing)
	below := news[0].Given
	for i, o := range slices.Backward(m.Standing) {
		if !slices.Contains(served, o) && o.Given >= below {
			below--
			m.Standing[i].Given = below
		}
	}
	for _, o := range news {
		m = m.with(o)
	}
	return m
}

func (m Memory) with(o Order) Memory {
	standing := slices.Clone(m.Standing)
	if i := slices.IndexFunc(standing, func(old Order) bool { return old.Key() == o.Key() }); i < 0 {
		standing = append(standing, o)
	} else {
		if standing[i].Given < o.Given {
			standing[i], o = o, standing[i]
		}
		m.Replaced = slices.Concat(m.Replaced[max(0, len(m.Replaced)+1-mostReplaced):], Orders{o})
	}
	m.Standing = standing.sorted()
	return m
}

func (orders Orders) sorted() Orders {
	return slices.SortedFunc(slices.Values(orders), func(a, b Order) int { return cmp.Or(cmp.Compare(a.Given, b.Given), cmp.Compare(a.Key(), b.Key())) })
}

// Confirmed returns those of a recorder's stored orders that it may serve again, given the orders on its board and those
// that each host obeys. One is confirmed if some host obeys that very order or one that it replaced, and none obeys a later one that the recorder
// lacks, which may have undone it.
func Confirmed(stored, served Orders, obeyed map[string]Orders) Orders {
	held, latestUnknown := map[Order]bool{}, int64(0)
	for _, orders := range obeyed {
		for _, o := range orders {
			held[o] = true
			if !slices.Contains(stored, o) && !slices.Contains(served, o) {
				latestUnknown = max(latestUnknown, o.Given)
			}
		}
	}
	for _, later := range stored { // the hosts lost power, or were away, as it was given
		held[later] = slices.ContainsFunc(stored, func(o Order) bool { return held[o] && o.Key() == later.Key() && o.Given <= later.Given })
	}
	return slices.DeleteFunc(slices.Clone(stored), func(o Order) bool { return !held[o] || o.Given < latestUnknown })
}

// Rules returns the contents of a host's abi.ModesFile. An order whose pattern is too long for that is left to the agent.
func (orders Orders) Rules(host string) (rules []abi.ModeRule) {
	for _, o := range orders {
		if o.Reaches(host) && len(o.Service) <= abi.MaxName {
			rules = append(rules, abi.ModeRule{Service: abi.NameOf(o.Service), Binary: abi.NameOf(o.Binary), Mode: abi.Mode(o.Mode)})
		}
	}
	return rules
}
