package format

import (
	"maps"
	"net/netip"
	"slices"
)

// A Peer is an address with which a host's processes had traffic, between two times.
type Peer struct {
	// Address is an IP address. If there were too many to list, it is a CIDR range that holds several.
	Address  string
	Port     uint64 // the one that was dialled, or 0
	From, To int64
	// Answered says that a connection was made or untagged bytes were read, so something runs there.
	// A write shows nothing of the kind: it also succeeds for a while after the peer's machine is off.
	Answered bool
	Outside  bool // bytes went to or came from it without tags

	// Public says that every address that was merged into this entry is public; see IsPublic.
	Public bool
	// Connections are those on which the untagged bytes passed, in order of port. A public peer has none listed.
	Connections []Connection
	// OpenBy, if not 0, says that they were all on TCP connections that had been made by this time.
	OpenBy int64
	// Backends, if there are any, are all the places to which the host's kernel sent them, having translated the address.
	Backends []Backend
}

// A Backend is where some traffic with a translated address really went.
type Backend struct {
	Address Endpoint
	OpenBy  int64 // as in a Peer
	Read    bool  // bytes may have been read from it
}

// A Connection has what its two ends may see alike. That can show that a peer may be recorded, and never that it is.
type Connection struct {
	ClientPort uint16 // 0 stands for all those whose port is not known, or that were too many to list
	Read       bool   // this end read from it, and did not only write
	// Opening is a digest of the first bytes from its client, which NAT and TCP proxies leave as they are; or 0.
	Opening uint32
	// Withheld says that this end has sent a request on it whose header could not take a tag.
	Withheld bool
	// HTTP says that this end takes it for HTTP or gRPC, or that the first bytes which it read may be those of HTTP or TLS.
	HTTP bool
	// Headed says that this end has sent requests on it, and that each had a tag in its header.
	Headed bool
}

// LeastChosenPort is the first port that Linux gives a client by default.
const LeastChosenPort = 32768

// notPublic has the ranges that networks use privately, besides those of netip.Addr.IsPrivate.
var notPublic = []netip.Prefix{
	netip.MustParsePrefix("100.64.0.0/10"),
	netip.MustParsePrefix("198.18.0.0/15"),
	netip.MustParsePrefix("240.0.0.0/4"),
}

// IsPublic reports whether an address is a public internet address.
func IsPublic(ip netip.Addr) bool {
	return ip.IsGlobalUnicast() && !ip.IsPrivate() && !slices.ContainsFunc(notPublic, func(p netip.Prefix) bool { return p.Contains(ip) })
}

// Untranslated returns the peer as the one place to which its traffic went, if nothing translated its address.
func (p Peer) Untranslated() Backend {
	return Backend{Address: p.Endpoint(), OpenBy: p.OpenBy, Read: slices.ContainsFunc(p.Connections, func(c Connection) bool { return c.Read })}
}

// Prefix returns Address as a range, which is not valid if Address is malformed.
func (p Peer) Prefix() netip.Prefix {
	if ip, err := netip.ParseAddr(p.Address); err == nil {
		return netip.PrefixFrom(ip, ip.BitLen())
	}
	prefix, _ := netip.ParsePrefix(p.Address) // the zero value overlaps nothing
	return prefix
}

// Endpoint returns the peer's address, with the port if that was dialled.
func (p Peer) Endpoint() Endpoint { return Endpoint{Prefix: p.Prefix(), Port: uint16(p.Port)} }

// OutsidePeers lists the peers that some summaries report untagged traffic with between two times, each once and in order.
func OutsidePeers(summaries []*Summary, from, to int64) []string {
	seen := map[string]bool{}
	for _, s := range summaries {
		for _, p := range s.Peers {
			if p.Outside && p.From <= to && p.To >= from && p.Prefix().IsValid() {
				seen[p.Endpoint().String()] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(seen))
}

// membership codes what a seal needs in order to classify a host's peers.
func (c *coder) membership(s *Summary) {
	c.bool(&s.ListsAddresses)
	list(c, &s.Addresses, func(address *string) { c.strings(address) })
	c.strings(&s.Unrecorded)
	for i := range s.Peers {
		p := &s.Peers[i]
		c.bool(&p.Public)
		list(c, &p.Connections, func(conn *Connection) {
			set(c, &conn.ClientPort, uint16(c.uint(uint64(conn.ClientPort))))
			c.bool(&conn.Read)
			set(c, &conn.Opening, uint32(c.uint(uint64(conn.Opening))))
		})
	}
}

// backends codes where each peer's traffic is proved to have gone, and the rest that 0.8 added to a Peer.
func (c *coder) backends(s *Summary) {
	for i := range s.Peers {
		p := &s.Peers[i]
		age := func(t *int64) {
			if c.uint(bit(*t != 0)) != 0 {
				set(c, t, p.From+c.int(*t-p.From))
			}
		}
		age(&p.OpenBy)
		for i := range p.Connections {
			conn := &p.Connections[i]
			c.bool(&conn.Withheld)
			bits := c.uint(bit(conn.HTTP) | bit(conn.Headed)<<1)
			set(c, &conn.HTTP, bits&1 != 0)
			set(c, &conn.Headed, bits&2 != 0)
		}
		list(c, &p.Backends, func(b *Backend) {
			text := b.Address.String()
			c.strings(&text)
			address, _ := ParseEndpoint(text) // a malformed one is no host's, and has no name
			set(c, &b.Address, address)
			age(&b.OpenBy)
			c.bool(&b.Read)
		})
	}
}

func (c *coder) newestHost(s *Summary) {
	c.strings(&s.NewestHost)
	c.ints(&s.NewestSince)
}

// callers codes each run's Callers and Answerers.
func (c *coder) callers(s *Summary) {
	sender := func(id *ProcessID) { set(c, id, ProcessID(c.uint(uint64(*id)))) }
	for _, report := range s.Reports {
		for i := range report.Runs {
			list(c, &report.Runs[i].Callers, sender)
			list(c, &report.Runs[i].Answerers, sender)
		}
	}
}
