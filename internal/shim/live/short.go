package live

import (
	"reprise.dev/reprise/internal/shim/tag"
)

// A short message is coded against its connection's earlier tags, so it cannot be decoded after some
// losses. The receiver then sends a Resync, and the sender repeats its last tag in a long message.

// A tagHistory is what a stream remembers of the tags that it has sent.
type tagHistory struct {
	earlier   [tag.MaxEarlier]tag.Tag // the latest first
	resyncing bool                    // the next must be long
	named     bool                    // a short message has given the handle
	longUntil int64                   // monotonic
}

// begin sets the tag that both ends take to come before the first.
func (h *tagHistory) begin(since int64) {
	for i := range h.earlier {
		if h.earlier[i].Seq == 0 {
			h.earlier[i].Time = since
		}
	}
}

// A forger gets maxGuesses at a connection's short MAC in each guessPeriod, which is in µs. After that
// the connection has only long messages until the period ends.
const (
	maxGuesses  = 8
	guessPeriod = 300_000_000
)

// tagContext is for one direction of a stream, which is named by the id of its flow.
func (s *socket) tagContext(direction uint64) tag.Context {
	return tag.Context{Secret: host().Secret, Conn: s.inbound().conn ^ direction, Epoch: host().Epoch, Loopback: s.overLoopback()}
}

// overLoopback reports whether a stream's tags go between loopback addresses.
func (s *socket) overLoopback() bool { return !s.remote.internet() || s.remote.loopback() }

// tellWrite sends the tag of a write.
func (d *netLayer) tellWrite(s *socket, t *tag.Tag, flags tag.Flags) {
	h := &s.history
	// A reader must not miss a correction because it is out of step.
	corrects := t.Seq == h.earlier[0].Seq && t.Size != h.earlier[0].Size
	if flags != 0 || corrects || !d.tellShort(s, t) {
		d.tell(s, &tag.Message{Kind: tag.Write, Flags: flags, Tag: *t})
		h.resyncing = false
	}
	copy(h.earlier[1:], h.earlier[:])
	h.earlier[0] = *t
}

// tellShort sends a tag in a short message, and reports whether it could.
func (d *netLayer) tellShort(s *socket, t *tag.Tag) bool {
	f, h, c := s.inbound(), &s.history, s.tagContext(s.outID)
	if !s.tagged || f.handle == 0 || s.mustGreet(tag.Write) || h.resyncing || d.clock.mono < h.longUntil {
		return false
	}
	// While earlier bytes are on their way, their tags may be lost with no time for a Resync to come.
	earlier := h.earlier[:1]
	if !c.Loopback && s.inFlight {
		earlier = h.earlier[:]
	}
	handle, last := f.handle, &theFlows().lastTo[f.peer.Port]
	if c.Loopback && h.named && *last == f.number {
		handle = 0
	}
	var b [tag.MaxMessage]byte
	n := c.PutShort(&b, t, earlier, handle)
	if n == 0 {
		return false
	}
	if c.Loopback {
		*last, h.named = f.number, true
	}
	s.countTold()
	d.sendBytes(b[:n], &s.remote, f.peer.Port)
	return true
}

// ownHandle is what the peer's short messages must call a flow.
func (f *flow) ownHandle() uint32 { return tag.DatagramHandle + uint32(f.number) }

// takeShort is takeMessage for a short message.
func (d *netLayer) takeShort(b []byte, source *address) waste {
	t, handle := theFlows(), tag.Handle(b)
	if handle == tag.DatagramHandle {
		return d.takeShortDatagram(b, source)
	}
	implied := handle == 0
	if last := &t.lastFrom[source.port()]; source.loopback() && implied {
		handle = uint64(*last)
	} else if source.loopback() {
		*last = int32(min(handle, 1<<30))
	}
	if handle == 0 || handle-tag.DatagramHandle > uint64(t.count) {
		return forged
	}
	f := &t.all[handle-tag.DatagramHandle]
	if f.closed && source.fold() == f.source {
		return stale
	}
	if f.socket == 0 || f.peer.Process == 0 {
		return forged
	}
	s := socketAt(f.socket)
	if !s.takesShortFrom(source) {
		return forged
	}
	if d.clock.mono >= f.guessesEnd {
		f.guesses = 0
	}
	if f.outOfStep || f.guesses >= maxGuesses {
		f.noteUndecoded()
		return d.resync(s)
	}
	c := s.tagContext(f.id)
	write, sumBits, ok := c.ParseShort(b, &f.latest)
	if ok {
		f.known = true // its handle came from our Hello
		d.noteLead(write.Time)
		return wasteOf(f.add(&arrival{Tag: write, sumBits: uint8(sumBits), drops: d.channel.losses.drops}))
	}
	if f.guesses++; f.guesses == 1 {
		f.guessesEnd = d.clock.mono + guessPeriod
	}
	// Over loopback the cause is an overflow, and the messages behind this one would only use up the guesses.
	if c.Loopback && implied {
		t.lastFrom[source.port()] = 0
	} else if c.Loopback {
		f.outOfStep = true
	}
	f.resyncAfter = 0
	f.noteUndecoded()
	return d.resync(s)
}

func (f *flow) noteUndecoded() {
	if f.last != 0 {
		theFlows().arrivals[f.last].passed = true
	}
}

// takesShortFrom reports whether the peer's messages come from an address.
func (s *socket) takesShortFrom(source *address) bool {
	if s.overLoopback() {
		return source.loopback() && source.port() == s.inbound().peer.Port
	}
	return source.fold() == s.inbound().source
}

// fold is a cheap digest of an internet address.
func (a *address) fold() uint64 { return a.foldIP() + uint64(a.port()) }

func (a *address) foldIP() uint64 {
	high, low := a.ip()
	return (high*31 + low) * 65599
}

// resyncPause is the least time between two Resyncs to one peer, in µs.
const resyncPause = 10_000

// resync tells a stream's peer that a message is missing, unless it has just been told.
func (d *netLayer) resync(s *socket) waste {
	f := s.inbound()
	if d.clock.mono < f.resyncAfter {
		return stale
	}
	f.resyncAfter = d.clock.mono + resyncPause
	if s.unproven() {
		d.challenge(f, &s.remote)
	} else if s.tagged {
		d.sendResync(s)
	}
	return answered
}

func (d *netLayer) sendResync(s *socket) {
	m := tag.Message{Kind: tag.Open, Flags: tag.Resync}
	if f := s.inbound(); f.guesses >= maxGuesses && d.clock.mono < f.guessesEnd {
		m.Flags |= tag.LongOnly
	}
	d.tell(s, &m)
}

// repeatTag answers a Resync.
func (d *netLayer) repeatTag(f *flow, flags tag.Flags) {
	if f.socket == 0 {
		return
	}
	s := socketAt(f.socket)
	h := &s.history
	if s.tagged && h.earlier[0].Seq != 0 {
		d.tell(s, &tag.Message{Kind: tag.Write, Tag: h.earlier[0]})
	}
	h.resyncing, theFlows().lastTo[f.peer.Port] = true, 0
	if flags&tag.LongOnly != 0 {
		h.longUntil = d.clock.mono + guessPeriod
	}
}
