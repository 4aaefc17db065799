package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// This file is the client's side of what meet.go tells. A connection that lands on a recorded
// listener's own port is outside for life, so a TCP dial takes up to four steps to avoid that:
//
//  1. It dials the companion.
//  2. If that fails, it scouts: it dials the listener's own port, to learn when that can be reached.
//  3. The companion opens before that port, so it should answer too now, if it was only restarting
//     or behind a cut link. The scout is reset, and the companion is dialled once more.
//  4. If that fails, a firewall or a stale entry is to blame, and the own port is dialled for good.
//
// Later dials to that address go from the first step to the last, until the companion answers or
// the own port fails too. The process sees one handshake throughout.

func (d *driver) connect(x *exchange, s *socket) {
	r := &x.record
	s.target = addressAt(x.call.Args[1], x.call.Args[2])
	if s.kind != stream || s.dialled {
		d.run(x)
		return
	}
	entry, recorded := d.lookUp(s, &s.target)
	if !recorded {
		// A recorded listener may have opened since we looked, as when two services start together.
		// Its entry is there before its port, so a second look tells. Left so, the connection would
		// count as outside for life.
		if r.Result = d.stage.Run(); s.target.internet() && r.Result == -kernel.EINPROGRESS {
			entry, recorded = d.lookUp(s, &s.target)
		}
		if recorded = recorded && entry.Companion != 0; recorded {
			s.dissolve()
		}
	}
	switch {
	case !recorded:
	case s.family == kernel.FamilyUnix:
		r.Result = d.dialUnix(s, &entry)
	case entry.Companion != 0:
		slot, sum := d.sockets.slotOf(&s.target)
		s.mayScout = *slot != sum
		r.Result = s.dialCompanion(uint16(entry.Companion))
	default:
		r.Result = d.stage.Run()
	}
	s.connected, s.dialling = r.Result == 0, r.Result == -kernel.EINPROGRESS
	s.dialled = s.connected || s.dialling
	s.tagged = s.tagged && s.dialled
	s.describe(r)
	d.clock.read()
}

func (s *socket) dialCompanion(port uint16) int64 {
	companion := s.target
	companion.setPort(port)
	// If a firewall swallows the companion's port, give up on it in seconds, not minutes.
	kernel.SetOption(int64(s.fd), kernel.SolTCP, kernel.TCPSynCount, 1)
	s.tagged, s.port = true, s.target.port()
	if result := companion.call(kernel.SysConnect, int64(s.fd)); result == 0 || result == -kernel.EINPROGRESS {
		return result
	}
	return s.fallBack()
}

// slotOf is an address's place among the walled, and what that holds if it is one of them.
func (ss *sockets) slotOf(a *address) (slot *uint32, sum uint32) {
	sum = kernel.CRC(0, a.bytes[:a.size])
	return &ss.walled[sum%uint32(len(ss.walled))], sum
}

func (d *driver) dialUnix(s *socket, entry *abi.Listener) int64 {
	name := markOfFleet()
	name.AddHex(s.conn, 16)
	own := addressAt(name.C(), uintptr(len(name.Bytes())))
	s.tagged = own.call(kernel.SysBind, int64(s.fd)) == 0
	result := s.target.call(kernel.SysConnect, int64(s.fd))
	if after, ok := d.lookUp(s, &s.target); s.tagged && result == 0 && (!ok || after.Process != entry.Process) {
		// The address changed hands as we dialled, so we cannot know who answered.
		return -kernel.ECONNREFUSED
	}
	return result
}

// dissolve resets a TCP connection or gives up an attempt at one, and leaves the socket as new.
func (s *socket) dissolve() {
	fd := int64(s.fd)
	kernel.Option(fd, kernel.SolSocket, kernel.SoError)
	(&address{size: 16}).call(kernel.SysConnect, fd) // an address of no family
	kernel.Option(fd, kernel.SolSocket, kernel.SoError)
}

// fallBack dials the address that the process asked for: as a scout, or else as an outside peer.
func (s *socket) fallBack() int64 {
	const defaultSynCount = 6
	fd := int64(s.fd)
	s.dissolve()
	kernel.SetOption(fd, kernel.SolTCP, kernel.TCPSynCount, defaultSynCount)
	result := s.target.call(kernel.SysConnect, fd)
	s.scouting, s.mayScout = s.mayScout && result == -kernel.EINPROGRESS, false
	s.tagged = s.scouting // while it counts as tagged, the process can neither read nor write it
	return result
}

// noticeDial follows a handshake, and returns the Wakeup that the process should get.
func (d *driver) noticeDial(s *socket, e kernel.EpollEvent, bits abi.Wakeup) abi.Wakeup {
	failed := e.Events&kernel.PollErr != 0
	slot, sum := d.sockets.slotOf(&s.target)
	switch {
	case !failed && bits&abi.Writable == 0:
		return 0
	case s.scouting && !failed:
		s.scouting, s.tagged = false, false
		// The address may have changed hands meanwhile, and its companion with it.
		if entry, ok := d.lookUp(s, &s.target); ok && entry.Companion != 0 {
			*slot = sum // until the companion answers
			if s.dissolve(); s.dialCompanion(uint16(entry.Companion)) == -kernel.EINPROGRESS {
				return 0
			}
			failed = true
		}
	case s.scouting:
		s.scouting, s.tagged = false, false
	case s.tagged && failed:
		if s.fallBack() == -kernel.EINPROGRESS {
			return 0
		}
	case (s.tagged || failed) && *slot == sum:
		*slot = 0
	}
	s.dialling, s.connected, s.out.wanted = false, !failed, false
	s.hungUp = e.Events&(kernel.PollReadHup|kernel.PollHup) != 0
	return bits
}
