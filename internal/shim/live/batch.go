package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A batch is the bytes of an outside stream that were last judged. The kernel does not say where the peer's writes
// end, so what was seen to come together counts as one arrival, however many reads take it.
type batch struct {
	left        int32 // bytes that have yet to be read
	behind      int32 // the bytes of the bursts that wait behind those
	first, last int32 // the numbers of those bursts, or 0
}

// A burst is some bytes that came behind a batch, and will be a batch in their turn.
type burst struct {
	size, next  int32
	began, came int64 // when its first and its last bytes came, in the fleet's time
}

// bursts are those of all streams. Number 0 is not used.
type bursts struct {
	count, free int32
	all         [1 << 18]burst
}

// take returns the number of an unused burst, or 0.
func (t *bursts) take() (n int32) {
	if n = t.free; n != 0 {
		t.free = t.all[n].next
	} else if int(t.count) < len(t.all)-1 {
		t.count++
		n = t.count
	}
	return n
}

// beginBatch makes a batch of the next arrival in s, and returns when that came, if it was before now.
func (s *socket) beginBatch(now int64) (arrived int64) {
	b := &s.batch
	if b.first == 0 {
		b.left = s.queued()
		return now
	}
	first := &theFlows().bursts.all[b.first]
	b.left, arrived = first.size, first.came
	b.dropFirst()
	return arrived
}

func (b *batch) dropFirst() {
	t, n := &theFlows().bursts, b.first
	b.behind, b.first = b.behind-t.all[n].size, t.all[n].next
	t.all[n].next, t.free = t.free, n
}

func (b *batch) dropBursts() {
	for b.first != 0 {
		b.dropFirst()
	}
}

func (b *batch) clear() {
	b.dropBursts()
	b.left = 0
}

// add notes some bytes that have just come. They join the last burst if that began a small part of the longest wait ago, which
// bounds the bursts of a stream. Its earlier bytes are then held until these are due, so a delay may run over by that part.
func (b *batch) add(size int32, now int64) {
	const part = 256
	t, n := &theFlows().bursts, int32(0)
	if b.first == 0 || now-t.all[b.last].began >= (now-t.all[b.first].began)/part {
		n = t.take()
	}
	switch {
	case n == 0 && b.first == 0:
		return
	case n == 0:
		t.all[b.last].size += size
		t.all[b.last].came = now
	case b.first == 0:
		t.all[n], b.first, b.last = burst{size: size, began: now, came: now}, n, n
	default:
		t.all[n], t.all[b.last].next, b.last = burst{size: size, began: now, came: now}, n, n
	}
	b.behind += size
}

// noticeBatch notes when bytes come behind a batch, so that their own delay counts from then.
func (d *netLayer) noticeBatch(s *socket, bits abi.Wakeup) {
	b := &s.batch
	if bits&abi.Readable == 0 || b.left == 0 && b.first == 0 {
		return
	}
	if size := s.queued() - b.left - b.behind; size > 0 {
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
		b.clear()
	} else {
		b.left -= int32(x.record.Result)
	}
}
