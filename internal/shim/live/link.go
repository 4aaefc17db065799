package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/tag"
)

// The stand-in runs several clusters on one machine, without root. It has no way to slow the
// kernel's loopback, so the receiver holds each frame until a long link would have brought it.

// hold reports whether a frame is still on its way, and if so arranges a Wakeup for it.
func (d *driver) hold(s *socket, from *tag.Hello, t *tag.Tag) bool {
	const recheck = 20_000 // µs between looks at a link that is cut
	link, now := host().Links[from.Cluster%abi.MaxClusters], d.clock.fleet()
	switch {
	case link.Cut != 0:
		s.heldTil = now + recheck
	case link.Delay > 0 && now < t.Time+link.Delay && t.Time-now <= host().MaxAhead:
		s.heldTil = t.Time + link.Delay
	default:
		return false
	}
	if ss := &d.sockets; !s.held {
		s.held, ss.held[ss.heldSize] = true, s.number
		ss.heldSize++
	}
	return true
}

// untilRelease is how long until a held frame arrives, in µs.
func (d *driver) untilRelease() int64 {
	ss, wait := &d.sockets, int64(forever)
	for _, number := range ss.held[:ss.heldSize] {
		wait = min(wait, ss.all[number].heldTil-d.clock.fleet())
	}
	return wait
}

// release wakes the readers of frames that have arrived.
func (d *driver) release() {
	ss := &d.sockets
	for i := ss.heldSize - 1; i >= 0 && !d.poller.full(); i-- {
		s := &ss.all[ss.held[i]]
		if s.heldTil > d.clock.fleet() {
			continue
		}
		ss.heldSize--
		s.held, ss.held[i] = false, ss.held[ss.heldSize]
		if s.watched && (s.kind == datagram || s.tagged && d.advance(s)) {
			d.poller.wake(s.fd, abi.Readable)
		}
	}
}
