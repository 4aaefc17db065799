package live

import (
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// A record holds at most port.MaxPayload bytes, and a longer call on a socket is made shorter. That would
// split or truncate a packet, so a call that may move a longer one is made whole, in a hole.

// longPacket reports whether it has answered x, which has more payload than a record can hold.
func (d *netLayer) longPacket(x *exchange) bool {
	fd, s := int64(x.record.FD), d.socketOf(x.record.FD)
	if x.shape.Traits&port.OnFD == 0 || s == nil && x.shape.Long { // long.go makes those whole
		return false
	}
	if kernel.Option(fd, kernel.SolSocket, kernel.SoDomain) != kernel.FamilyUnix || kernel.Option(fd, kernel.SolSocket, kernel.SoType) == kernel.SockStream {
		return false
	}
	switch {
	case x.shape.Traits&port.Gives != 0:
	case kernel.Poll(fd, kernel.PollIn|kernel.PollReadHup, 0) != 0:
		if !beginsWithLongPacket(fd) {
			return false
		}
	case flagsOf(x)&kernel.MsgDontWait != 0 || !d.mayWait(x):
		x.record.Result = -kernel.EAGAIN // a read now could find one that has just come
		return true
	}
	var cause kernel.Text
	cause.Add("a packet on a Unix socket may be longer than 1 MiB")
	d.lose(&cause)
	if s != nil {
		d.stopCounting(s)
	}
	x.shape.Traits, x.shape.Long = x.shape.Traits&^port.Modelled, false
	d.unmodelled(x)
	return true
}

func beginsWithLongPacket(fd int64) bool {
	var queued int32
	kernel.Call3(kernel.SysIoctl, uintptr(fd), kernel.BytesQueued, kernel.Addr(&queued))
	const measure = kernel.MsgPeek | kernel.MsgTruncated | kernel.MsgDontWait
	return queued > port.MaxPayload && kernel.Call(kernel.SysRecvfrom, uintptr(fd), 0, 0, measure, 0, 0) > port.MaxPayload
}

// skipsPacket reports whether x, which has no room, discards a packet or returns its size. A plain read returns without looking.
func (s *socket) skipsPacket(x *exchange) bool {
	op := x.call.Op
	return s.packets && x.shape.Room == 0 && (op == kernel.SysRecvfrom || op == kernel.SysRecvmsg) && flagsOf(x)&(kernel.MsgPeek|kernel.MsgTruncated) != kernel.MsgPeek
}
