package hostdir

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// A service with a memory limit writes to blocks of its ring that the agent has allocated, and asks for only 4 MB ahead.
// Its agent may die at any time. A whole ring for each would be gigabytes on a host of idle services.
//
// Invariant: the agent keeps allocated what such a service would write in some time, at its own recent rate, and never
// beyond the ring's usual size or into the room that images need.

const (
	// paceOver is the time over which a rate is averaged. With a peak rate, a burst at each start would take a whole ring for good.
	paceOver = time.Minute
	// aheadReserve is the memory that is left free, besides the allocator's own reserves.
	aheadReserve = 128 << 20
)

// A pace is how fast a ring has lately been written.
type pace struct {
	at    int64 // by the monotonic clock, in µs
	head  uint64
	bytes float64 // a second
}

func (p *pace) observe(now int64, head uint64) {
	if elapsed := time.Duration(now-p.at) * time.Microsecond; p.at != 0 && head >= p.head {
		p.bytes = p.bytes*math.Exp(-float64(elapsed)/float64(paceOver)) + float64(head-p.head)/max(paceOver, elapsed).Seconds()
	}
	p.at, p.head = now, head
}

// AllocateAhead lets a process with a memory limit go on for some time without its agent, as far as there is room.
// It must not run beside Release.
func (r *Ring) AllocateAhead(lasting time.Duration) {
	var allocated uint64
	r.touch(func(h *abi.Ring) { allocated = atomic.LoadUint64(&h.Allocated) })
	if allocated == 0 || r.dir.allocator == nil { // it allocates for itself
		return
	}
	s := r.State()
	r.pace.observe(r.dir.monotonic(), s.Head)
	const block = abi.RingBlock - 1
	from := max(allocated, s.Head) &^ block
	to := min(s.Head+uint64(min(r.pace.bytes*lasting.Seconds(), float64(s.Size))), s.Tail&^block+s.Size) &^ block
	if to <= from || to-from > s.Size {
		return
	}
	var spans []abi.Span
	for at := from; at < to; at += abi.RingBlock {
		start := abi.RingHeader + at%r.size
		spans = append(spans, abi.Span{Start: start, End: start + abi.RingBlock})
	}
	if r.dir.allocator.allocateUnasked(int(r.file.Fd()), spans) {
		r.touch(func(h *abi.Ring) { atomic.StoreUint64(&h.Allocated, to) })
	}
}

// allocateUnasked allocates some blocks of a ring, within its owner's share.
func (a *allocator) allocateUnasked(fd int, blocks []abi.Span) bool {
	size := int64(len(blocks)) * abi.RingBlock
	defer a.addPending(-size)
	pending := a.addPending(size)
	free, ok := a.room(fd, pending+aheadReserve, true)
	var stat unix.Stat_t
	if !ok || unix.Fstat(fd, &stat) != nil {
		return false
	}
	done, ok := a.ledger.charge(fd, size, []account{userAccount(stat.Uid, free-(pending-size))})
	if !ok {
		return false
	}
	defer done()
	return !slices.ContainsFunc(blocks, func(s abi.Span) bool { return !allocate(fd, s) })
}
