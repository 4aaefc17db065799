package live

import (
	"reprise.dev/reprise/internal/shim/faultmatch"
	"reprise.dev/reprise/internal/shim/tag"
)

// A connection's first bytes can come from another machine before its Hello has, or before that is proven. Its client
// has tagged it, so no agent reports the traffic as untagged, and a fault that names the client would spare it unnoticed.
//
// Invariant: while such a fault is in force, those bytes are judged as their sender's, or else the fault fails once a Hello comes.
// The client repeats its Hello, and the server holds the bytes while one is due from that machine.

// helloPatience is how long both do so, in µs.
const helloPatience = 2_000_000

// sender is who a fault takes the peer of s for. A Hello that may be a replay will do, since it only exposes the replayer to faults.
func (s *socket) sender() tag.Hello {
	if s.unproven() {
		return theFlows().helloOf(&s.inbound().peer)
	}
	return s.peer
}

// mustBeKnown reports whether a client has yet to hear that its server knows it, though a fault may depend on that.
func (d *netLayer) mustBeKnown(s *socket) bool {
	return s.dialled && s.tagged && s.flow != 0 && s.peer.Process == 0 && d.clock.mono-s.dialledAt < helloPatience && d.planNamesSenders()
}

// holdsForHello is asked before bytes with no sender are judged as an outsider's. It reports whether it has answered the read instead.
func (d *netLayer) holdsForHello(x *exchange, s *socket, form faultmatch.Form) bool {
	const recheck = 10_000 // µs
	now := d.clock.fleet()
	if s.flow == 0 || !s.distant || s.inbound().stopped || !d.faults.NeedsSender(now, form, nil) {
		return false
	}
	f := s.inbound()
	due := !s.dialled && d.clock.mono-f.accepted < helloPatience && theFlows().expectedBy(s, f.accepted, d.clock.mono)
	if due && (s.watched() || s.loop.mayMute()) && d.answerEmpty(x, s, onItsWay) {
		d.holdUntil(s, now+recheck)
		return true
	}
	f.sparedAt, f.sparedForm = now, form
	return false
}

// expectedBy reports whether a process at the address of s's peer had begun to connect to its listener by a time, and has not greeted us since.
func (t *flows) expectedBy(s *socket, by, now int64) bool {
	for i := range t.diallers {
		if d := &t.diallers[i]; d.listener == s.listenerID && d.ip == s.remote.foldIP() && now < d.until && d.until-diallingTTL <= by {
			return true
		}
	}
	return false
}

// reviewSpared is given each Hello, and the flow between its addresses, which may be nil or closed.
func (d *netLayer) reviewSpared(f *flow, h *tag.Hello) {
	if f == nil || f.sparedAt == 0 || h.Since > f.sparedAt { // or else it is of a later connection
		return
	}
	hello := theFlows().helloOf(&h.Sender)
	from := partyOf(&hello)
	if rule := d.faults.FailSparing(f.sparedAt, f.sparedForm, &from); rule != 0 {
		ring().Ungreeted = rule
	}
	f.sparedAt = 0
}
