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

// IsLoopback reports whether the address is in 127.0.0.0/8 or is ::1.
func (a *SocketAddress) IsLoopback() bool {
	const inet = 2
	if a.Bytes[0] == inet {
		return a.Bytes[4] == 127
	}
	return [16]byte(a.Bytes[8:24]) == [16]byte{15: 1}
}

// StandingNoticeFile holds a StandingNotice, in the folder of every host that an agent has run on. While that agent is
// down, the host may be removed for its silence. So each recorded process then dates the notice and sends it to a
// recorder: as it starts, and now and then.
const StandingNoticeFile = "standing-notice"

// StandingNoticeEvery is how long after one notice the next is due, in µs, unless an epoch is shorter. An idle process
// sends it only when it next wakes, which it does in each epoch.
const StandingNoticeEvery = 30_000_000

// A StandingNotice is a message with room for a date; see package tag.
type StandingNotice struct {
	Incarnation uint64
	DateAt      uint64 // its offset in the message
	StartNotice
	_ uint32
}
