package pairing

import (
	"encoding/binary"

	"reprise.dev/reprise/internal/shim/abi"
)

// A connection can wait in a listener's backlog for any time, as while its server is paused. The log bounds that time: the
// backlog was empty when an accept failed, and stayed so through each later poll that did not report the listener.

// backlogs follows a process's listeners.
type backlogs struct {
	emptied map[int32]int64 // when each was last known to have no connection to accept
	waiting map[int32]bool  // no poll has reported it since an accept failed
	polled  int64           // when the last poll began that had room for every wakeup
}

func newBacklogs() backlogs { return backlogs{emptied: map[int32]int64{}, waiting: map[int32]bool{}} }

func (b *backlogs) foundEmpty(fd int32, at int64) { b.emptied[fd], b.waiting[fd] = at, true }

// takePoll is given the time of the event before it. Only a poll that reports a listener shows that the earlier ones
// would have, since a service may watch that in an epoll set of its own.
func (b *backlogs) takePoll(r *abi.Record, began int64) {
	const size = 4
	for data := r.Data; len(b.waiting) > 0 && len(data) >= size; data = data[size:] {
		w := abi.Wakeup(binary.LittleEndian.Uint32(data))
		if fd := int32(w >> abi.WakeupShift); w&(abi.Readable|abi.JobDone) == abi.Readable && b.waiting[fd] {
			b.emptied[fd] = max(b.emptied[fd], b.polled)
			delete(b.waiting, fd)
		}
	}
	if r.Op == abi.OpWait && len(r.Data) < size*abi.MaxWakeups/2 {
		b.polled = began
	}
}
