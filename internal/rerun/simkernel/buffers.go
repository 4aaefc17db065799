package simkernel

import (
	"cmp"
	"slices"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// No write waits for room in a rerun, and the room that Linux gives a connection is not recorded. So it is a guess whenever
// a reader leaves more than the least of that room unread, and does not read for a while.

// leastRoom is what a new TCP connection holds with Linux's defaults.
const leastRoom = 128 << 10

// smallestRoom is what one holds with the smallest buffers that a process can ask for.
const smallestRoom = 2 << 10

// fullness is a socket's part in this file. Times are 0 if there is none.
type fullness struct {
	fullAt   int64 // since when it has been that full, with no read
	waitedAt int64 // when a writer may first have begun to wait
	// unknownBuffers says that their sizes were set before the checkpoint, or on the listener, or that the log does not say.
	unknownBuffers bool
}

// hasUsualBuffers reports whether the sizes of the socket's buffers are known to be the kernel's own.
func (s *socket) hasUsualBuffers() bool {
	if s.recorded != nil && s.recorded.Listener != nil && !s.owner.world.network.sockets[s.recorded.Listener].hasUsualBuffers() {
		return false
	}
	return !s.unknownBuffers && s.sendBuffer == 0 && s.receiveBuffer == 0
}

// leastRoom is how many unread bytes s surely holds before a write to it waits.
func (s *socket) leastRoom() int {
	const leastSendBuffer = 16 << 10 // by default; the rest is the reader's
	switch {
	case s.peer != nil && s.peer.sendBuffer == 0 && !s.peer.hasUsualBuffers():
		return smallestRoom
	case !s.hasUsualBuffers():
		return min(s.room(), leastSendBuffer+s.receiveBuffer)
	}
	return min(s.room(), leastRoom)
}

// noteFullness is told that the rerun has written to s, or that s has been read, at a time.
func (s *socket) noteFullness(now int64) {
	least := s.leastRoom()
	if s.fullAt == 0 && s.mostUnread > least {
		s.mostUnread = s.unread()
		if s.mostUnread > least {
			s.fullAt, s.owner.fullSockets = now, append(s.owner.fullSockets, s)
		}
	}
}

// endFullness is told that s is read at a time, or that the rerun ends then.
func (s *socket) endFullness(now int64) {
	if s.fullAt != 0 && now-s.fullAt > baseline.BriefWait {
		s.waitedAt = cmp.Or(s.waitedAt, s.fullAt)
	}
	s.fullAt = 0
}

// doubtFullSockets lists the writers that may have had to wait for p.
func (p *process) doubtFullSockets() {
	for _, s := range slices.Compact(p.fullSockets) {
		if !s.closed {
			s.endFullness(p.world.until)
		}
		if s.waitedAt != 0 && s.peer != nil {
			writer := s.peer.owner
			writer.doubt(writer.seqAt(s.waitedAt), "a connection", tookEveryWrite).dateBy(s.waitedAt)
		}
	}
}

// doubtReader lists a write to the outside that may have had to wait. The recording shows how much that reader takes, and whether it does so at once.
// A copy, and a client that the model plays, read all that they are sent.
func (t *talk) doubtReader(write *abi.Record) {
	room := int64(leastRoom)
	if !t.socket.hasUsualBuffers() {
		room = smallestRoom
	}
	if t.got <= room || t.socket.kind != abi.Stream || t.hasCopy() || t.flight != nil || t.isWired() || t.script.Life == nil {
		return
	}
	t.taken = cmp.Or(t.taken, t.recordedBefore(never))
	isSlow := t.script.WaitedForRoom > t.socket.owner.world.changedAt
	if isSlow || t.got > t.taken+room {
		t.socket.owner.doubt(write.Seq, baseline.Address(t.socket.remote), "it was taken to read at once, though the recording has a write wait for it, or never sends it so much").Remedy = "record that program too"
	}
}
