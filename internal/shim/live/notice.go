package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// sendStartNotice tells a recorder that a service is starting, if the host has left the roster; see
// abi.StartNoticeFile. If none can be told, the service starts all the same.
func sendStartNotice(folder int64) (left bool) {
	fd := kernel.Open(folder, abi.StartNoticeFile, 0)
	if fd < 0 {
		return false
	}
	var n abi.StartNotice
	whole := kernel.ReadAt(fd, kernel.BytesOf(&n), 0) == int64(len(kernel.BytesOf(&n)))
	kernel.Close(fd)
	if whole && n.Size <= uint32(len(n.Message)) && kernel.SurvivesDialling() {
		tellRecorders(&n, kernel.Timespec{Sec: abi.StartNoticeWait})
	}
	return true
}

// A noticeCall is a connection to a recorder, in the form that poll takes. It is over once fd is negative.
type noticeCall struct {
	fd          int32
	events, got uint16
}

// tellRecorders sends the notice to all the recorders at once. It returns when one has taken it, when all
// have failed, or when the time is up. A recorder that is only slow stores the notice all the same.
func tellRecorders(n *abi.StartNotice, timeLeft kernel.Timespec) (taken bool) {
	var calls [len(n.Recorders)]noticeCall
	open := 0
	for i := range calls {
		if calls[i] = callRecorder(&n.Recorders[i]); calls[i].fd >= 0 {
			open++
		}
	}
	for open > 0 && !taken {
		// The kernel takes the time that it waited off timeLeft.
		ready := kernel.Call(kernel.SysPpoll, kernel.Addr(&calls), uintptr(len(calls)), kernel.Addr(&timeLeft), 0, 0, 0)
		if ready <= 0 && ready != -kernel.EINTR {
			break
		}
		for i := 0; i < len(calls) && ready > 0; i++ {
			c := &calls[i]
			if c.got == 0 {
				continue
			}
			if c.events == kernel.PollOut && kernel.Call(kernel.SysSendto, uintptr(c.fd), kernel.Addr(&n.Message), uintptr(n.Size), kernel.MsgNoSignal, 0, 0) > 0 {
				c.events = kernel.PollIn
				continue
			}
			var answer [1]byte
			taken = taken || kernel.Read(int64(c.fd), answer[:]) == 1 && answer[0] == abi.StartNoticeTaken
			kernel.Close(int64(c.fd))
			c.fd = -1
			open--
		}
	}
	for _, c := range calls {
		if c.fd >= 0 {
			kernel.Close(int64(c.fd))
		}
	}
	return taken
}

// callRecorder begins to connect.
func callRecorder(to *abi.SocketAddress) noticeCall {
	if to.Size == 0 {
		return noticeCall{fd: -1}
	}
	fd := kernel.Call3(kernel.SysSocket, uintptr(to.Bytes[0]), kernel.SockStream|kernel.ONonblock|kernel.OCloexec, 0)
	if fd < 0 {
		return noticeCall{fd: -1}
	}
	if err := kernel.Call3(kernel.SysConnect, uintptr(fd), kernel.Addr(&to.Bytes), uintptr(min(to.Size, uint32(len(to.Bytes))))); err != 0 && err != -kernel.EINPROGRESS {
		kernel.Close(fd)
		return noticeCall{fd: -1}
	}
	return noticeCall{fd: int32(fd), events: kernel.PollOut}
}
