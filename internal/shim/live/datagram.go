package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/tag"
)

// A datagram has a tag if the directory lists its destination, or if it answers one that had a tag.
// Datagrams have no offsets, so the reader finds the tag by a keyed hash of the bytes and the source port.

func (d *netLayer) bind(x *exchange, s *socket) {
	s.bound = true
	if d.runEffect(x); x.record.Result == 0 && s.kind == datagram {
		asked := addressAt(x.call.Args[1], x.call.Args[2])
		d.list(s, asked.named())
		d.expectTags(s)
	}
}

// expectTags gives a datagram socket its flow, once it has an address.
func (d *netLayer) expectTags(s *socket) {
	if s.flow != 0 || d.channel.fd <= 0 {
		return
	}
	own := localAddress(s.fd)
	if !own.named() {
		return
	}
	id := datagramFlow(&own)
	f := theFlows().find(id)
	if f == nil || f.closed {
		f = d.newFlow(id)
	}
	s.attach(f)
	s.ownPort = sourcePort(&own)
}

// datagramFlow names the flow of what is sent to an address. The sender cannot tell whether the socket
// there is bound to one IP address or to all, so only the port counts.
func datagramFlow(to *address) uint64 {
	if to.internet() {
		return tag.PortFlow(host().Secret, tag.Datagram, to.port())
	}
	name := entryName(datagram, to, false)
	return tag.Hash(host().Secret, tag.ForFlow, 0, name.Bytes())
}

func sourcePort(a *address) uint16 {
	if !a.internet() {
		return 0
	}
	return a.port()
}

// routeOf returns the route to an address, or else the one that it should replace, and the address's hash.
func (t *flows) routeOf(a *address) (*route, uint64) {
	id := a.hash(0)
	set, oldest := &t.routes[id%uint64(len(t.routes))], 0
	for i := range set {
		if set[i].address == id {
			return &set[i], id
		}
		if set[i].until < set[oldest].until {
			oldest = i
		}
	}
	return &set[oldest], id
}

// routeTo finds the recorded process that receives what s sends to an address.
func (d *netLayer) routeTo(s *socket, to *address) (route, bool) {
	if entry, ok := d.lookUp(s, to); ok {
		return route{process: entry.Process, ports: entry.Companion, local: entry.Remote == 0 && !entry.shared, shared: entry.shared}, true
	}
	known, id := theFlows().routeOf(to)
	way := *known
	way.local = way.local && !way.missed
	return way, to.internet() && way.address == id && d.clock.mono < way.until
}

func (d *netLayer) writeDatagram(x *exchange, s *socket) {
	st, r, to := &d.stage, &x.record, s.target
	addressed := true
	switch {
	case x.call.Op == kernel.SysSendto && st.Args[4] != 0:
		to = addressAt(st.Args[4], st.Args[5])
	case x.call.Op == kernel.SysSendmsg && st.Msg.Name != 0:
		to = addressAt(st.Msg.Name, uintptr(st.Msg.NameLen))
	default:
		addressed = false
	}
	var way route
	tagged := to.named() && x.shape.Room <= uintptr(len(theFlows().peeked)) && flagsOf(x)&kernel.MsgMore == 0 && !d.mayWait(x)
	if tagged {
		to = s.resolve(&to)
		way, tagged = d.routeTo(s, &to)
	}
	tagged = tagged && d.openChannel()
	envelope := d.envelopeOf(x, s)
	if addressed && to.internet() && x.shape.Room > 0 && !(tagged && way.local) {
		envelope.High, envelope.Low = to.ip()
		envelope.Port = to.port()
	}
	if envelope.Port != 0 || envelope.Segment != 0 {
		r.SetEnvelope(&envelope)
	}
	if !tagged {
		d.writeOutside(x, s, x.shape.Room)
		return
	}
	if d.expectTags(s); s.flow == 0 && to.internet() {
		// The socket has no port. The kernel would choose one as it sent, and the tag must name it.
		wildcard := address{size: 28, bytes: [112]byte{byte(s.family)}}
		wildcard.call(kernel.SysBind, int64(s.fd))
		d.expectTags(s)
	}

	r.Kind, r.Result = abi.Write, int64(x.shape.Room)
	r.Flags |= abi.Tagged
	m := tag.Message{Kind: tag.Datagram, Flow: datagramFlow(&to)}
	// Between machines the entry may be stale and a message may be lost. So the write names no
	// reader, and the reader keeps the payload.
	if way.local {
		r.Peer = way.process
	}
	d.recordFirst(x)
	st.LoadPayload(&x.shape)
	d.greet(&m)
	segment := r.Result
	if envelope.Segment != 0 {
		segment = int64(envelope.Segment)
	}
	const maxSegments = 128 // Linux refuses a write of more
	for at := int64(0); at == 0 || at < min(r.Result, maxSegments*segment); at += max(segment, 1) {
		payload := st.Payload[at:min(at+segment, r.Result)]
		m.Tag = tag.Tag{Offset: uint64(at), Size: uint64(len(payload)), Seq: r.Seq, Time: r.Time, Sum: tag.DatagramSum(host().Secret, s.ownPort, payload)}
		if way.local && envelope.Segment == 0 { // the readers of segments keep their payloads
			m.Tag.Epoch = d.epoch()
		} else if way.shared {
			s.nameSource(&m)
		}
		d.tellDatagram(&m, &to, &way)
	}
	ring().TaggedWrites++

	d.settle(x, st.Run())
	if r.Result < 0 {
		m.Kind = tag.Unsent
		d.sendTag(&m, &to, way.ports)
	}
}

