package live

import (
	"reprise.dev/reprise/internal/shim/tag"
)

// A dialler's Hello may be a replay, sent by someone who then connects from the same address and port. A
// flow refuses those of its own earlier connections, but there may be none: the process has restarted, the
// flow's place has been taken, or the Hello never came. Where that cannot be ruled out, the flow is
// unproven until the dialler has returned a fresh number. Until then its reads follow the tags' times,
// and name no write.

// isRecent reports whether another machine's clock could have shown a time within the last few seconds.
func (d *netLayer) isRecent(time int64) bool { return time > d.present()-2*host().MaxAhead }

// replayable is the latest Since of any Hello that could be replayed once f is gone.
func (f *flow) replayable() int64 {
	if f.accepted != 0 && !f.proven {
		return max(f.floor, f.since, f.accepted+host().ClockOffset+host().MaxAhead)
	}
	return max(f.floor, f.since)
}

// weighHello decides whether the first Hello of a dialler is fresh, and challenges it if that is in doubt.
func (d *netLayer) weighHello(f *flow, h *tag.Hello, source *address) {
	f.ofThisLife = h.Proof == tag.Life(d.log.process) || h.Since > d.born+host().ClockOffset+host().MaxAhead
	f.proven = f.ofThisLife && h.Since > max(f.floor, theFlows().floor) && d.isRecent(h.Since)
	if f.proven || f.ofThisLife && source.loopback() || f.socket != 0 {
		return // join decides the rest
	}
	// The answer then takes no longer than the handshake and the first bytes do.
	d.challenge(f, source)
}

// unproven reports whether an accepted connection has a Hello that may be a replay.
func (s *socket) unproven() bool {
	return s.flow != 0 && s.inbound().peer.Process != 0 && !s.inbound().proven
}

func (d *netLayer) challenge(f *flow, to *address) {
	if t := theFlows(); f.challenge == 0 {
		t.challenges++
		f.challenge = tag.Life(tag.Hash(host().Secret, tag.ForChallenge, d.log.process+t.challenges, nil))
	}
	m := tag.Message{Kind: tag.Challenge, Flow: reversed(f.id), Hello: tag.Hello{Conn: f.conn, Proof: f.challenge}}
	d.sendTag(&m, to, uint64(f.peer.Port))
}

// takeChallenge answers a challenge, or takes the answer to one.
func (d *netLayer) takeChallenge(m *tag.Message, f *flow) waste {
	s := socketAt(f.socket)
	switch {
	case m.Flags&tag.Dialler == 0 && f.socket != 0:
		answer := tag.Message{Kind: tag.Challenge, Flags: tag.Dialler, Flow: s.outID, Hello: tag.Hello{Conn: f.conn, Proof: m.Hello.Proof}}
		d.sendTag(&answer, &s.remote, s.tagPorts)
		return answered
	case f.proven || f.challenge == 0 || m.Hello.Proof != f.challenge:
		return stale
	}
	f.proven = true
	if f.socket != 0 {
		d.join(s)
	}
	return useful
}
