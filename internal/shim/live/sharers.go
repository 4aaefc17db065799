package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/tag"
)

// With SO_REUSEPORT several processes receive at one address, and some of them may not be recorded. Each
// recorded one takes one of the address's numbered entries. A client sends its tags to them all until one
// answers, and then tells the others to forget the connection. If none answers, it tells them all.

// A listing is what the directory says of an address.
type listing struct {
	abi.Listener // if shared, Companion has a port for each process, and Process is 0
	shared       bool
	processes    [abi.MaxCompanions]uint64 // if shared, in the order of their ports
}

// sharersName names one of the numbered entries of an address, from 1.
func sharersName(name kernel.Text, number int) kernel.Text {
	name.Add(abi.SharerMark)
	name.AddDecimal(uint64(number))
	return name
}

// readListing reads an address's entry, or else its numbered ones. family is what they must hear, or 0.
func (d *netLayer) readListing(name *kernel.Text, a *address, family uint64) (l listing, ok bool) {
	if l.Listener, ok = d.readEntry(name); ok || !a.internet() {
		return l, ok && l.Families&family == family
	}
	l, count := listing{shared: true}, 0
	for i := range abi.MaxCompanions {
		numbered := sharersName(*name, i+1)
		if entry, ok := d.readEntry(&numbered); ok && entry.Families&family == family && uint16(entry.Companion) != 0 {
			l.Companion |= uint64(uint16(entry.Companion)) << (16 * count)
			l.Remote, l.processes[count] = l.Remote|entry.Remote, entry.Process
			count++
		}
	}
	return l, count > 0
}

// claimShared is claim for a socket with SO_REUSEPORT, whose entryName has no number yet.
func (d *netLayer) claimShared(s *socket) (last abi.Listener, ok bool) {
	name := s.entryName
	for i := range abi.MaxCompanions {
		s.entryName = sharersName(name, i+1)
		if entry, ok := d.readEntry(&s.entryName); ok && entry.Remote == 0 && entry.Process == d.log.process {
			return last, false // one entry speaks for all of a process's sockets
		}
	}
	for i := range abi.MaxCompanions {
		s.entryName = sharersName(name, i+1)
		if _, taken := d.readEntry(&s.entryName); taken {
			continue
		}
		if last, ok = d.lockEntry(s); ok {
			return last, true
		}
	}
	s.entryName = kernel.Text{}
	return last, false
}

// sibling returns another socket of the process that has the same numbered entry as s, or nil.
func (d *netLayer) sibling(s *socket) *socket {
	for i := range int32(d.sockets.count) {
		if other := socketAt(i + 1); other != s && other.kind != 0 && other.reusesPort && other.listed() && other.entryName == s.entryName {
			return other
		}
	}
	return nil
}

// listed reports whether s has an entry, or shares that of a sibling.
func (s *socket) listed() bool {
	return s.entry != 0 || s.reusesPort && len(s.entryName.Bytes()) > 0
}

// leaveSiblings is for a socket with SO_REUSEPORT that is withdrawn. If the entry is still needed, another takes it over.
func (d *netLayer) leaveSiblings(s *socket) {
	if s.entry != 0 {
		if other := d.sibling(s); other != nil {
			other.entry, other.public, s.entry = s.entry, s.public, 0
		}
	}
	s.reusesPort = false
}

// listAgain looks for a free entry, for a socket with SO_REUSEPORT that has found none.
func (d *netLayer) listAgain(s *socket) {
	const pause = 1_000_000 // µs
	if s.reusesPort && !s.listed() && d.clock.mono >= s.lookAfter {
		s.lookAfter = d.clock.mono + pause
		d.list(s, false) // the port is open, so it must not wait for the news to spread
		d.setUnlisted(s, !s.listed())
	}
}

// greetSharers sends each process its own Hello, which saves it a challenge.
func (d *netLayer) greetSharers(s *socket, l *listing) {
	for i, ports := 0, l.Companion; ports != 0; i, ports = i+1, ports>>16 {
		s.tagPorts, s.life, s.told = ports&0xffff, tag.Life(l.processes[i]), 0
		d.tell(s, &tag.Message{Kind: tag.Open})
	}
	s.tagPorts = l.Companion
}

