package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/tag"
)

// This file is the client's side of what meet.go describes.

func (d *netLayer) connect(x *exchange, s *socket) {
	r, to := &x.record, addressAt(x.call.Args[1], x.call.Args[2])
	if s.kind != stream || s.dialled || s.connected {
		if d.run(x); s.kind == stream && r.Result == 0 && to.family() == 0 {
			d.stopCounting(s) // the service has dissolved the connection
		} else if s.kind != stream && r.Result == 0 {
			s.target = to
			namePeer(r, &to)
		}
		return
	}
	s.target = to
	s.detach()
	entry, listed := d.lookUp(s, &to)
	switch listed = listed && d.openChannel(); {
	case listed && s.family == kernel.FamilyUnix:
		s.nameOwnEnd()
		s.dialled = true // the Hello must say so, or the listener has no flow to give it to
		d.introduce(s, &entry)
	case listed:
		// Only connect chooses our port, and the server may write before we can tell it which that is.
		m := tag.Message{Kind: tag.Dialling, Flow: tag.PortFlow(host().Secret, tag.Dialling, to.port())}
		m.Hello.Conn, m.Hello.Port, m.Hello.Since = s.conn, d.channel.port, d.clock.fleet()
		peer := s.resolve(&to)
		d.sendTag(&m, &peer, entry.Companion)
	}
	if r.Conn = s.conn; listed {
		r.Flags |= abi.Tagged
	} else {
		namePeer(r, &to)
	}
	if to.internet() {
		r.Result = -kernel.EINPROGRESS
	}
	d.recordFirst(x)
	d.settle(x, d.stage.Run())
	s.connected, s.dialling = r.Result == 0, r.Result == -kernel.EINPROGRESS
	s.dialled = s.connected || s.dialling
	s.counting, s.dialledAt = s.dialled, d.clock.mono
	s.greetedFirst = listed
	if to.internet() && listed {
		if entry.shared {
			d.clock.read() // or else a stall before the call would make the Hello look older than the connection
		}
		d.introduce(s, &entry)
	} else if to.internet() {
		d.lookAgain(s) // an entry is made before its port opens, so a listener that has just opened is found now
	}
	if !s.dialled {
		d.stopCounting(s)
	}
	if s.dialling && s.distant && !s.toSharers {
		d.addResend(s)
	}
	d.clock.read()
}

// nameOwnEnd gives a Unix socket a name, unless it has one, by which both ends know the connection.
func (s *socket) nameOwnEnd() {
	var name kernel.Text
	name.Add(ownEndPrefix)
	name.AddHex(s.conn, 16)
	own := addressAt(name.C(), uintptr(len(name.Bytes())))
	s.named = own.call(kernel.SysBind, int64(s.fd)) == 0 || s.named
}

// ownEndPrefix is the address family, the zero that begins an abstract name, and a mark.
const ownEndPrefix = "\x01\x00\x00reprise-"

// introduce tells a listener's process of the connection that s has dialled, and begins to tag it.
func (d *netLayer) introduce(s *socket, entry *listing) {
	own := localAddress(s.fd)
	s.remote = s.resolve(&s.target)
	in, out := flowIDs(&own, &s.remote)
	f := d.newFlow(in)
	f.conn, f.since, f.proven = s.conn, d.clock.fleet(), true
	f.latest.Time = f.since
	s.history, s.told = tagHistory{}, 0
	s.history.begin(f.since)
	if s.life = 0; entry.Process != 0 {
		s.life = tag.Life(entry.Process)
	}
	s.attach(f)
	s.outID, s.tagPorts, s.distant, s.tagged = out, entry.Companion, entry.Remote != 0, true
	if s.toSharers, s.offered = entry.shared, 0; entry.shared {
		d.greetSharers(s, entry)
	} else {
		d.tell(s, &tag.Message{Kind: tag.Open})
	}
}

// flowIDs names the two directions of a connection.
func flowIDs(client, server *address) (toClient, toServer uint64) {
	toServer = client.hash(1)
	if client.internet() {
		toServer = server.hash(toServer)
	}
	return reversed(toServer), toServer
}

// seeksPeer reports whether lookAgain has anything to do at a monotonic time.
func (s *socket) seeksPeer(now int64) bool {
	return s.peer.Process == 0 && s.dialled && s.counting && s.target.internet() && now >= s.lookAfter
}

// lookAgain searches the directory for a peer that has not answered. Both ends count bytes from the
// start, so tags can begin at any offset. They end if the entry was stale, and has since been removed.
func (d *netLayer) lookAgain(s *socket) {
	if !s.seeksPeer(d.clock.mono) {
		return
	}
	const rarest, timeout = 1_000_000, 10_000_000 // µs
	d.abandonSharers(s)
	if d.unanswered(s) { // as behind a firewall
		d.setUnlisted(s, true)
	}
	age := d.clock.mono - s.dialledAt
	if s.lookAfter = d.clock.mono + min(age/8, rarest); s.flow != 0 && (age < timeout || !s.distant) {
		return
	}
	switch entry, listed := d.lookUp(s, &s.target); {
	case s.flow == 0 && listed && entry.Companion != s.declined && d.openChannel():
		d.introduce(s, &entry)
	case s.flow != 0 && !listed:
		d.setUnlisted(s, false)
		s.detach()
		s.tagged = false
	}
}

// disconnect resets a TCP connection, and leaves the socket as new.
func (s *socket) disconnect() {
	fd := int64(s.fd)
	kernel.Option(fd, kernel.SolSocket, kernel.SoError)
	(&address{size: 16}).call(kernel.SysConnect, fd) // an address of no family
	kernel.Option(fd, kernel.SolSocket, kernel.SoError)
}

// noticeDial notes the end of a handshake.
func (d *netLayer) noticeDial(s *socket, e kernel.EpollEvent) {
	s.dialling, s.connected = false, e.Events&kernel.PollErr == 0
	// If the first SYN was lost, the listener may now be another process than the one that we greeted.
	if s.connected && s.flow != 0 && s.peer.Process == 0 && d.clock.mono-s.dialledAt > shortestRetransmit {
		s.detach()
		s.tagged = false
	}
	if s.lookAfter = 0; s.connected {
		d.lookAgain(s)
	} else {
		d.stopCounting(s)
	}
}

// shortestRetransmit is a little less than the time after which Linux first sends a SYN again, in µs.
const shortestRetransmit = 900_000
