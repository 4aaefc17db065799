package simkernel

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A connection that was in a listener's backlog at a crash has no other end in the record, and neither has one that was
// accepted and had no tags. If the change cures the crash, the first must be dialled again. The second must not be, or
// its request would be served twice. Where the record cannot tell which it was, the recorded end stands and is listed.

// longestBacklog is how long a connection is taken to wait to be accepted, in µs.
const longestBacklog = 1_000_000

// clockError is how much earlier than a dial its accept may be stamped, in µs.
const clockError = 250_000

// diedInBacklog reports whether s, which has no known other end, was dialled just before one of its address's listeners closed,
// and was never accepted. Only the listeners that the change has reached count.
func (s *socket) diedInBacklog(listeners []*socket, dialled int64) bool {
	closedSoon := func(l *socket) bool {
		return l.owner.leftLog && l.recorded != nil && l.recorded.OpenAt(dialled) && !l.recorded.OpenAt(dialled+longestBacklog)
	}
	switch o := s.recorded; {
	case !slices.ContainsFunc(listeners, closedSoon):
		return false
	case o.Refused:
		return o.DialErr == unix.ECONNRESET || o.DialErr == unix.ECONNREFUSED
	case wasAnswered(o):
		return false
	}
	since := cmp.Or(s.recorded.OpenedAt, dialled) - clockError
	return !slices.ContainsFunc(listeners, func(l *socket) bool { return l.recorded != nil && s.mayBeAcceptedBy(l.recorded, since) })
}

// wasAnswered reports whether the recording read any bytes from a connection with no known other end.
func wasAnswered(o *baseline.Opening) bool {
	return slices.ContainsFunc(o.Exchanges, func(x *baseline.Exchange) bool { return len(x.Answers) > 0 && x.Answers[0].Result > 0 })
}

// mayBeAcceptedBy reports whether a listener accepted, after a time, a connection that may be the other end of s.
func (s *socket) mayBeAcceptedBy(listener *baseline.Opening, since int64) bool {
	own, _ := baseline.AddrPort(s.recorded.Local)
	comparable := s.keepsAddressAt(listener.Life)
	return slices.ContainsFunc(listener.Life.Openings, func(o *baseline.Opening) bool {
		client, known := baseline.AddrPort(o.Remote)
		return o.Listener == listener && o.Peer == nil && o.OpenedAt > since && (!comparable || !known || client == own)
	})
}

// keepsAddressAt reports whether a server is known to see s's own address, and not one that NAT has translated.
func (s *socket) keepsAddressAt(server *baseline.Life) bool {
	own, known := baseline.AddrPort(s.recorded.Local)
	to, _ := baseline.AddrPort(s.recorded.Remote)
	if !known || own.Addr().IsLoopback() || own.Addr() == to.Addr() {
		return known
	}
	return slices.ContainsFunc(server.Openings, func(o *baseline.Opening) bool {
		client, _ := baseline.AddrPort(o.Remote)
		return o.Listener != nil && client.Addr() == own.Addr()
	})
}

// reportsEnd reports whether a recorded answer tells the process that the other end of s has closed.
func (s *socket) reportsEnd(r *abi.Record) bool {
	if r.Op == kernel.SysGetsockopt {
		return s.recorded != nil && s.recorded.Refused && s.recorded.DialErr == unix.ECONNRESET
	}
	return r.Result == failure(unix.ECONNRESET) || r.Result == failure(unix.EPIPE) || baseline.IsRead(r.Op) && r.Result == 0
}

// doubtRecordedEnd lists the end of a connection with no known other end, if the change has reached a process that may have held that.
func (s *socket) doubtRecordedEnd() {
	p := s.owner
	if !p.world.changed || s.talk != nil && len(s.talk.peers) == 0 {
		return
	}
	seq, now := p.seq, p.last.Time
	p.deferredOp(now, func() {
		var peers []*process
		if s.talk != nil {
			peers = s.talk.peers
		} else {
			for _, l := range s.candidates(s.remote, abi.Listening) {
				peers = append(peers, l.owner)
			}
		}
		for _, peer := range peers {
			if peer.leftLog && !peer.omitted && peer.departure.Time.UnixMicro() <= now && !(peer.dead && peer.killedAsRecorded()) {
				p.doubt(seq, peer.Process.Name, "their connection ended as in the recording, whatever that process did in the rerun; it had no tags, or had not been accepted")
			}
		}
	})
}
