package live

import (
	"reprise.dev/reprise/internal/shim/tag"
)

// A series is the datagrams that one process sends to one socket of another over loopback. The first has
// a long message, and the rest have short ones, each coded against the one before. Between machines all are long:
// the sender would hear late of a restart, and the datagrams that it sent meanwhile would have no order.
type series struct {
	peer        tag.Sender // the sender knows only the Process
	flow        uint64     // 0 if the next message must be long
	last        tag.Tag
	resyncAfter int64
}

func (s *series) context(sender uint64) tag.Context {
	return tag.Context{Secret: host().Secret, Conn: sender ^ s.flow, Epoch: host().Epoch, Loopback: true}
}

// tellDatagram sends the tag of a datagram.
func (d *netLayer) tellDatagram(m *tag.Message, to *address, way *route) {
	if !way.local || to.internet() && !to.loopback() {
		d.sendTag(m, to, way.ports)
		return
	}
	var b [tag.MaxMessage]byte
	s, n := &theFlows().sending[uint16(way.ports)], 0
	// A long message also has the names that faults are aimed by, and a segment's offset.
	if s.flow == m.Flow && s.peer.Process == way.process && m.Hello.Name.Size == 0 && m.Tag.Offset == 0 {
		n = s.context(d.log.process).PutDatagram(&b, m.Tag, s.last)
	}
	s.peer.Process, s.flow, s.last = way.process, m.Flow, m.Tag
	if n == 0 {
		d.sendTag(m, to, way.ports)
	} else {
		d.sendBytes(b[:n], to, uint16(way.ports))
	}
}

// takeDatagramMessage acts on an authentic long message about datagrams.
func (d *netLayer) takeDatagramMessage(m *tag.Message, f *flow, source *address) waste {
	t := theFlows()
	if m.Flags&tag.Greets == 0 {
		if m.Flags&tag.Resync != 0 && source.loopback() {
			t.sending[source.port()].flow = 0
		}
		return stale
	}
	if m.Kind == tag.Datagram && m.Flags&tag.SameSource != 0 {
		m.Tag.Sum ^= source.sum()
	}
	if m.Kind == tag.Datagram && source.loopback() && source.port() == m.Hello.Port {
		t.receiving[source.port()] = series{peer: m.Hello.Sender, flow: m.Flow, last: m.Tag}
	}
	return wasteOf(d.takeDatagramTag(m, f, originOf(source)))
}

// takeShortDatagram is takeMessage for a datagram's short message. Only the sender can use its port while
// it lives, and one failure ends the series, so a forger has a single guess.
func (d *netLayer) takeShortDatagram(b []byte, source *address) waste {
	if !source.loopback() {
		return forged
	}
	s := &theFlows().receiving[source.port()]
	if t, ok := s.context(s.peer.Process).ParseDatagram(b, s.last); ok && s.flow != 0 {
		s.last = t
		d.noteLead(t.Time)
		return wasteOf(d.takeDatagramTag(&tag.Message{Kind: tag.Datagram, Hello: tag.Hello{Sender: s.peer}, Tag: t}, theFlows().find(s.flow), thisMachine))
	}
	s.flow = 0
	d.channel.losses.undecoded++
	d.followLead()
	if d.clock.mono < s.resyncAfter {
		return stale
	}
	s.resyncAfter = d.clock.mono + resyncPause
	d.sendTag(&tag.Message{Kind: tag.Unsent, Flags: tag.Resync}, source, uint64(source.port()))
	return answered
}
