package roster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"net/netip"
	"slices"
)

// An Address is where a host's machine is on the network. It outlasts the host's membership, so that
// traffic can show that a machine which is no longer awaited still runs.
type Address struct {
	Host string
	// Incarnation is the one whose machine has the address, or 0 if an operator declared it.
	Incarnation uint64
	Prefix      netip.Prefix
	Since       int64
	Until       int64 // if not 0, it was released at this time
	// Claimed says that only the agent's word shows the address to be its machine's.
	Claimed bool
}

// Addresses are stored in groups, one for each machine, since every cut stores the whole roster.
type Addresses []Address

type addressGroup struct {
	Host        string         `json:"host"`
	Incarnation uint64         `json:"incarnation,string,omitempty"`
	Since       int64          `json:"since"`
	Until       int64          `json:"until,omitempty"`
	Known       []netip.Prefix `json:"known,omitempty"`
	Claimed     []netip.Prefix `json:"claimed,omitempty"`
}

// MarshalJSON puts neighbours that differ only in their Prefix and Claimed in one group.
func (all Addresses) MarshalJSON() ([]byte, error) {
	var groups []addressGroup
	for i, a := range all {
		if last := all[max(i-1, 0)]; i == 0 || last.Host != a.Host || last.Incarnation != a.Incarnation || last.Since != a.Since || last.Until != a.Until {
			groups = append(groups, addressGroup{Host: a.Host, Incarnation: a.Incarnation, Since: a.Since, Until: a.Until})
		}
		if g := &groups[len(groups)-1]; a.Claimed {
			g.Claimed = append(g.Claimed, a.Prefix)
		} else {
			g.Known = append(g.Known, a.Prefix)
		}
	}
	return json.Marshal(groups)
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (all *Addresses) UnmarshalJSON(b []byte) error {
	var groups []addressGroup
	if err := json.Unmarshal(b, &groups); err != nil {
		return err
	}
	var list []Address
	for _, g := range groups {
		for i, prefix := range slices.Concat(g.Known, g.Claimed) {
			list = append(list, Address{Host: g.Host, Incarnation: g.Incarnation, Prefix: prefix, Since: g.Since, Until: g.Until, Claimed: i >= len(g.Known)})
		}
	}
	*all = mergeAddresses(list, nil)
	return nil
}

// ParseAddress reads an IP address or a CIDR range. It refuses one that cannot tell machines apart.
func ParseAddress(text string) (netip.Prefix, error) {
	prefix, err := netip.ParsePrefix(text)
	if ip, ipErr := netip.ParseAddr(text); ipErr == nil {
		prefix, err = ip.Unmap().Prefix(ip.Unmap().BitLen())
	}
	if err != nil || !prefix.Masked().Addr().IsGlobalUnicast() {
		return netip.Prefix{}, fmt.Errorf("%q is not an IP address or CIDR range by which other machines reach a host", text)
	}
	return prefix.Masked(), nil
}

// addressesOfHost returns a host's addresses. The result must not be changed.
func (r Roster) addressesOfHost(host string) []Address {
	first, _ := slices.BinarySearchFunc(r.Addresses, host, func(a Address, host string) int { return cmp.Compare(a.Host, host) })
	end := first
	for end < len(r.Addresses) && r.Addresses[end].Host == host {
		end++
	}
	return r.Addresses[first:end:end]
}

// AddressesOf returns the addresses of an incarnation's machine.
func (r Roster) AddressesOf(in Incarnation) []Address {
	return slices.DeleteFunc(slices.Clone(r.addressesOfHost(in.Host)), func(a Address) bool { return a.Incarnation != in.ID })
}

// Held lists the addresses of a host that have not been released. It is never nil.
func (r Roster) Held(host string) []string {
	held := []string{}
	for _, a := range r.addressesOfHost(host) {
		text := a.Prefix.String()
		if a.Prefix.IsSingleIP() {
			text = a.Prefix.Addr().String()
		}
		if a.Until == 0 && !slices.Contains(held, text) {
			held = append(held, text)
		}
	}
	return held
}

// MostAddresses bounds those that are noted for one incarnation.
const MostAddresses = 8

// addAddresses notes where an applicant's request came from, and the other addresses that it claims.
func (r Roster) addAddresses(a Applicant, now int64) Roster {
	for i, text := range slices.Concat([]string{a.Address}, a.Claimed[:min(len(a.Claimed), MostAddresses)]) {
		if prefix, err := ParseAddress(text); err == nil && prefix.IsSingleIP() && a.Incarnation != 0 {
			r = r.addAddress(Address{Host: a.Host, Incarnation: a.Incarnation, Prefix: prefix, Claimed: i > 0}, now)
		}
	}
	return r
}

func (r Roster) addAddress(next Address, now int64) Roster {
	own := slices.DeleteFunc(r.AddressesOf(Incarnation{Host: next.Host, ID: next.Incarnation}), func(a Address) bool { return a.Until != 0 })
	if next.Incarnation != 0 && len(own) >= MostAddresses || slices.ContainsFunc(own, func(a Address) bool { return a.Prefix == next.Prefix }) {
		return r
	}
	next.Since = max(now, r.Through) + 1
	r.Addresses = mergeAddresses(r.Addresses, []Address{next})
	return r
}

// Release gives up the addresses of a host's machines that are no longer awaited.
func (r Roster) Release(host string, now int64) Roster {
	latest, _ := r.Latest(host)
	var released []Address
	for _, a := range r.addressesOfHost(host) {
		ended := slices.ContainsFunc(r.IncarnationsOf(host), func(in Incarnation) bool { return in.ID == a.Incarnation && in.Until != 0 })
		if a.Until == 0 && (ended || len(r.RemovalsOf(latest)) > 0) {
			a.Until = max(now, r.Through, a.Since)
			released = append(released, a)
		}
	}
	return r.Merge(Roster{Addresses: released})
}

// ReleaseDeparted gives up the addresses of the machines that left of their own accord before a time.
// A network gives such addresses to other machines, which may not be recorded.
func (r Roster) ReleaseDeparted(before, now int64) Roster {
	var released []Address
	for _, in := range r.Incarnations {
		held := slices.DeleteFunc(r.AddressesOf(in), func(a Address) bool { return a.Until != 0 })
		if len(held) == 0 {
			continue
		}
		left := r.departure(in)
		if left == 0 || left >= before {
			continue
		}
		for _, a := range r.addressesOfHost(in.Host) {
			// The machine's earlier boots had the same addresses.
			own := a.Incarnation == in.ID || slices.ContainsFunc(r.IncarnationsOf(in.Host), func(earlier Incarnation) bool {
				return earlier.ID == a.Incarnation && earlier.Until != 0 && earlier.Until <= left
			})
			if own && a.Until == 0 && slices.ContainsFunc(held, func(h Address) bool { return h.Prefix == a.Prefix }) {
				a.Until = max(now, r.Through, a.Since)
				released = append(released, a)
			}
		}
	}
	if len(released) == 0 {
		return r
	}
	return r.Merge(Roster{Addresses: released})
}

// departure returns when an incarnation left on its agent's farewell, or 0 if it did not, or if its
// agent or a service has started there since.
func (r Roster) departure(in Incarnation) int64 {
	replaced := slices.ContainsFunc(r.IncarnationsOf(in.Host), func(next Incarnation) bool { return next.Since == in.Until })
	if in.Until != 0 && in.Fenced == 0 && !replaced {
		return in.Until // another machine of its name ran on, so the host did not leave
	}
	end, _ := slices.BinarySearchFunc(r.Members, Member{Host: in.Host, Since: cmp.Or(in.Until, math.MaxInt64)}, compareMembers)
	if end == 0 || r.Members[end-1].Host != in.Host {
		return 0
	}
	for _, removal := range r.RemovalsOf(r.Members[end-1]) {
		if removal.Left && !removal.Void && removal.After >= in.Since && (in.Until == 0 || removal.After < in.Until) {
			return removal.After
		}
	}
	return 0
}

func mergeAddresses(a, b []Address) []Address {
	same := func(a, b Address) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Since, b.Since), cmp.Compare(a.Incarnation, b.Incarnation), a.Prefix.Compare(b.Prefix))
	}
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(a, b Address) int { return cmp.Or(same(a, b), cmp.Compare(b.Until, a.Until)) })
	return slices.CompactFunc(all, func(a, b Address) bool { return same(a, b) == 0 })
}