// takeDatagramTag acts on an authentic message about a datagram, and reports whether it was new.
func (d *netLayer) takeDatagramTag(m *tag.Message, f *flow, origin origin) bool {
	const maxQueued = 1 << 14
	t := theFlows()
	switch from := t.senderOf(m.Hello.Process); {
	case f == nil || f.sockets == 0:
		return false
	case m.Kind == tag.Unsent:
		queued := f.queued
		for before, n := int32(0), f.first; n != 0; n = *t.after(&f.queue, before) {
			if a := &t.arrivals[n]; a.Seq == m.Tag.Seq && a.from.Process == m.Hello.Process {
				t.remove(&f.queue, before)
			} else {
				before = n
			}
		}
		return f.queued < queued
	case m.Tag.Seq < from.datagram || m.Tag.Seq == from.datagram && m.Tag.Offset <= from.offset:
		return false
	default:
		if from.datagram, from.offset = m.Tag.Seq, m.Tag.Offset; f.queued >= maxQueued {
			t.remove(&f.queue, 0)
		}
		t.insert(&f.queue, f.last, &arrival{Tag: m.Tag, from: m.Hello.Sender, origin: origin})
	}
	return true
}

// match returns the number of a datagram's tag, or 0. Of equal datagrams it takes the first, but passes
// over those that were probably lost. It takes one from another origin only if there is none from the datagram's.
func (f *flow) match(sum uint64, from origin) (found int32) {
	t, foreign := theFlows(), int32(0)
	for n := f.first; n != 0; n = t.arrivals[n].next {
		switch a := &t.arrivals[n]; {
		case a.Sum != sum:
		case a.origin == from && a.missed == 0:
			return n
		case a.origin == from:
			found = n
		case foreign == 0 || t.arrivals[foreign].missed != 0:
			foreign = n
		}
	}
	if found == 0 {
		return foreign
	}
	return found
}

// consume drops a datagram's tag, and its sender's earlier ones, whose datagrams were lost or overtaken.
func (f *flow) consume(number int32) {
	t := theFlows()
	process := t.arrivals[number].from.Process
	for before, n := int32(0), int32(0); n != number; {
		if n = *t.after(&f.queue, before); n == number || f.sockets == 1 && t.arrivals[n].from.Process == process {
			t.remove(&f.queue, before)
		} else {
			before = n
		}
	}
}

// markMissed notes that a socket is empty, so that the datagrams of its queued tags are lost or still on their way.
func (f *flow) markMissed(now int64, reusesPort bool) {
	t, ttl := theFlows(), int64(5_000_000) // µs
	if reusesPort && f.sockets == 1 {
		ttl = 100_000 // most are for other processes, and each read searches them
	}
	for f.first != 0 && t.arrivals[f.first].missed != 0 && now-t.arrivals[f.first].missed > ttl {
		t.remove(&f.queue, 0)
	}
	for n := f.first; n != 0 && t.arrivals[f.last].missed == 0; n = t.arrivals[n].next {
		if t.arrivals[n].missed == 0 {
			t.arrivals[n].missed = now
		}
	}
}

// A peeked datagram is the next one that a read would take.
type peeked struct {
	present  bool
	unlinked bool // it has no tag, though earlier ones from its source had
	foreign  bool // its tag came from another IP address, and does not name the datagram's
	mixed    bool // the kernel has joined datagrams that are not known to be consecutive segments of one write
	size     int64
	source   address
	tag      int32  // its number among the arrivals, or 0; if it is joined, that of the last segment
	offset   uint64 // where it begins in its write
}

// peekDatagram looks at the next datagram, and finds its tag. It leaves an error for the process to find.
func (d *netLayer) peekDatagram(s *socket) (p peeked) {
	t := theFlows()
	if p.present = kernel.Poll(int64(s.fd), kernel.PollIn, 0) == kernel.PollIn; !p.present || s.flow == 0 {
		return p
	}
	p.source.size = uint32(len(p.source.bytes))
	p.size = kernel.Call(kernel.SysRecvfrom, uintptr(s.fd), kernel.Addr(&t.peeked), uintptr(len(t.peeked)),
		kernel.MsgPeek|kernel.MsgDontWait|kernel.MsgTruncated, kernel.Addr(&p.source.bytes), kernel.Addr(&p.source.size))
	if p.size < 0 || p.size > int64(len(t.peeked)) {
		return p
	}
	d.receiveTags()
	if s.filledAt == 0 {
		s.filledAt = d.clock.fleet()
	}
	segment := p.size
	if joined := s.joinedSize(); joined > 0 {
		segment = joined
	}
	all := s.matchSegments(&p, segment)
	if known, id := t.routeOf(&p.source); !all && s.copies != 1 && known.address == id && d.clock.mono < known.until {
		for deadline := d.tagDeadline(); !all && !known.local && !known.missed && d.awaitTags(deadline); {
			all = s.matchSegments(&p, segment)
		}
		known.missed, p.unlinked = p.tag == 0, p.tag == 0
	}
	return p
}

