package simkernel

import (
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// A datagram for a socket that a recorded process has closed is refused. On a Unix socket the call fails. UDP loses
// the datagram, and if the sender is connected, its next read or write after a round trip fails.

// isRefusal reports whether a frame is the news that a datagram was refused.
func isRefusal(f *frame) bool { return f.end && f.result == failure(unix.ECONNREFUSED) }

// destination is the address of a datagram that q sends.
func (s *socket) destination(q *Question) []byte {
	if len(q.Input(1)) > 0 {
		return q.Input(1)
	}
	return s.remote
}

// unixRefuses reports whether s is a Unix socket, and an address is that of a recorded process's datagram socket which is not open.
func (s *socket) unixRefuses(address []byte) bool {
	if s.family != unix.AF_UNIX {
		return false
	}
	found, ours := s.find(address, abi.Datagrams)
	return ours && found == nil
}

// refusalAt is the error for an address at which recorded processes no longer receive. That of a Unix socket may have lost its name.
func (s *socket) refusalAt(address []byte, kind abi.DescriptorType) unix.Errno {
	name, errno, latest := socketName(address), unix.ECONNREFUSED, int64(-1)
	if name == "" {
		return errno
	}
	for _, c := range s.candidates(address, kind) {
		if f := c.owner.disk.files[name]; f != nil && c.owner.last.Time > latest {
			if errno, latest = unix.ECONNREFUSED, c.owner.last.Time; f.gone {
				errno = unix.ENOENT
			}
		}
	}
	return errno
}

// maxDatagram is the most bytes that UDP carries to an address.
func maxDatagram(address []byte) int64 {
	if to, _ := baseline.AddrPort(address); to.Addr().Unmap().Is4() {
		return 65507
	}
	return 65527
}

// ignores reports whether s is a UDP socket that is connected to another port than a sender's. If no
// recorded socket has that address, NAT may lead from it to the sender.
func (s *socket) ignores(sender *socket) bool {
	peer, connected := baseline.AddrPort(s.remote)
	from, _ := baseline.AddrPort(sender.local)
	return connected && peer.Port() != from.Port() && len(s.candidates(s.remote, abi.Datagrams)) > 0
}

// sendError is why the sending of a datagram fails, or 0.
func (s *socket) sendError(q *Question, now int64) unix.Errno {
	refusal := slices.IndexFunc(s.inbox, isRefusal)
	switch {
	case s.family != unix.AF_UNIX && q.Result > maxDatagram(s.destination(q)):
		return unix.EMSGSIZE
	case s.talk != nil:
	case refusal >= 0 && s.inbox[refusal].at <= now:
		s.inbox = slices.Delete(s.inbox, refusal, refusal+1)
		return unix.ECONNREFUSED
	case !s.unixRefuses(s.destination(q)):
	case len(q.Input(1)) > 0:
		return s.refusalAt(q.Input(1), abi.Datagrams)
	default:
		return unix.ECONNREFUSED
	}
	return 0
}

// refuseLater sends a connected UDP socket the news that no socket has the address any more.
func (s *socket) refuseLater(now int64) {
	closed := s.candidates(s.remote, abi.Datagrams)
	if len(closed) == 0 || slices.ContainsFunc(s.inbox, isRefusal) {
		return
	}
	p := s.owner
	if closed[0].owner.Process.Host != p.Process.Host {
		p.assume(baseline.Address(s.remote), "a datagram to its closed port was taken to be refused, as it is unless the network drops that news")
	}
	p.post(s, &frame{at: now + 2*s.latencyTo(closed[0], now), end: true, result: failure(unix.ECONNREFUSED)})
}

// forgetRefusals drops the recorded refusals of the datagrams that a process, which leaves its log at an event, had yet to send.
// Those of an outside server stay, since the model cannot tell when that one is closed.
func (s *socket) forgetRefusals(seq uint64) {
	if len(s.recorded.Refusals) == 0 || len(s.candidates(s.remote, abi.Datagrams)) == 0 {
		return
	}
	s.inbox = slices.DeleteFunc(s.inbox, func(f *frame) bool { return isRefusal(f) && s.recorded.Refusals[f.event] >= seq })
}
