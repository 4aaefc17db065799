package simkernel

import (
	"cmp"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// This file makes connections: it finds the socket at an address, dials, listens and accepts.

// resolve is where what s sends to an address goes. One with no host means s's own, or the
// loopback address if s has none.
func (s *socket) resolve(address []byte) []byte {
	to, internet := baseline.AddrPort(address)
	if !internet || !to.Addr().IsUnspecified() {
		return address
	}
	ip := loopbackFor(to)
	if own, bound := baseline.AddrPort(s.local); bound && !own.Addr().IsUnspecified() {
		ip = own.Addr()
	}
	return baseline.Sockaddr(s.family, netip.AddrPortFrom(ip, to.Port()))
}

// reaches is the address that s has dialled, as a recorded connection has it.
func (s *socket) reaches() string { return baseline.Address(s.resolve(s.remote)) }

func loopbackFor(to netip.AddrPort) netip.Addr {
	if to.Addr().Is4() {
		return netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	return netip.IPv6Loopback()
}

// isLocal reports whether an address means something else on each machine.
func isLocal(address []byte) bool {
	to, internet := baseline.AddrPort(address)
	return len(address) > 2 && (!internet || to.Addr().IsLoopback())
}

// fit says how well a socket's own address fits the one that s sends to, or is 0 if it does not.
func (s *socket) fit(candidate *socket, address []byte) int {
	to, internet := baseline.AddrPort(address)
	at, _ := baseline.AddrPort(candidate.local)
	host, fit := candidate.owner.Process.Host, 0
	switch {
	case baseline.Address(candidate.local) == baseline.Address(address):
		fit = 2
	case to.Addr().Is4() && !candidate.takesIPv4(at), to.Addr().Is6() && at.Addr().Is4():
		return 0
	case internet && at.Addr().IsUnspecified() && (to.Addr().IsLoopback() || s.owner.world.network.hosts[to.Addr()] == host):
		fit = 1
	default:
		return 0
	}
	if host == s.owner.Process.Host {
		fit += 2
	}
	return fit
}

// candidates are the sockets of a kind that have ever received at an address, as seen from s, the best first.
// A local address reaches another host's only if none of its own host's has ever had it.
func (s *socket) candidates(address []byte, kind abi.DescriptorType) (all []*socket) {
	address = s.resolve(address)
	to, _ := baseline.AddrPort(address)
	for _, c := range s.owner.world.network.bound[to.Port()] {
		if ((c.kind == abi.Datagrams) == (kind == abi.Datagrams) || c.descriptors == 0) && s.fit(c, address) > 0 {
			all = append(all, c)
		}
	}
	slices.SortStableFunc(all, func(a, b *socket) int { return s.fit(b, address) - s.fit(a, address) })
	elsewhere := func(c *socket) bool { return c.owner.Process.Host != s.owner.Process.Host }
	if len(all) > 0 && isLocal(address) && (!elsewhere(all[0]) || s.knowsOutsider(address)) {
		all = slices.DeleteFunc(all, elsewhere)
	}
	return all
}

// find returns the open socket of a kind that receives at an address, as seen from s. If there
// is none, it reports whether a recorded process has ever been there.
func (s *socket) find(address []byte, kind abi.DescriptorType) (found *socket, ours bool) {
	p, all := s.owner, s.candidates(address, kind)
	i := slices.IndexFunc(all, func(c *socket) bool { return c.descriptors > 0 && c.kind == kind })
	if i < 0 {
		return nil, len(all) > 0
	}
	if p.leftLog && isLocal(address) && all[i].owner.Process.Host != p.Process.Host && !p.world.network.oneMachine {
		p.assume(baseline.Address(address), "a local address was taken to reach another host, since no recorded process of this one has it")
	}
	return all[i], true
}

// whyDialDiffers says why a recorded connect would now end otherwise, if it would.
func (s *socket) whyDialDiffers(address []byte, r *abi.Record) string {
	if s.kind != abi.Stream || !s.owner.world.changed {
		return ""
	}
	listener, _ := s.find(address, abi.Listening)
	wasOpen := func(c *socket) bool { return c.recorded != nil && c.recorded.OpenAt(r.Time) }
	all := s.candidates(address, abi.Listening)
	switch failed := s.recorded.Refused; {
	case failed && listener != nil && listener.owner.leftLog && !slices.ContainsFunc(all, wasOpen):
		return "a connection that had been refused was not"
	case !failed && listener == nil && slices.ContainsFunc(all, func(c *socket) bool { return c.owner.leftLog }):
		return "a connection that it had made was refused"
	case !failed && listener != nil && s.peer != nil && s.peer.owner != listener.owner && s.peer.owner.leftLog && (s.peer.owner.dead || s.peer.owner.awaited != nil):
		return "a connection that it had made went to another process"
	case s.peer == nil && listener != nil && s.diedInBacklog(all, r.Time):
		return "a connection that its listener had not lived to accept was accepted"
	}
	return ""
}

// addToBacklog adds a connection to a listener's backlog.
func (s *socket) addToBacklog(c call, recorded bool) {
	if s.successor != nil {
		s = s.successor
	}
	i := len(s.backlog)
	for i > 0 && s.backlog[i-1].at > c.at {
		i--
	}
	s.backlog = slices.Insert(s.backlog, i, c)
	s.owner.notify(c.at, recorded)
}

func (s *socket) awaitRecordedHandshake(began int64) {
	if s.connectAt = max(began+2*nearby, s.recorded.Connected); s.recorded.Refused {
		s.connectErr = unix.ECONNREFUSED
		s.owner.world.network.refused[baseline.Address(s.remote)] = true
	}
}

// dialRecorded is a connect that was made in step.
func (s *socket) dialRecorded(r *abi.Record) {
	if r.Result == failure(unix.EINPROGRESS) {
		s.awaitRecordedHandshake(r.Time)
	}
	server := s.peer
	if server == nil || server.descriptors > 0 || server.closed || server.recorded.Listener == nil {
		return
	}
	server.dialledAsRecorded = true
	listener := s.owner.world.network.sockets[server.recorded.Listener]
	if listener.closed && listener.owner.leftLog && listener.successor == nil {
		server.close()
	} else {
		listener.addToBacklog(call{max(server.recorded.OpenedAt, r.Time), server}, true)
	}
}

// connectTimeout is how long Linux tries to reach a server that does not answer, in µs.
const connectTimeout = 127_000_000

// dial connects a socket that the model answers for.
func (s *socket) dial(q *Question, now int64) int64 {
	p, address := s.owner, slices.Clone(q.Input(0))
	if s.kind == abi.Datagrams && s.unixRefuses(address) {
		return failure(s.refusalAt(address, abi.Datagrams))
	}
	s.remote, s.dialled = address, true
	s.peer, s.talk, s.unknown = nil, nil, false // whatever it went on to do in the recording
	s.chooseAddress(address)
	if s.kind == abi.Datagrams {
		if _, ours := s.find(address, abi.Datagrams); !ours {
			s.unknown = !s.callOutside(now)
		}
		s.findTwin(now)
		return 0
	}

	// Live numbers count up from the process's id, so these count down.
	s.conn = uint64(p.Process.ID) - p.seq
	latency := int64(nearby)
	address = s.translate(address)
	listener, ours := s.route()
	if !ours {
		listener, ours = s.find(address, abi.Listening)
	}
	if listener != nil {
		s.findTwin(now)
	}
	switch {
	case listener != nil && s.staysOutside():
		s.callOutside(now)
		s.talk.addPeer(s.chooseListener(listener).owner)
		latency = cmp.Or(s.untaggedLatency(), latency)
	case listener != nil:
		listener = s.chooseListener(listener)
		server := &socket{owner: listener.owner, kind: abi.Stream, family: listener.family, peer: s, conn: s.conn, local: listener.local}
		server.unknownBuffers = !listener.hasUsualBuffers()
		if to, ok := baseline.AddrPort(s.resolve(address)); ok {
			server.local = baseline.Sockaddr(listener.family, to)
		}
		server.remote, s.peer = s.addressAt(server), server
		s.doubtSource()
		server.findServersTwin()
		latency = s.controlLatency(now)
		listener.addToBacklog(call{now + latency, server}, false)
	case ours:
		s.connectErr = s.refusalAt(address, abi.Listening)
		s.noteRestart(address, abi.Listening, now)
		if slices.ContainsFunc(s.candidates(address, abi.Listening), func(l *socket) bool { return l.recorded != nil && l.recorded.Inherited }) {
			p.assume(baseline.Address(address), "it refused a connection between two lives, though a supervisor holds that listener and would have queued it")
		}
	default:
		if s.connectErr = s.outage(q, now); s.connectErr == 0 && !s.callOutside(now) {
			s.connectErr = unix.ECONNREFUSED
		}
	}
	if s.connectErr == 0 && listener == nil {
		s.findTwin(now)
	}
	if s.family == unix.AF_UNIX {
		return failure(s.connectErr)
	}
	if s.connectAt = now + 2*latency; s.connectErr == unix.ETIMEDOUT {
		s.connectAt = now + connectTimeout
	}
	return failure(unix.EINPROGRESS)
}

// chooseAddress gives s an address to reach another from, if it has none.
func (s *socket) chooseAddress(toward []byte) {
	to, internet := baseline.AddrPort(toward)
	if own, _ := baseline.AddrPort(s.local); !internet || own.Port() != 0 {
		return
	}
	s.bindTo(baseline.Sockaddr(s.family, netip.AddrPortFrom(s.sourceFor(to), 0)))
}

func (s *socket) bindTo(address []byte) {
	// These are below Linux's own ephemeral ports, so that few recorded sockets have one.
	const firstPort, ports = 20000, 12000
	n := &s.owner.world.network
	s.local = slices.Clone(address)
	if ap, ok := baseline.AddrPort(address); ok && ap.Port() == 0 {
		for range ports {
			if n.ports = (n.ports + 1) % ports; !n.taken[firstPort+n.ports] {
				break
			}
		}
		s.local = baseline.Sockaddr(s.family, netip.AddrPortFrom(ap.Addr(), firstPort+n.ports))
	}
	if s.kind == abi.Datagrams {
		n.list(s)
	}
}

// addressAt is s's address as another socket is told it.
func (s *socket) addressAt(other *socket) []byte {
	from, ok := baseline.AddrPort(s.local)
	if !ok {
		return s.local
	}
	if from.Addr().IsUnspecified() {
		ip, n := netip.AddrFrom4([4]byte{127, 0, 0, 1}), &s.owner.world.network
		if host := s.owner.Process.Host; host != other.owner.Process.Host && !n.oneMachine {
			ip = cmp.Or(n.sources[destination{host: host, is4: true}], ip)
		}
		from = netip.AddrPortFrom(ip, from.Port())
	}
	return baseline.Sockaddr(other.family, from)
}

// listen opens a listener, which takes over the queued connections of the recorded listener at the same address.
func (s *socket) listen() {
	n := &s.owner.world.network
	s.kind = abi.Listening
	n.list(s)
	if s.owner.Replaces != nil {
		s.takeOverClients()
	}
	for _, o := range s.owner.Openings {
		if recorded := n.sockets[o]; o.Type == abi.Listening && recorded != s && recorded.descriptors == 0 &&
			recorded.successor == nil && baseline.Address(o.Local) == baseline.Address(s.local) {
			s.backlog, recorded.backlog, recorded.successor = append(s.backlog, recorded.backlog...), nil, s
		}
	}
}

func (s *socket) accept(r *abi.Record) {
	if len(s.backlog) == 0 && (len(s.inbox) > 0 || s.recorded == nil && s.kind != abi.Listening) { // it is no listener
		r.Result = failure(unix.EINVAL)
		return
	}
	if s.firstInput() > r.Time {
		s.told, r.Result = false, failure(unix.EAGAIN)
		return
	}
	if s.recorded != nil && s.recorded.Sharded {
		s.owner.assume(baseline.Address(s.local), "several of its listeners share this port, and each connection was given to the first that asked")
	}
	accepted := s.backlog[0].socket
	s.backlog, accepted.packets = s.backlog[1:], s.packets
	r.Result, r.Data = s.owner.add(accepted), accepted.addressPieces(accepted.remote)
	accepted.name(r)
	if accepted.talk != nil {
		accepted.talk.begin(r.Time)
	}
}

// chooseReader picks among the datagram sockets that one process has at an address, of which first is one. They may
// be copies, or share the port. It prefers one that read in the recording, since nothing may be reading the others.
func (s *socket) chooseReader(first *socket, address []byte) *socket {
	all := slices.DeleteFunc(s.candidates(address, abi.Datagrams), func(c *socket) bool {
		return c.descriptors == 0 || c.owner != first.owner || !slices.Equal(c.local, first.local) || !slices.Equal(c.remote, first.remote)
	})
	if len(all) < 2 {
		return first
	}
	s.owner.assume(baseline.Address(address), "a process has several descriptors for this port, and its datagrams were all given to one")
	return all[max(0, slices.IndexFunc(all, func(c *socket) bool { return c.recorded != nil && c.recorded.WasRead() }))]
}

func (s *socket) sendDatagram(q *Question, r *abi.Record) {
	address := s.destination(q)
	s.chooseAddress(address)
	to, simulated := s.find(address, abi.Datagrams)
	if !simulated && len(s.owner.world.Absent) > 0 {
		s.owner.doubt(r.Seq, baseline.Address(address), "a datagram may have gone to a process that is not recorded exactly, which went on as in the recording").Remedy = exactTime
	}
	if !simulated && s.sentOutside == nil {
		s.sentOutsideTo, s.owner.outsideSenders = baseline.Address(address), append(s.owner.outsideSenders, s)
	}
	if !simulated {
		s.sentOutside = append(s.sentOutside, r.Time)
	}
	if to == nil && simulated {
		s.noteRestart(address, abi.Datagrams, r.Time)
	}
	if to != nil {
		shares := func(c *socket) bool {
			return c.descriptors > 0 && c.owner != to.owner && c.owner.Process.Host == to.owner.Process.Host && baseline.Address(c.local) == baseline.Address(to.local)
		}
		if slices.ContainsFunc(s.candidates(address, abi.Datagrams), shares) {
			s.owner.assume(baseline.Address(address), "several processes share this port, and its datagrams were all given to the first")
		}
		if to = s.chooseReader(to, address); to.ignores(s) {
			return
		}
		f := s.frame(r, q.Input(0), s.arrivalOf(to, r, q.Input(0)))
		f.sender, r.Flags, r.Peer = s.addressAt(to), r.Flags|abi.Tagged, uint64(to.owner.Process.ID)
		s.doubtSource()
		s.owner.post(to, f)
	} else if s.unknown && len(q.Input(1)) == 0 && len(s.inbox) == 0 { // a socket holds one error at a time
		s.receive(&frame{at: r.Time + 2*nearby, end: true, result: failure(unix.ECONNREFUSED)})
	} else if len(s.remote) > 0 && len(q.Input(1)) == 0 { // a checkpoint does not mark a datagram socket as dialled
		s.refuseLater(r.Time)
	}
}
