package live

import (
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/tag"
)

// When a link is cut, TCP sends its bytes again, so their tags must be sent again too. A stream to
// another machine keeps each tag until TCP has had its bytes acknowledged. While TCP is retransmitting,
// those tags are repeated, so that they usually arrive first. The loss may be congestion, so a process repeats only one tag
// in each resendEvery on average: the more are waiting, the less often each is sent. See journal/bugs/N-repeated-tags-flood-a-link.md.
// The Hello of a dial that has had no answer is repeated too, since the listener may have restarted, and may write as soon as it accepts.

const (
	resendAfter  = 100_000 // µs; half of TCP's shortest timeout
	resendEvery  = 10_000
	regreetEvery = 250_000 // µs; a quarter of the time between the first two SYNs
	maxUnacked   = 256     // tags that one stream keeps
	maxResent    = 256     // in one round, which bounds how long that takes
)

// resends lists the streams that have tags to keep.
type resends struct {
	due     int64 // monotonic
	count   int
	stuck   int64 // the sum of the sockets' stuck
	next    int   // where the next round begins
	sockets [maxSockets]int32
}

// keepTag keeps the tag of a write that has been made.
func (d *netLayer) keepTag(s *socket, t *tag.Tag) {
	flows := theFlows()
	if s.unacked.queued >= maxUnacked {
		s.dropAcked()
	}
	if s.unacked.queued < maxUnacked {
		flows.insert(&s.unacked, s.unacked.last, &arrival{Tag: *t})
	}
	d.addResend(s)
}

func (d *netLayer) addResend(s *socket) {
	r := &d.resends
	if r.count == 0 {
		r.due = d.clock.mono + resendAfter
	}
	if !s.resending {
		s.resending, r.sockets[r.count] = true, s.number
		r.count++
	}
}

func (r *resends) setStuck(s *socket, tags int32) {
	r.stuck += int64(tags - s.stuck)
	s.stuck = tags
}

// dropAcked forgets the tags whose bytes the peer's kernel has acknowledged.
func (s *socket) dropAcked() {
	var waiting int32
	kernel.Call3(kernel.SysIoctl, uintptr(s.fd), kernel.BytesUnacked, kernel.Addr(&waiting))
	t, acked := theFlows(), s.sent-min(uint64(waiting), s.sent)
	for s.unacked.first != 0 {
		if a := &t.arrivals[s.unacked.first]; a.Offset+a.Size > acked {
			return
		}
		t.remove(&s.unacked, 0)
	}
}

// retransmitting reports whether TCP's timer has run out since it last had an acknowledgement.
func (s *socket) retransmitting() bool {
	const retransmits, probes = 2, 3 // it probes if the bytes could not even leave
	var info [8]byte
	size := uint32(len(info))
	kernel.Call(kernel.SysGetsockopt, uintptr(s.fd), kernel.SolTCP, kernel.TCPInfo, kernel.Addr(&info), kernel.Addr(&size), 0)
	return info[retransmits] > 0 || info[probes] > 0
}

// untilResend is how long it is until resend has work, in µs.
func (d *netLayer) untilResend() int64 {
	if d.resends.count == 0 {
		return forever
	}
	return d.resends.due - d.clock.mono
}

// resend repeats the tags of the streams that are retransmitting.
func (d *netLayer) resend() {
	r := &d.resends
	if d.untilResend() > 0 {
		return
	}
	r.due = d.clock.mono + resendAfter
	budget := maxResent
	for left := r.count; left > 0 && budget > 0; left-- {
		r.next %= r.count
		s := socketAt(r.sockets[r.next])
		if budget--; s.unacked.first != 0 {
			s.dropAcked()
		}
		greets := s.dialling || d.mustBeKnown(s)
		if greets && s.tagged && d.clock.mono >= max(s.lookAfter, s.dialledAt+regreetEvery) {
			s.lookAfter = d.clock.mono + regreetEvery
			d.tell(s, &tag.Message{Kind: tag.Open})
		}
		if s.unacked.first == 0 && !greets || !s.tagged {
			r.setStuck(s, 0)
			r.count--
			s.resending, r.sockets[r.next] = false, r.sockets[r.count]
			continue
		}
		if r.next++; !s.retransmitting() {
			r.setStuck(s, 0)
			continue
		}
		r.setStuck(s, s.unacked.queued)
		r.due = d.clock.mono + resendEvery
		if d.clock.mono < s.resentAt+r.stuck*resendEvery {
			continue
		}
		s.resentAt = d.clock.mono
		for n := s.unacked.first; n != 0; n = theFlows().arrivals[n].next {
			d.tell(s, &tag.Message{Kind: tag.Write, Tag: theFlows().arrivals[n].Tag})
			budget--
		}
	}
	if budget <= 0 {
		r.due = d.clock.mono + resendEvery
	}
}
