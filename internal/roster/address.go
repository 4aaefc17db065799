package roster

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
)

// An Address is where a host's machine is on the network. It outlasts the host's membership, so that
// traffic can show that a machine which is no longer awaited still runs.
type Address struct {
	Host string `json:"host"`
	// Incarnation is the one whose machine has the address, or 0 if an operator declared it.
	Incarnation uint64       `json:"incarnation,string,omitempty"`
	Prefix      netip.Prefix `json:"prefix"`
	Since       int64        `json:"since"`
	Until       int64        `json:"until,omitempty"` // if not 0, an operator released it at this time
	// Claimed says that only the agent's word shows the address to be its machine's.
	Claimed bool `json:"claimed,omitempty"`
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

func mergeAddresses(a, b []Address) []Address {
	same := func(a, b Address) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Since, b.Since), cmp.Compare(a.Incarnation, b.Incarnation), a.Prefix.Compare(b.Prefix))
	}
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(a, b Address) int { return cmp.Or(same(a, b), cmp.Compare(b.Until, a.Until)) })
	return slices.CompactFunc(all, func(a, b Address) bool { return same(a, b) == 0 })
}
