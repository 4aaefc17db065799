package live

import "reprise.dev/reprise/internal/shim/kernel"

// A loopEntry is a socket's entry in an epoll set of the service's own. While a fault or a simulated link holds the socket's
// input, the entry is muted. Otherwise a level-triggered loop would spin, and an edge-triggered one would never be told again.
//
// Any change arms a one-shot entry, and the service may count on its being disarmed. So that is muted only as the service
// arms it, and for output too.
type loopEntry struct {
	epoll, fd int32
	event     kernel.EpollEvent // as the service gave it
	present   bool
	unfit     bool // it cannot be changed and put back without the service noticing
	muted     bool
}

const (
	epollModify    = 3
	epollExclusive = 1 << 28
	epollOneShot   = 1 << 30
	epollInput     = kernel.PollIn | kernel.PollUrgent | kernel.PollReadHup | 0x40 // with EPOLLRDNORM
)

func (d *fileLayer) epollCtl(x *exchange) {
	epoll, op, fd := int32(x.call.Args[0]), int32(x.call.Args[1]), int32(x.call.Args[2])
	s := d.socketOf(fd)
	if s == nil {
		d.run(x)
		return
	}
	var asked kernel.EpollEvent
	mutes := false
	if op != kernel.EpollDelete && d.stage.Args[3] != 0 {
		staged := kernel.At[kernel.EpollEvent](d.stage.Args[3])
		asked = *staged
		mutes = s.held && asked.Events&epollOneShot != 0 && !s.loop.unfit && !s.loop.differs(epoll, fd)
		if mutes {
			staged.Events = epollOneShot
		}
	}
	d.run(x)
	s.polled = true
	switch e := &s.loop; {
	case x.record.Result != 0:
	case e.differs(epoll, fd):
		e.unmute()
		e.unfit = true
	case op == kernel.EpollDelete:
		e.present, e.muted = false, false
	default: // the kernel reports the entry afresh, and the read that follows mutes it again
		e.epoll, e.fd, e.event, e.present, e.muted = epoll, fd, asked, true, mutes
	}
}

func (e *loopEntry) differs(epoll, fd int32) bool {
	return e.present && (e.epoll != epoll || e.fd != fd)
}

func (e *loopEntry) oneShot() bool { return e.event.Events&epollOneShot != 0 }

// mayMute reports whether the loop can be made to wait for its input. Errors cannot be muted,
// and a loop that has been told of the peer's close may give up what it cannot read at once.
func (e *loopEntry) mayMute() bool {
	told := uint16(e.event.Events & kernel.PollReadHup)
	if e.muted {
		told = 0
	}
	return e.present && !e.unfit && kernel.Poll(int64(e.fd), told, 0) == 0
}

func (e *loopEntry) mute() {
	if e.present && !e.unfit && !e.muted && !e.oneShot() {
		e.muted = e.modify(e.event.Events&^epollInput) == 0
	}
}

func (e *loopEntry) unmute() {
	// Only an error can have disarmed a muted one-shot entry.
	if e.muted && (!e.oneShot() || kernel.Poll(int64(e.fd), 0, 0) == 0) {
		e.modify(e.event.Events)
	}
	e.muted = false
}

func (e *loopEntry) rearm() {
	if e.present && !e.unfit && !e.muted && !e.oneShot() {
		e.modify(e.event.Events)
	}
}

func (e *loopEntry) modify(events uint32) int64 {
	event := e.event
	event.Events = events
	op := uintptr(epollModify)
	if events&epollExclusive != 0 { // the kernel refuses to change such an entry
		kernel.Call(kernel.SysEpollCtl, uintptr(e.epoll), kernel.EpollDelete, uintptr(e.fd), 0, 0, 0)
		op = kernel.EpollAdd
	}
	return kernel.Call(kernel.SysEpollCtl, uintptr(e.epoll), op, uintptr(e.fd), kernel.Addr(&event), 0, 0)
}
