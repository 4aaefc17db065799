package collect

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/nat"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A peer's Backends prove where its traffic went. So they are listed only if the machine's translator
// accounts for every flow that had untagged bytes with that peer.

// A Translator knows where a machine's flows led. A nat.Watcher is one.
type Translator interface {
	Poll() error
	Lookup(f nat.Flow, since int64, open bool) []nat.Translation
	Forget(before int64)
}

// A privatePeer is what a flush has seen of the untagged traffic with one private address.
type privatePeer struct {
	connections map[format.Connection]connectionUse // a key lacks what its value has
	flows       map[nat.Flow]flowUse
	unasked     bool  // some of it was on no flow that this end began
	openBy      int64 // as in a format.Peer
}

type connectionUse struct {
	read, http bool
	unheaded   bool // a request with no tag in its header had been sent on it
}

// A flowUse is a flow's first traffic in a flush, and the socket that had it.
type flowUse struct {
	at, openBy int64
	process    format.ProcessID
	fd         int32
	read       bool // the flow was read from
}

// notePrivate is told of untagged bytes that a socket exchanged with an address, which is listed under some key.
func (f *flush) notePrivate(key peerKey, id format.ProcessID, r *abi.Record, s socket, other netip.AddrPort) {
	if key.public {
		return
	}
	t := &f.traffic
	if t.private == nil {
		t.private = map[peerKey]*privatePeer{}
	}
	p := t.private[key]
	if p == nil {
		p = &privatePeer{connections: map[format.Connection]connectionUse{}, flows: map[nat.Flow]flowUse{}, openBy: s.openBy}
		t.private[key] = p
	}
	c := format.Connection{ClientPort: other.Port(), Opening: s.opening(), Withheld: s.withheld, Headed: s.headed && !s.unheaded}
	if key.port != 0 {
		c.ClientPort = s.local.Port()
	}
	read := slices.Contains([]abi.Op{kernel.SysRead, kernel.SysReadv, kernel.SysRecvfrom, kernel.SysRecvmsg}, r.Op)
	before, listed := p.connections[c]
	p.connections[c] = connectionUse{
		read: before.read || read, unheaded: before.unheaded || s.unheaded,
		http: s.began.carrier || s.fromStart && s.began.read != 0 && !s.began.notHTTP,
	}
	if !listed {
		t.connectionCount++
	}
	if p.openBy = laterOrNone(p.openBy, s.openBy); !s.stream {
		p.openBy = 0
	}

	accepted := s.stream && s.remote.Port() == 0
	p.unasked = p.unasked || accepted || !s.local.IsValid() || f.config.Translator == nil || other.Addr().IsLoopback()
	if p.unasked {
		return
	}
	flow := nat.Flow{UDP: !s.stream, From: s.local, To: other}
	use, seen := p.flows[flow]
	if !seen {
		use = flowUse{at: r.Time, openBy: s.openBy, process: id, fd: r.FD}
	}
	if use.openBy != s.openBy { // its port was used again
		use.openBy, use.process = 0, 0
	}
	use.read = use.read || read
	p.flows[flow] = use
}

// joinPrefaces takes what a connection exchanged before its first request for part of the connection that it then became.
// HTTP/2 always begins so. Listed apart, those bytes would pass for requests that do not name their sender.
func (p *privatePeer) joinPrefaces() {
	for c, preface := range p.connections {
		headed := c
		headed.Headed = true
		if use, found := p.connections[headed]; found && !c.Headed && preface.http && !preface.unheaded {
			use.read = use.read || preface.read
			p.connections[headed] = use
			delete(p.connections, c)
		}
	}
}

// describe fills in what a summary says of a private peer.
func (f *flush) describe(listed *format.Peer, p *privatePeer) {
	p.joinPrefaces()
	for c, use := range p.connections {
		c.Read, c.HTTP = use.read, use.http
		listed.Connections = append(listed.Connections, c)
	}
	slices.SortFunc(listed.Connections, func(a, b format.Connection) int {
		return cmp.Or(cmp.Compare(a.ClientPort, b.ClientPort), cmp.Compare(a.Opening, b.Opening))
	})
	listed.OpenBy = p.openBy
	if !p.unasked {
		listed.Backends = f.backendsOf(p)
	}
}

// backendsOf returns nil if no flow was translated, or if it is not known where one led.
func (f *flush) backendsOf(p *privatePeer) []format.Backend {
	found, translated := map[format.Endpoint]format.Backend{}, false
	for flow, use := range p.flows {
		translations := f.config.Translator.Lookup(flow, use.at, f.isOpen(flow, use))
		if len(translations) == 0 {
			return nil
		}
		for _, t := range translations {
			b := format.Backend{Address: format.EndpointAt(t.Backend), Read: use.read}
			if !flow.UDP {
				b.OpenBy = min(t.Began, cmp.Or(use.openBy, t.Began))
			}
			if other, known := found[b.Address]; known {
				b.OpenBy, b.Read = laterOrNone(b.OpenBy, other.OpenBy), b.Read || other.Read
			}
			found[b.Address], translated = b, translated || t.Backend != flow.To
		}
	}
	if !translated {
		return nil
	}
	return slices.SortedFunc(maps.Values(found), func(a, b format.Backend) int { return a.Address.Compare(b.Address) })
}

// laterOrNone joins two times by which connections were made, either of which may be 0 for none.
func laterOrNone(a, b int64) int64 {
	if a == 0 || b == 0 {
		return 0
	}
	return max(a, b)
}

// isOpen reports whether the connection that had a flow's first traffic still holds its addresses. The log
// shows that only once it has been read to its end.
func (f *flush) isOpen(flow nat.Flow, use flowUse) bool {
	s := f.socketsOf(use.process).byFD[use.fd]
	return !flow.UDP && !f.traffic.behind && f.views[use.process].alive && s.local == flow.From && s.remote == flow.To && s.openBy == use.openBy
}
