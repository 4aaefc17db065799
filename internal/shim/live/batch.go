package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A batch is the bytes of an outside stream that were last judged. The kernel does not say where the peer's writes
// end, so what was seen to come together counts as one arrival, however many reads take it.
type batch struct {
	left    int32 // bytes that have yet to be read
	waiting int32 // how many of behind are in use
	behind  [16]burst
}

// A burst is some bytes that came behind a batch, and will be a batch in their turn.
type burst struct {
	size        int32
	first, last int64 // when they came, in the fleet's time
}

// beginBatch makes a batch of the next arrival in s, and returns when that came, if it was before now.
func (s *socket) beginBatch(now int64) (arrived int64) {
	b := &s.batch
	if b.waiting == 0 {
		b.left = s.queued()
		return now
	}
	b.left, arrived = b.behind[0].size, b.behind[0].last
	b.remove(0)
	return arrived
}

func (b *batch) remove(i int32) {
	for b.waiting--; i < b.waiting; i++ {
		b.behind[i] = b.behind[i+1]
	}
}

// add notes a burst. If there is no room, it first joins the two neighbours that span the least time.
// The earlier of those is then held until the later is due, so a delay may run over, and never falls short.
func (b *batch) add(size int32, now int64) {
	if int(b.waiting) == len(b.behind) {
		best := int32(0)
		for i := int32(1); i+1 < b.waiting; i++ {
			if b.behind[i+1].last-b.behind[i].first < b.behind[best+1].last-b.behind[best].first {
				best = i
			}
		}
		b.behind[best].size += b.behind[best+1].size
		b.behind[best].last = b.behind[best+1].last
		b.remove(best + 1)
	}
	b.behind[b.waiting] = burst{size, now, now}
	b.waiting++
}

// noticeBatch notes when bytes come behind a batch, so that their own delay counts from then.
func (d *netLayer) noticeBatch(s *socket, bits abi.Wakeup) {
	b := &s.batch
	if bits&abi.Readable == 0 || b.left == 0 && b.waiting == 0 {
		return
	}
	size := s.queued() - b.left
	for i := range b.waiting {
		size -= b.behind[i].size
	}
	if size > 0 {
		b.add(size, d.clock.fleet())
	}
}

// cutsRead reports whether a read must be made shorter, so that it takes no bytes that have yet to be judged.
// An edge-triggered loop of the service's own may take a short read to mean that the socket is empty, so its reads are left whole.
func (d *netLayer) cutsRead(x *exchange, s *socket) bool {
	left := s.batch.left
	return left > 0 && uintptr(left) < x.shape.Room && !d.faults.Idle() && !s.polled && !s.packets && flagsOf(x) == 0 && !d.mayWait(x)
}

// passJudged counts what a read has taken of a batch.
func (d *netLayer) passJudged(x *exchange) {
	s := d.socketOf(x.record.FD)
	if s == nil || flagsOf(x)&kernel.MsgPeek != 0 {
		return
	}
	if b := &s.batch; x.record.Result > int64(b.left) || x.record.Flags&abi.Dry != 0 {
		b.left, b.waiting = 0, 0
	} else {
		b.left -= int32(x.record.Result)
	}
}