func (d *netLayer) readDatagram(x *exchange, s *socket) {
	r := &x.record
	if s.unlisted {
		d.listAgain(s)
	}
	if s.flow == 0 || flagsOf(x)&kernel.MsgErrorQueue != 0 || d.mayWait(x) {
		d.readOutside(x, s)
		return
	}
	p, held := d.heldDatagram(s)
	if !held && !p.present && s.readable() { // an error, or a datagram that has only just come
		p, held = d.heldDatagram(s)
	} else if !p.present {
		d.noteDrained(s)
		held = true
	}
	if held {
		r.Result = -kernel.EAGAIN
		return
	}
	isCopy := s.copies == 1
	d.keepCopy(x, s)
	if d.run(x); r.Result < 0 {
		return
	}
	if hadTag := d.nameDatagram(x, s, &p, isCopy); !hadTag {
		s.nameUnaskedSource(x, &p.source)
	}
}

// nameUnaskedSource records where an untagged datagram came from, if the service did not ask.
func (s *socket) nameUnaskedSource(x *exchange, source *address) {
	if r := &x.record; r.Result > 0 && r.Peer == 0 && x.pieces.size == 0 && s.target.size == 0 {
		namePeer(r, source)
	}
}

// nameDatagram makes a Read of the datagram that x has taken, and names its write if it can.
func (d *netLayer) nameDatagram(x *exchange, s *socket, p *peeked, isCopy bool) (hadTag bool) {
	r, t := &x.record, theFlows()
	// If another process shares the socket, what was read may not be what was peeked.
	payload := x.payload.bytes()
	if p.tag == 0 || int64(len(payload)) != min(p.size, int64(x.shape.Room)) || string(payload) != string(t.peeked[:len(payload)]) {
		if r.Result > 0 {
			r.Kind, r.Flags = abi.Read, r.Flags|abi.Kept
		}
		if r.Result > 0 && isCopy {
			r.Peer = s.copiesFrom
		}
		if r.Result > 0 && p.unlinked {
			r.Flags |= abi.Unlinked
			d.followLead()
		}
		return false
	}
	a := &t.arrivals[p.tag]
	switch {
	case r.Result > 0 && !d.namesWrite(s, p):
		r.Kind, r.Flags = abi.Read, r.Flags|abi.Kept|abi.Unlinked
	case p.mixed:
		r.Kind, r.Flags = abi.Read, r.Flags|abi.Kept|abi.Unlinked
		d.follow(&a.from, &a.Tag)
		d.followLead()
	default:
		d.hear(r, &a.from, &a.Tag)
		if r.Offset = p.offset; r.Result > int64(len(payload)) {
			r.Flags |= abi.Kept
		}
	}
	if p.source.internet() {
		const life = 60_000_000 // µs
		known, id := t.routeOf(&p.source)
		*known = route{address: id, process: a.from.Process, ports: uint64(a.from.Port), local: p.source.local() || a.from.Host == host().ID, until: d.clock.mono + life}
	}
	// The first reading of a duplicated datagram takes its tag, so the second is kept, and names no write.
	if flagsOf(x)&kernel.MsgPeek == 0 {
		s.inbound().consume(p.tag)
	}
	return true
}

// noteDrained is told that a read has found no datagram.
func (d *netLayer) noteDrained(s *socket) {
	f := s.inbound()
	f.markMissed(d.clock.mono, s.reusesPort)
	s.filledAt = 0
	if f.doubts = 0; f.backlog {
		f.drops, f.backlog = d.dropsAt(s), false
	}
}

// heldDatagram applies the stand-in's links to the next datagram, and reports whether it must wait.
func (d *netLayer) heldDatagram(s *socket) (p peeked, held bool) {
	for {
		if p = d.peekDatagram(s); p.tag == 0 || !hasLinks() {
			return p, false
		}
		a := &theFlows().arrivals[p.tag]
		if host().Links[a.from.Cluster].Cut == 0 {
			return p, s.mayHold() && d.hold(s, &a.from, a.Time)
		}
		s.discard(p.tag) // this needs no Wakeup, and any poll of datagrams may be followed by an empty read
	}
}

// discard loses the next datagram, and its tag unless that is 0.
func (s *socket) discard(tag int32) {
	kernel.Call(kernel.SysRecvfrom, uintptr(s.fd), 0, 0, kernel.MsgDontWait, 0, 0)
	if tag != 0 {
		s.inbound().consume(tag)
	}
}