// dismissSharers tells each process that s has greeted, but for the one at a port, that the connection is not its.
func (d *netLayer) dismissSharers(s *socket, chosen uint16) {
	m := tag.Message{Kind: tag.Stop, Flags: tag.Dialler | tag.NotYours, Flow: s.outID, Hello: tag.Hello{Conn: s.conn}}
	for ports := s.tagPorts; ports != 0; ports >>= 16 {
		if uint16(ports) != chosen {
			d.sendTag(&m, &s.remote, ports&0xffff)
		}
	}
	s.toSharers = false
}

// answerTimeout is how long after its Hello a client takes bytes with no tag to mean that no answer will come, in µs.
const answerTimeout = 1_000_000

// unanswered reports whether the peer of a dialled stream sends bytes, and has long ignored its Hello.
func (d *netLayer) unanswered(s *socket) bool {
	return s.flow != 0 && s.peer.Process == 0 && s.unlinked && d.clock.fleet()-s.inbound().since > answerTimeout
}

// maxOffered bounds the tags that a process holds for a connection that has gone to another.
const maxOffered = 4096

// abandonSharers ends the tags of a connection that no listed process seems to have accepted.
func (d *netLayer) abandonSharers(s *socket) {
	if !s.toSharers || !d.unanswered(s) && s.offered < maxOffered {
		return
	}
	if d.receiveTags(); s.toSharers {
		d.dismissSharers(s, 0)
		s.detach()
		s.tagged, s.declined = false, s.tagPorts
	}
}

// A process keeps tags that were meant for another sharer: those of datagrams, and those of a connection whose client closed
// before any answer. It must not take them for those of an unrecorded sender that uses the same port.

// sharersSkew is how much earlier than its bytes a tag may seem to be, by an ordinary error of its sender's clock, in µs.
const sharersSkew = 250_000

// doubtOldHello is called for the flow that waits for an accepted connection. If the Hello is older than
// the connection, it counts only once its client has answered a challenge, which one that has ended cannot.
func (d *netLayer) doubtOldHello(s *socket, f *flow) {
	early := d.clock.fleet() - f.since - sharersSkew
	if early <= 0 || !s.remote.internet() || kernel.Option(int64(s.fd), kernel.SolSocket, kernel.SoReusePort) <= 0 {
		return
	}
	const sinceLastSent, roundTrip = 11, 17 // in ms and µs; nothing has been sent since the handshake
	var info [18]uint32
	size := uint32(len(kernel.BytesOf(&info)))
	kernel.Call(kernel.SysGetsockopt, uintptr(s.fd), kernel.SolTCP, kernel.TCPInfo, kernel.Addr(&info), kernel.Addr(&size), 0)
	if early <= 1000*int64(info[sinceLastSent])+2*int64(info[roundTrip]) {
		return
	}
	f.proven, f.ofThisLife, f.challenge = false, false, 0
	if f.closed = f.ended != 0; f.closed {
		theFlows().empty(&f.queue)
	}
}

// nameSource makes the Sum of a datagram to a shared port depend on its source's IP address, by which the kernel chooses a sharer.
func (s *socket) nameSource(m *tag.Message) {
	if own := localAddress(s.fd); own.wildcard() {
		m.Flags |= tag.SameSource
	} else {
		m.Tag.Sum ^= own.sum()
	}
}

// sum is what an IP address adds to a datagram's Sum.
func (a *address) sum() uint64 {
	var words [2]uint64
	words[0], words[1] = a.ip()
	return tag.DatagramSum(host().Secret, 0, kernel.BytesOf(&words))
}

// match is flow.match for a datagram that has come to s from a source.
func (s *socket) match(sum uint64, source *address) int32 {
	if s.reusesPort {
		if found := s.inbound().match(sum^source.sum(), originOf(source)); found != 0 {
			return found
		}
	}
	return s.inbound().match(sum, originOf(source))
}

// wentElsewhere reports whether a tag came so long before its datagram that its own may have gone to another sharer,
// and if so moves our clock past it.
func (d *netLayer) wentElsewhere(s *socket, found *arrival) bool {
	if !s.reusesPort || found.Time >= s.filledAt-sharersSkew {
		return false
	}
	d.follow(&found.from, &found.Tag)
	return true
}

// setUnlisted says whether s may have traffic with a recorded process that has no tags; see abi.Ring.Unlisted.
func (d *netLayer) setUnlisted(s *socket, unlisted bool) {
	switch {
	case !d.begun || s.unlisted == unlisted:
		return
	case unlisted:
		ring().Unlisted++
	default:
		ring().Unlisted--
	}
	s.unlisted = unlisted
}
