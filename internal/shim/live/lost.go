package live

import (
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/tag"
)

// Tags are lost on one machine too, when the channel's buffer overflows while its process is stopped or
// behind. A read whose tag is lost must still be stamped after its write, and must not name another.
// The best bound on that write's time is a later tag of the same stream. Without one, it is the present
// by the fastest clock that recent tags have shown.

// losses is what the channel knows for dealing with lost tags.
type losses struct {
	drops     uint32 // the kernel's count for the channel, when it was last looked at
	undecoded uint32 // the short messages of datagrams that followed a loss

	// leads are the most that a tag was ahead of our clock when it came, in this period and the one before.
	leads      [2]int64
	periodEnds int64
}

// dropsOf is how many datagrams the kernel has dropped at a socket.
func dropsOf(fd int64) uint32 {
	const drops = 8
	var memory [drops + 1]uint32
	size := uint32(len(kernel.BytesOf(&memory)))
	kernel.Call(kernel.SysGetsockopt, uintptr(fd), kernel.SolSocket, kernel.SoMemoryInfo, kernel.Addr(&memory), kernel.Addr(&size), 0)
	return memory[drops]
}

// present is the fleet's time. Unlike clock.read, it leaves the reading that the next record will have.
func (d *netLayer) present() int64 { return d.clock.nanos()/1000 + host().ClockOffset }

// noteLead is told the time of each authentic tag.
func (d *netLayer) noteLead(time int64) {
	const period = 10_000_000 // µs
	l := &d.channel.losses
	if d.clock.mono >= l.periodEnds {
		l.leads, l.periodEnds = [2]int64{0, l.leads[0]}, d.clock.mono+period
	}
	if time > d.clock.fleet() {
		if lead := time - d.present(); lead <= host().MaxAhead {
			l.leads[0] = max(l.leads[0], lead)
		}
	}
}

// followLead moves our clock past a write of which nothing is known, except that it has been made.
func (d *netLayer) followLead() {
	l := &d.channel.losses
	if lead := max(l.leads[0], l.leads[1]); lead > 0 {
		d.log.time = max(d.log.time, d.present()+lead+1)
	}
}

// noticeOverflow looks for messages that the kernel has dropped. Any input may be what they were about.
func (d *netLayer) noticeOverflow() {
	c := &d.channel
	if drops := dropsOf(c.fd); drops != c.losses.drops {
		c.losses.drops = drops
		d.followLead()
	}
}

// askForTag asks a writer on this machine to repeat its last tag, and waits briefly for it.
func (d *netLayer) askForTag(s *socket) {
	d.sendResync(s)
	for deadline := d.tagDeadline(); s.tagged && s.inbound().first == 0 && d.awaitTags(deadline); {
		s.nextWrite() // drops a tag whose bytes have been read
	}
}

// followWrites moves our clock past every write that began before an offset.
func (d *netLayer) followWrites(s *socket, end uint64) {
	d.receiveTags()
	t, f := theFlows(), s.inbound()
	for n := f.first; n != 0; n = t.arrivals[n].next {
		a := &t.arrivals[n]
		if d.follow(&a.from, &a.Tag); a.Offset >= end || a.Offset+a.Size >= end && !a.unsure {
			return
		}
	}
	if f.ended != 0 {
		d.follow(&f.peer, &tag.Tag{Time: f.ended})
	} else {
		d.followLead()
	}
}

// mayBeUncorrected reports whether a write may have been refused or cut short without our hearing of it,
// so that the bytes at its place are another's. head is the start of those bytes, or nil.
func (d *netLayer) mayBeUncorrected(s *socket, a *arrival, head []byte) bool {
	overflowed := a.drops != d.channel.losses.drops
	if d.channel.behind && a.next == 0 && !s.distant {
		return true // the correction may be queued behind a flood
	}
	if !a.unsure {
		// Even a write that had room can be cut short, so the last tag before an overflow is in doubt.
		return overflowed && (a.next == 0 || theFlows().arrivals[a.next].drops != a.drops)
	}
	// Its second message is sent before any other, so that one is lost if another has come.
	return overflowed || s.distant || a.next != 0 || a.passed || uint64(len(head)) >= min(a.Size, tag.SumSize) && !a.matches(head)
}

// doubted reports whether a datagram may belong to another tag than the one that match has found for it,
// and if so moves our clock past them all. Equal datagrams are told apart only by their order, so after
// a loss they are in doubt until the socket is next empty. With SO_REUSEPORT, any may have gone to another socket.
func (d *netLayer) doubted(s *socket, found *arrival) bool {
	t, f := theFlows(), s.inbound()
	bit := found.doubtBit()
	f.backlog = f.backlog || f.queued > 1
	lost := f.queued > 1 && (f.doubts&bit != 0 || s.reusesPort || d.dropsAt(s) != f.drops)
	if lost || t.arrivals[f.first].missed != 0 {
		latest, equal := found, 0
		for n := f.first; n != 0; n = t.arrivals[n].next {
			if a := &t.arrivals[n]; a.Sum == found.Sum {
				if equal, lost = equal+1, lost || a.missed != 0; a.Time > latest.Time {
					latest = a
				}
			}
		}
		if lost && equal > 1 {
			f.doubts |= bit
			d.follow(&latest.from, &latest.Tag)
		}
	}
	if f.doubts&bit == 0 {
		return false
	}
	d.follow(&found.from, &found.Tag)
	return true
}

// dropsAt counts the datagrams that a socket has lost, and the tags that it may have.
func (d *netLayer) dropsAt(s *socket) uint32 {
	return dropsOf(int64(s.fd)) + d.channel.losses.drops + d.channel.losses.undecoded
}
