package hostdir

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
)

// settle makes a write at the messages level agree with its result, which is at a position in the ring. If the call
// has not returned, it waits until the deadline, which it sets if that is zero, and then marks the write Unmade.
func (r *Ring) settle(write *abi.Record, position uint64, deadline *time.Time) error {
	announced := int64(len(write.Data))
	for taken := false; write.Result == announced|abi.Unsettled; {
		if deadline.IsZero() {
			*deadline = time.Now().Add(settleWait)
		}
		switch {
		case taken:
			write.Result, write.Flags = announced, write.Flags|abi.Unmade|abi.Concurrent
			return nil
		case time.Now().After(*deadline) || !r.Alive():
			taken = true
			r.touch(func(h *abi.Ring) { atomic.StoreUint64(&h.TakenThrough, max(h.TakenThrough, write.Seq)) })
		default:
			time.Sleep(50 * time.Microsecond)
		}
		var word [8]byte
		if err := r.copyOut(word[:], position); err != nil {
			return err
		}
		write.Result = int64(binary.LittleEndian.Uint64(word[:]))
	}
	switch {
	case write.Result == announced: // a datagram may be empty
	case write.Result <= 0:
		*write = abi.Record{
			Kind: abi.Syscall, Flags: write.Flags &^ (abi.Tagged | abi.Kept), Op: write.Op, Seq: write.Seq,
			Time: write.Time, Mono: write.Mono, Wall: write.Wall, FD: write.FD, Result: write.Result,
		}
	case write.Result < announced:
		write.Data = write.Data[:write.Result]
		write.Digest = abi.Checksum(write.Data)
		if write.Flags&abi.Tagged != 0 {
			write.Offset = uint64(announced)
		}
	}
	return nil
}
