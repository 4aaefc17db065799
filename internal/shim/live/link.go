package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/tag"
)

// The stand-in runs several clusters on one machine, without root. It has no way to slow the
// kernel's loopback, so the receiver leaves each write unread until a long link would have brought it.

func hasLinks() bool { return host().Links != [abi.MaxClusters]abi.Link{} }

// mayHold reports whether there are simulated links, and whether the process would hear of a release.
func (s *socket) mayHold() bool {
	return hasLinks() && (s.watched() && !s.polled || s.loop.mayMute())
}

// heldStream reports whether a stream's next bytes are still on their way.
func (d *netLayer) heldStream(s *socket) bool {
	if s.flow == 0 || !s.mayHold() || s.queued() == 0 {
		return false
	}
	if a, _ := d.findWrite(s); a != nil {
		return d.hold(s, &a.from, a.Time)
	}
	return s.peer.Process != 0 && d.hold(s, &s.peer.Sender, 0)
}

// hold reports whether what was sent at a time is still on its way, and if so arranges a Wakeup for it.
func (d *netLayer) hold(s *socket, from *tag.Sender, sent int64) bool {
	const recheck = 20_000 // µs between looks at a link that is cut
	link, now := host().Links[from.Cluster%abi.MaxClusters], d.clock.fleet()
	switch {
	case link.Cut != 0:
		d.holdUntil(s, now+recheck)
	case link.Delay > 0 && now < sent+link.Delay && sent-now <= host().MaxAhead:
		d.holdUntil(s, sent+link.Delay)
	default:
		return false
	}
	return true
}

// holdUntil has s looked at again no later than a time.
func (d *netLayer) holdUntil(s *socket, time int64) {
	if ss := &d.sockets; !s.held {
		s.held, s.heldTil, ss.held[ss.heldSize] = true, time, s.number
		ss.heldSize++
	}
	s.heldTil = min(s.heldTil, time)
	s.loop.mute()
}

// untilRelease is how long until a held frame arrives, in µs.
func (d *netLayer) untilRelease() int64 {
	ss, wait := &d.sockets, int64(forever)
	for _, number := range ss.held[:ss.heldSize] {
		wait = min(wait, socketAt(number).heldTil-d.clock.fleet())
	}
	return wait
}

// release acts for the sockets whose time has come.
func (d *netLayer) release() {
	ss := &d.sockets
	for i := ss.heldSize - 1; i >= 0 && !d.poller.full(); i-- {
		s := socketAt(ss.held[i])
		if s.heldTil > d.clock.fleet() {
			continue
		}
		ss.heldSize--
		s.held, ss.held[i] = false, ss.held[ss.heldSize]
		if s.kind == stream && d.heldStream(s) {
			continue
		}
		if s.loop.unmute(); !s.watched() {
			continue
		}
		switch {
		case s.descriptors > 1:
			d.rearmCopies(s)
		case s.hungUp: // writeStream may have held back an error
			d.poller.wake(s.fd, abi.Readable|abi.Writable)
		default:
			d.poller.wake(s.fd, abi.Readable)
		}
	}
}

// rearmCopies wakes each of a socket's descriptors. It goes through the kernel, since one Poll may not hold them all.
func (d *netLayer) rearmCopies(s *socket) {
	for fd, left := int32(0), s.descriptors; fd < maxFiles && left > 0; fd++ {
		if d.files[fd].socket == s.number {
			d.poller.rearm(fd)
			left--
		}
	}
}
