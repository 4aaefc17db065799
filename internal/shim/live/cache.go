package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// This file hands the agent the bytes that the log leaves out, for its payload cache. They go through a second ring, which
// takes memory a block at a time.
//
// Unlike the log, it may lose anything: an entry is written whole or not at all, a loss is noted in LostThrough, and the
// process never waits.

// cacheAt is above the largest ring.
const cacheAt = abi.DriverBase + 3<<38

// A cacheWriter is the writing end of the process's abi.CacheRing.
type cacheWriter struct {
	mapped    bool
	head      uint64
	taken     uint64 // positions below this have a block
	freed     uint64 // positions below this have given theirs back
	inUse     [abi.CacheBlocks]bool
	allocated int   // the blocks below this have memory behind them
	busy      int64 // when nearly all of those were last in use, by the monotonic clock
	refused   int64 // when the ring last failed to grow
}

// openCache maps the cache's ring. A process that cannot is recorded without one.
func (d *logLayer) openCache() {
	const prot, flags = kernel.ProtRead | kernel.ProtWrite, kernel.MapShared | kernel.MapFixed
	fd, start := uintptr(d.log.fd), uintptr(abi.RingHeader+d.log.size)
	if host().Caches == 0 || kernel.Limit(kernel.LimitFileSize) < uint64(start+abi.CacheSize) {
		return
	}
	if kernel.Call3(kernel.SysFtruncate, fd, start+abi.CacheSize, 0) != 0 || kernel.Call(kernel.SysMmap, cacheAt, abi.CacheSize, prot, flags, fd, start) < 0 {
		return
	}
	kernel.Call3(kernel.SysMadvise, cacheAt, abi.CacheSize, kernel.MadvDontFork) // as for the log's ring
	d.cache.mapped = true
	ring().Cache.Offered = 1
}

func (d *logLayer) caches() bool { return d.cache.mapped && d.begun && !d.log.lost && !d.log.messages }

// cacheEvent hands over the bytes of the event that is about to be committed.
func (d *logLayer) cacheEvent(x *exchange) {
	r := &x.record
	if !r.PassesThroughCache() || !d.caches() {
		return
	}
	var b []byte
	switch r.Kind {
	case abi.Read:
		b = x.payload.bytes()
	case abi.Write, abi.Output:
		b = x.shape.Gather(d.data[:min(r.Result, int64(len(d.data)))])
	default:
		b = x.call.Body()
	}
	if d.beginCacheEntry(len(b), 0) {
		d.cache.put(b)
		ring().Cache.Head = d.cache.head
	}
}

// cachePart hands over what an OpBody shows.
func (d *logLayer) cachePart(c *port.Call) {
	if !d.caches() {
		return
	}
	m, method, body := c.Message(), c.Method(), c.Body()
	part := abi.CachePart{
		Offset: m.Seq, Stream: uint64(c.Args[1]), Peer: m.Peer, Conn: m.Conn,
		Result: c.Result, FD: int32(c.Args[0]), Flags: c.Flags, MethodSize: uint64(len(method)),
	}
	fields := kernel.BytesOf(&part)
	if d.beginCacheEntry(len(fields)+len(method)+len(body), 1) {
		d.cache.put(fields)
		d.cache.put(method)
		d.cache.put(body)
		ring().Cache.Head = d.cache.head
	}
}

// beginCacheEntry writes the head of an entry if there is room for all of it, and otherwise notes its loss.
func (d *logLayer) beginCacheEntry(size int, isPart uint32) bool {
	entry := abi.CacheEntry{Seq: d.log.seq, Size: uint32(size), IsPart: isPart}
	fields := kernel.BytesOf(&entry)
	for d.cache.taken < d.cache.head+uint64(len(fields)+size) {
		if !d.takeCacheBlock() {
			ring().Cache.LostThrough = d.log.seq
			return false
		}
	}
	d.cache.put(fields)
	return true
}

// put appends bytes for which blocks have been taken. The agent has last read these lines, so the next commit would wait for them unless they were fetched ahead.
func (w *cacheWriter) put(b []byte) {
	const ahead = 1024 // bytes
	for len(b) > 0 {
		block := uintptr(ring().Cache.Blocks[w.head/abi.CacheBlock%abi.CacheBlocks])
		room := kernel.Bytes(cacheAt+block*abi.CacheBlock, abi.CacheBlock)[w.head%abi.CacheBlock:]
		n := copy(room, b)
		kernel.Prefetch(kernel.Base(room)+max(uintptr(n), ahead), min(uintptr(n), ahead))
		w.head += uint64(n)
		b = b[n:]
	}
}

// takeCacheBlock gives the stream the lowest free block.
func (d *logLayer) takeCacheBlock() bool {
	w, shared := &d.cache, &ring().Cache
	for tail := min(kernel.Load(&shared.Tail), w.head); w.freed+abi.CacheBlock <= tail; w.freed += abi.CacheBlock {
		w.inUse[shared.Blocks[w.freed/abi.CacheBlock%abi.CacheBlocks]] = false
	}
	if w.taken-w.freed == abi.CacheSize || host().Caches == 0 {
		return false
	}
	block := 0
	for block < w.allocated && w.inUse[block] {
		block++
	}
	if block == w.allocated && !d.growCache() {
		return false
	}
	w.inUse[block] = true
	shared.Blocks[w.taken/abi.CacheBlock%abi.CacheBlocks] = uint8(block)
	w.taken += abi.CacheBlock
	d.shrinkCache(block)
	return true
}

// growCache allocates one more block. The pages are charged to the process, and come out of the folder
// that logs and images need, so it stays far from both limits.
func (d *logLayer) growCache() bool {
	const retryAfter = 100_000 // µs
	w := &d.cache
	offset := uint64(w.allocated) * abi.CacheBlock
	if offset+abi.CacheBlock > min(abi.CacheSize, d.log.allowance/2) || d.clock.mono < w.refused+retryAfter {
		return false
	}
	if !d.folderHasSpace() || !d.log.allocateMapped(cacheAt+uintptr(offset), uintptr(abi.RingHeader+d.log.size+offset), abi.CacheBlock) {
		w.refused = d.clock.mono
		return false
	}
	w.allocated++
	return true
}

// folderHasSpace reports whether three quarters of the host folder are free, or a gigabyte.
func (d *logLayer) folderHasSpace() bool {
	size, free := d.folderSpace()
	return free >= min(size/4*3, 1<<30)
}

// shrinkCache is told of each block that is taken. It gives back the highest one if a burst has left that idle for a minute.
func (d *logLayer) shrinkCache(taken int) {
	const idle, slack = 60_000_000, 4 // µs; blocks
	w := &d.cache
	highest := w.allocated - 1
	if taken+slack >= highest {
		w.busy = d.clock.mono
	}
	if d.clock.mono-w.busy > idle && !w.inUse[highest] {
		kernel.Call3(kernel.SysMadvise, cacheAt+uintptr(highest)*abi.CacheBlock, abi.CacheBlock, kernel.MadvRemove)
		w.allocated--
	}
}
