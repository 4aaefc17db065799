package simkernel

import (
	"cmp"
	"slices"
)

// No write waits for room in a rerun, and the room that Linux gives a connection is not recorded. So it is a guess whenever
// a reader leaves more than the least of that room unread, and does not read for a while.

// leastRoom is what a new TCP connection holds with Linux's defaults.
const leastRoom = 128 << 10

// briefWait is a wait for room that counts as a detail of timing, in µs. A reader that is at work makes room sooner.
const briefWait = 25_000

// fullness is a socket's part in this file. Times are 0 if there is none.
type fullness struct {
	fullAt   int64 // since when it has been that full, with no read
	waitedAt int64 // when a writer may first have begun to wait
}

// noteFullness is told that the rerun has written to s, or that s has been read, at a time.
func (s *socket) noteFullness(now int64) {
	least := min(s.room(), leastRoom)
	if s.fullAt == 0 && s.mostUnread > least {
		s.mostUnread = s.unread()
		if s.mostUnread > least {
			s.fullAt, s.owner.fullSockets = now, append(s.owner.fullSockets, s)
		}
	}
}

// endFullness is told that s is read at a time, or that the rerun ends then.
func (s *socket) endFullness(now int64) {
	if s.fullAt != 0 && now-s.fullAt > briefWait {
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
