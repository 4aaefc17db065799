package abi

// StartNoticeFile is in the folder of a host whose agent has stopped with no service running, and so
// leaves the roster. It holds a StartNotice. A process that finds it sends the message to every recorder,
// and waits until one answers with StartNoticeTaken. The host is then awaited again.
//
// A process looks for the file AFTER it has left its trace in the folder, and the agent looks for traces
// AFTER it has written the file. So one of them sends the notice.
const StartNoticeFile = "start-notice"

// StartNoticeTaken is the first byte of the answer of a recorder that has stored the notice.
const StartNoticeTaken = 22

// StartNoticeWait is how long a process waits for that answer in all, in seconds.
const StartNoticeWait = 2

// A StartNotice is a message that the agent has signed, and where to send it by TCP.
type StartNotice struct {
	Recorders [7]SocketAddress // up to the first that is empty
	Size      uint32
	Message   [2048]byte
}

// A SocketAddress is an internet address as the kernel lays it out.
type SocketAddress struct {
	Size  uint32
	Bytes [28]byte
}
