//go:build reprise

package runtime

import (
	"internal/runtime/gc"
	"unsafe"
)

// A repriseSlotHeap holds the spans that a slot's stretches allocate from. The serial thread stocks it before each
// stretch, so an object's address does not depend on what other threads do meanwhile.
type repriseSlotHeap struct {
	// It has depth[class] spans of a class, one in each of the first caches. Those before next[class] are full.
	caches      [16]*mcache
	depth, next [numSpanClasses]uint8
	peak        [numSpanClasses]uint8 // the most spans that a stretch has used since the last release
	wanted      spanClass             // what the last stretch ran out of, or 0

	untilSample int64 // bytes before the heap profile's next sample

	// What a stretch allocates during marking is marked when it rejoins.
	unmarked int
	objects  *[1024]uintptr
}

// stock replaces the full spans.
func (h *repriseSlotHeap) stock() {
	if h.wanted != 0 {
		h.deepen(h.wanted)
	}
	if h.objects == nil {
		h.objects = (*[1024]uintptr)(persistentalloc(unsafe.Sizeof(*h.objects), 0, &memstats.other_sys))
	}
	h.wanted, h.untilSample = 0, nextSample()
	clear(h.next[:])
	for class, depth := range &h.depth {
		for i := range depth {
			if h.caches[i] == nil {
				h.caches[i] = allocmcache()
			}
			if span := h.caches[i].alloc[class]; span.allocCount == span.nelems {
				h.caches[i].refill(spanClass(class))
			}
		}
	}
}

// deepen doubles the stock of a class. Stocked spans count as live, so all slots together get
// about half of the room between two collections at most.
func (h *repriseSlotHeap) deepen(class spanClass) {
	var pages uint64
	for class, depth := range &h.depth {
		pages += uint64(depth) * uint64(gc.SizeClassToNPages[spanClass(class).sizeclass()])
	}
	goal := gcController.heapGoal()
	room := (goal - min(goal, gcController.heapMarked)) / 2 / uint64(max(repriseOffload.inUse+1, 4))
	if h.depth[class] == 0 || pages*pageSize < room {
		h.depth[class] = min(max(1, 2*h.depth[class]), uint8(len(h.caches)))
	}
}

// release gives back all spans, so that they can be swept and counted. The stock of a class that was little used shrinks.
func (h *repriseSlotHeap) release() {
	for _, c := range &h.caches {
		if c != nil {
			c.releaseAll()
		}
	}
	if h.caches[0] == nil || gcphase != _GCoff {
		return
	}
	for class, peak := range &h.peak {
		if peak <= h.depth[class]/4 {
			h.depth[class] /= 2
		}
	}
	clear(h.peak[:])
}

// repriseMallocInStretch is mallocgc for a stretch. If it returns nil, the caller must pass a gate and allocate as usual.
// The stack may grow during it, which ends the stretch. The rest then runs on the serial thread, and cannot be preempted.
func repriseMallocInStretch(size uintptr, typ *_type, needzero bool) unsafe.Pointer {
	if size == 0 {
		return unsafe.Pointer(&zerobase)
	}
	gp, noscan := getg(), typ == nil || !typ.Pointers()
	slot := &repriseOffload.slots[gp.repriseOffloading.slot]
	h := &slot.heap
	if size > maxSmallSize-gc.MallocHeaderSize || writeBarrier.enabled && (!noscan || h.unmarked == len(h.objects)) {
		return nil
	}
	whole, header := size, !noscan && !heapBitsInSpan(size)
	if header {
		whole += gc.MallocHeaderSize
	}
	class := makeSpanClass(repriseSizeClass(whole), noscan)
	c := h.cacheWithRoom(class)
	if c == nil {
		h.wanted, slot.cutShort = class, true
		return nil
	}
	span := c.alloc[class]
	h.untilSample -= int64(span.elemsize)
	if h.untilSample < 0 {
		repriseGate()
		getg().m.p.ptr().mcache.nextSample = 0
		return nil
	}

	object := uintptr(nextFreeFast(span))
	if object == 0 {
		object = uintptr(span.nextFreeIndex())*span.elemsize + span.base()
		span.allocCount++
	}
	x := unsafe.Pointer(object)
	if (needzero || size < maxTinySize) && span.needzero != 0 {
		memclrNoHeapPointers(x, span.elemsize)
	}
	switch {
	case noscan:
	case header:
		x = add(x, gc.MallocHeaderSize)
		c.scanAlloc += heapSetTypeSmallHeader(uintptr(x), span.elemsize-gc.MallocHeaderSize, typ, (**_type)(unsafe.Pointer(object)), span)
	case class.sizeclass() == 1: // the span's bits are all set already
		c.scanAlloc += span.elemsize
	default:
		c.scanAlloc += heapSetTypeNoHeader(object, size, typ, span)
	}
	switch {
	case !writeBarrier.enabled:
		span.freeIndexForScan = span.freeindex
	case gp.repriseGate > repriseArmed:
		h.objects[h.unmarked] = object
		h.unmarked++
	default:
		gcmarknewobject(span, object)
	}
	return x
}

func repriseSizeClass(size uintptr) uint8 {
	if size <= gc.SmallSizeMax-8 {
		return gc.SizeToSizeClass8[divRoundUp(size, gc.SmallSizeDiv)]
	}
	return gc.SizeToSizeClass128[divRoundUp(size-gc.SmallSizeMax, gc.LargeSizeDiv)]
}

// cacheWithRoom returns a cache whose span of a class is not full, or nil.
func (h *repriseSlotHeap) cacheWithRoom(class spanClass) *mcache {
	for ; h.next[class] < h.depth[class]; h.next[class]++ {
		if c := h.caches[h.next[class]]; c.alloc[class].allocCount != c.alloc[class].nelems {
			h.peak[class] = max(h.peak[class], h.next[class]+1)
			return c
		}
	}
	return nil
}

// markNew marks what a stretch of gp allocated during marking, and charges gp for it.
func (h *repriseSlotHeap) markNew(gp *g) {
	for _, object := range h.objects[:h.unmarked] {
		span := spanOf(object)
		gcmarknewobject(span, object)
		gp.gcAssistBytes -= int64(span.elemsize)
	}
	h.unmarked = 0
}
