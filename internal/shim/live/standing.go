package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
	"reprise.dev/reprise/internal/shim/tag"
)

// While its agent is down, a process tells a recorder now and then that it runs; see abi.StandingNoticeFile.
// Once the service has begun nothing may wait, so a call takes two steps: it connects, and a little later
// it sends the notice and closes.

type standingCalls struct {
	allowed bool  // no seccomp filter forbids them
	began   int64 // by the fleet's clock, once any start notice had been sent
	checks  int64 // the agent's count of its checks, at the last look
	due     int64 // of the next step, by the monotonic clock
	fd      int64 // the connection, or 0
	turn    int   // which recorder is called next
	notice  abi.StandingNotice
}

// In µs.
const (
	standingEvery   = abi.StandingNoticeEvery
	standingConnect = 500_000
	standingAtStart = 250_000 // a starting process does wait, since it may end soon
)

// openStandingCalls sends the notice if the process starts with no agent. If its host has left, it sends the start
// notice instead, which this one must not overtake.
func (d *driver) openStandingCalls() {
	s, left := &d.standing, sendStartNotice(d.folder)
	s.allowed = kernel.SurvivesDialling()
	d.clock.read()
	s.began = d.clock.fleet()
	s.checks, s.due = d.alive.checks(d.path.keys(d.folder)), d.clock.mono+min(host().Epoch, standingEvery)
	if !left && s.allowed && s.checks == 0 && d.readStandingNotice() {
		tellRecorders(&s.notice.StartNotice, kernel.Timespec{Nsec: standingAtStart * 1000})
	}
}

// beforeCall comes before each system call of the service. A filter that it installs may kill for a call.
func (s *standingCalls) beforeCall(c *port.Call) {
	const seccomp, setSeccomp = 317, 22
	if c.Op == seccomp || c.Op == kernel.SysPrctl && c.Args[0] == setSeccomp {
		s.allowed = false
	}
}

// readStandingNotice reads the notice and dates it. It reports whether there is one that this process can send.
func (d *driver) readStandingNotice() bool {
	n := &d.standing.notice
	fd := kernel.Open(d.folder, abi.StandingNoticeFile, 0)
	if fd < 0 {
		return false
	}
	whole := kernel.ReadAt(fd, kernel.BytesOf(n), 0) == int64(len(kernel.BytesOf(n)))
	kernel.Close(fd)
	if !whole || n.Size > uint32(len(n.Message)) || n.DateAt > uint64(len(n.Message)-tag.DateSize) {
		return false
	}
	for i := range n.Recorders {
		if to := &n.Recorders[i]; to.IsLoopback() && ring().Network != host().Network { // something else may listen there
			to.Size = 0
		}
	}
	tag.PutDate(n.Message[n.DateAt:], host().Secret, n.Incarnation, d.standing.began, d.clock.fleet())
	return true
}

// untilStandingCall is how long it is until a call's second step, in µs. The first is taken at any wakeup.
func (d *driver) untilStandingCall() int64 {
	if d.standing.fd == 0 {
		return 1<<63 - 1
	}
	return d.standing.due - d.clock.mono
}

// keepStandingCalls takes the next step, if it is due.
func (d *driver) keepStandingCalls() {
	s := &d.standing
	if !d.begun || d.clock.mono < s.due {
		return
	}
	s.due = d.clock.mono + min(host().Epoch, standingEvery)
	if s.fd != 0 {
		if s.allowed {
			kernel.Call(kernel.SysSendto, uintptr(s.fd), kernel.Addr(&s.notice.Message), uintptr(s.notice.Size), kernel.MsgNoSignal, 0, 0)
		}
		d.drop(s.fd)
		s.fd = 0
		return
	}
	before := s.checks
	s.checks = d.alive.checks(d.unseen.keys)
	if !s.allowed || s.checks != 0 && s.checks != before || !d.readStandingNotice() { // a frozen agent keeps its lock
		return
	}
	for range len(s.notice.Recorders) {
		s.turn = (s.turn + 1) % len(s.notice.Recorders)
		if call := callRecorder(&s.notice.Recorders[s.turn]); call.fd >= 0 {
			s.fd, s.due = d.keep(int64(call.fd)), d.clock.mono+standingConnect
			return
		}
	}
}
