package roster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
)

// An Address is where a host's machine is on the network. A peer there is the host's while that machine is enrolled,
// even when it is silent.
type Address struct {
	Host string
	// Incarnation is the one whose machine has the address, or 0 if an operator declared it.
	Incarnation uint64
	Prefix      netip.Prefix
	Since       int64
	Until       int64 // if not 0, 0.5 released it at this time
	// Claimed says that its agent listed it. Any other was declared, or was one that an agent called 0.5's recorders from.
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

// Held lists the addresses of a host's machines that have not ended, and those that were declared. It is never nil.
func (r Roster) Held(host string) []string {
	held := []string{}
	for _, a := range r.addressesOfHost(host) {
		text := a.Prefix.String()
		if a.Prefix.IsSingleIP() {
			text = a.Prefix.Addr().String()
		}
		if in, _ := r.incarnation(host, a.Incarnation); a.Until == 0 && in.Until == 0 && !slices.Contains(held, text) {
			held = append(held, text)
		}
	}
	return held
}

// MostAddresses bounds those that are noted for one incarnation.
const MostAddresses = 8

// addAddresses notes the addresses of an applicant's machine.
func (r Roster) addAddresses(a Applicant, now int64) Roster {
	for _, text := range a.Addresses[:min(len(a.Addresses), MostAddresses)] {
		if prefix, err := ParseAddress(text); err == nil && prefix.IsSingleIP() && a.Incarnation != 0 {
			r = r.addAddress(Address{Host: a.Host, Incarnation: a.Incarnation, Prefix: prefix, Claimed: true}, now)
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

func mergeAddresses(a, b []Address) []Address {
	same := func(a, b Address) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Since, b.Since), cmp.Compare(a.Incarnation, b.Incarnation), a.Prefix.Compare(b.Prefix))
	}
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(a, b Address) int { return cmp.Or(same(a, b), cmp.Compare(b.Until, a.Until)) })
	return slices.CompactFunc(all, func(a, b Address) bool { return same(a, b) == 0 })
}
