package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// sendStartNotice tells a recorder that a service is starting, if the host has left the roster; see
// abi.StartNoticeFile. If none can be told, the service starts all the same.
func sendStartNotice(folder int64) {
	fd := kernel.Open(folder, abi.StartNoticeFile, 0)
	if fd < 0 {
		return
	}
	var n abi.StartNotice
	whole := kernel.ReadAt(fd, kernel.BytesOf(&n), 0) == int64(len(kernel.BytesOf(&n)))
	kernel.Close(fd)
	if !whole || n.Size > uint32(len(n.Message)) || !kernel.Survives(kernel.SysSocket, kernel.SysSetsockopt, kernel.SysConnect, kernel.SysSendto) {
		return
	}
	for i := range n.Recorders {
		if n.Recorders[i].Size == 0 || tellRecorder(&n.Recorders[i], n.Message[:n.Size]) {
			return
		}
	}
}

func tellRecorder(to *abi.SocketAddress, message []byte) (taken bool) {
	const receiveTimeout, sendTimeout = 20, 21 // the second bounds a connect too
	fd := kernel.Call3(kernel.SysSocket, uintptr(to.Bytes[0]), kernel.SockStream|kernel.OCloexec, 0)
	if fd < 0 {
		return false
	}
	setTimeout(fd, sendTimeout, abi.StartNoticeDial)
	setTimeout(fd, receiveTimeout, abi.StartNoticeAnswer)
	var answer byte
	if kernel.Call3(kernel.SysConnect, uintptr(fd), kernel.Addr(&to.Bytes), uintptr(min(to.Size, uint32(len(to.Bytes))))) == 0 {
		kernel.Call(kernel.SysSendto, uintptr(fd), kernel.Base(message), uintptr(len(message)), kernel.MsgNoSignal, 0, 0)
		kernel.Call3(kernel.SysRead, uintptr(fd), kernel.Addr(&answer), 1)
	}
	kernel.Close(fd)
	return answer == abi.StartNoticeTaken
}

func setTimeout(fd int64, option uintptr, seconds int64) {
	timeout := [2]int64{seconds, 0}
	kernel.Call(kernel.SysSetsockopt, uintptr(fd), kernel.SolSocket, option, kernel.Addr(&timeout), 16, 0)
}
