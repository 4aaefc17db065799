package hostdir

import (
	"iter"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// A service with a memory limit writes to blocks of its ring that the agent has allocated, and asks for only 4 MB ahead.
// Its agent may die at any time, and an idle service may then get a burst. So the agent allocates whole rings if the host can
// afford that. On a host with little memory or many such services, those would be gigabytes that it lacks.
//
// Invariant: the agent keeps allocated for each such service the greater of its share of the spare memory, and what it would
// write in some time at its own recent rate; and never goes beyond the ring's usual size or into the room that images need.

const (
	// paceOver is the time over which a rate is averaged. With a peak rate, a burst at each start would take a whole ring for good.
	paceOver = time.Minute
	// aheadReserve is the memory that is left free, besides the allocator's own reserves.
	aheadReserve = 128 << 20
	// sharedPart is the part of the free memory that is divided among the rings, whatever their rates.
	sharedPart = 16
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

// AllocateAhead lets the processes with a memory limit go on for some time without their agent, as far as there is room.
// It is given all the rings, and must not run beside Release.
func (d *Dir) AllocateAhead(rings iter.Seq[*Ring], lasting time.Duration) {
	var limited []*Ring
	var held int64
	for r := range rings {
		if allocated := r.allocated(); allocated != 0 { // any other allocates for itself
			s := r.State()
			limited, held = append(limited, r), held+int64(min(allocated-min(allocated, s.Head), s.Size))
		}
	}
	if len(limited) == 0 || d.allocator == nil {
		return
	}
	free, _ := d.allocator.room(int(limited[0].file.Fd()), 0, true) // each allocation is checked by itself
	share := max(free, 0) / sharedPart / int64(len(limited))
	if held > 2*free/sharedPart { // a share is not taken back when more services come
		share = 0
	}
	for _, r := range limited {
		r.allocateAhead(uint64(share), lasting)
	}
}

func (r *Ring) allocated() (position uint64) {
	r.touch(func(h *abi.Ring) { position = atomic.LoadUint64(&h.Allocated) })
	return position
}

func (r *Ring) allocateAhead(least uint64, lasting time.Duration) {
	allocated, s := r.allocated(), r.State()
	r.pace.observe(r.dir.monotonic(), s.Head)
	const block = abi.RingBlock - 1
	from := max(allocated, s.Head) &^ block
	to := min(s.Head+max(least, uint64(min(r.pace.bytes*lasting.Seconds(), float64(s.Size)))), s.Tail&^block+s.Size) &^ block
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
	defer a.ledger.exempt(stat.Ino, size)
	defer done()
	return !slices.ContainsFunc(blocks, func(s abi.Span) bool { return !allocate(fd, s) })
}
