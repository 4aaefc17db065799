package format

import (
	"cmp"
	"fmt"
	"net/netip"
	"strings"
)

// An Endpoint is an IP address with or without a port, or a range of addresses.
type Endpoint struct {
	Prefix netip.Prefix
	Port   uint16 // 0 for any; only a single address has one
}

// ParseEndpoint reads IP, IP:PORT or a CIDR range.
func ParseEndpoint(text string) (Endpoint, error) {
	if prefix, err := netip.ParsePrefix(text); err == nil {
		return Endpoint{Prefix: prefix.Masked()}, nil
	}
	address, err := netip.ParseAddrPort(text)
	if ip, ipErr := netip.ParseAddr(text); ipErr == nil {
		address = netip.AddrPortFrom(ip, 0)
	} else if err != nil || address.Port() == 0 {
		return Endpoint{}, fmt.Errorf("%.80q is not an IP address, an IP address and port, or a CIDR range", text)
	}
	return EndpointAt(address), nil
}

// EndpointAt returns the endpoint of one address and port.
func EndpointAt(address netip.AddrPort) Endpoint {
	ip := address.Addr().Unmap()
	return Endpoint{Prefix: netip.PrefixFrom(ip, ip.BitLen()), Port: address.Port()}
}

func (e Endpoint) String() string {
	switch {
	case !e.Prefix.IsSingleIP():
		return e.Prefix.String()
	case e.Port == 0:
		return e.Prefix.Addr().String()
	}
	return netip.AddrPortFrom(e.Prefix.Addr(), e.Port).String()
}

// MarshalText writes e as String does.
func (e Endpoint) MarshalText() ([]byte, error) { return []byte(e.String()), nil }

// UnmarshalText is ParseEndpoint.
func (e *Endpoint) UnmarshalText(text []byte) (err error) {
	*e, err = ParseEndpoint(string(text))
	return err
}

// Compare orders endpoints by address, and then by port.
func (e Endpoint) Compare(other Endpoint) int {
	return cmp.Or(e.Prefix.Compare(other.Prefix), cmp.Compare(e.Port, other.Port))
}

// Covers reports whether e includes all of another endpoint.
func (e Endpoint) Covers(other Endpoint) bool {
	return e.Prefix.Bits() <= other.Prefix.Bits() && e.Prefix.Overlaps(other.Prefix) && (e.Port == 0 || e.Port == other.Port)
}

// A PeerName is an operator's or a platform's statement that the peers at an endpoint are not meant to be recorded, or are a route.
// It applies to earlier time too.
type PeerName struct {
	Name    string   `json:"name"`
	Address Endpoint `json:"address"`
	Added   int64    `json:"added"`
	Until   int64    `json:"until,omitempty"` // if not 0, it was withdrawn, and applies only through this time
	// Route says that the address leads to other programs, which may be recorded: it is a Service's, a translator's or a proxy's.
	Route bool `json:"route,omitempty"`
}

// IsEndpoint reports whether the peer is known to answer for itself. A name with no port may also be a proxy's, which calls services too.
func (n *PeerName) IsEndpoint() bool {
	return !n.Route && (n.Address.Port != 0 || strings.HasPrefix(n.Name, ServicePrefix))
}

// ServicePrefix begins the names that are given to a platform's services, for as long as each has its address.
const ServicePrefix = "service/"

// replaces chooses between two names that an address has at some time. An operator's later name corrects an earlier one.
// A later service has only been given an earlier one's address.
func (n *PeerName) replaces(other *PeerName) bool {
	if strings.HasPrefix(n.Name, ServicePrefix) && strings.HasPrefix(other.Name, ServicePrefix) && n.Until != other.Until {
		return other.Until == 0 || n.Until != 0 && n.Until < other.Until
	}
	return other.Added < n.Added
}

// PeerNames is a list of such statements.
type PeerNames []PeerName

// Lookup returns the name that a peer had at a time, or "".
func (names PeerNames) Lookup(peer Endpoint, at int64) string {
	if n := names.Find(peer, at); n != nil {
		return n.Name
	}
	return ""
}

// Find returns the statement that applied to a peer at a time, or nil. The narrowest counts.
func (names PeerNames) Find(peer Endpoint, at int64) (best *PeerName) {
	for i := range names {
		n := &names[i]
		if !n.Address.Covers(peer) || n.Until != 0 && n.Until < at {
			continue
		}
		if best == nil || best.Address.Covers(n.Address) && (best.Address != n.Address || n.replaces(best)) {
			best = n
		}
	}
	return best
}
