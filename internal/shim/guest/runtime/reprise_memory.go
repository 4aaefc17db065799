//go:build reprise

package runtime

import (
	"internal/runtime/atomic"
	"unsafe"

	shim "reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/filemap"
	"reprise.dev/reprise/internal/shim/port"
)

// Addresses decide the order of maps with pointer keys, so the kernel never chooses one. Fresh
// zeros at a known address are the same everywhere, so mapping them needs no port and no event.

// repriseMemory is what a checkpoint holds.
var repriseMemory shim.Memory

// repriseRemaps counts the calls that change memory without writing to it, which a checkpoint that
// is copied ahead would otherwise miss.
var repriseRemaps uint64

func repriseMapMemory() {
	m := &repriseMemory
	m[shim.Data], _ = port.DataSegment()
	m[shim.Heap] = shim.Span{Start: shim.HeapBase, End: shim.HeapBase}
	m[shim.OffHeap] = shim.Span{Start: shim.OffHeapBase, End: shim.OffHeapBase}
	m[shim.Mappings] = shim.Span{Start: shim.MappingsBase, End: shim.MappingsBase}

	// The kernel puts the program's path at the very top of the first stack, above its arguments.
	const programPath = 31
	top := g0.stack.hi
	for i := 0; i < len(auxv); i += 2 {
		if auxv[i] == programPath {
			top = auxv[i+1] + uintptr(findnull((*byte)(unsafe.Pointer(auxv[i+1])))) + 1
		}
	}
	m[shim.Stack] = shim.Span{Start: uint64(alignDown(g0.stack.lo, shim.PageSize)), End: uint64(alignUp(top, shim.PageSize))}
}

// repriseMmap stands in for the runtime's mmap, and decides where the mapping goes.
//
//go:nosplit
func repriseMmap(hint unsafe.Pointer, size uintptr, prot, flags, fd int32, offset uint32) (unsafe.Pointer, int) {
	at, pages := uint64(uintptr(hint)), uint64(alignUp(size, shim.PageSize))
	fixed, inHeap := flags&_MAP_FIXED != 0, shim.HeapBase <= at && at < shim.OffHeapBase
	if !fixed && !inHeap {
		if at = repriseReuse(pages); at == 0 {
			at = atomic.Xadd64(&repriseMemory[shim.OffHeap].End, int64(pages)) - pages
		}
	}
	p, errno := sysMmap(unsafe.Pointer(uintptr(at)), size, prot, flags|_MAP_FIXED, fd, offset)
	switch heap := &repriseMemory[shim.Heap]; {
	case errno != 0:
		port.TheControl().Refused = true
		if !fixed && !inHeap {
			atomic.Cas64(&repriseMemory[shim.OffHeap].End, at+pages, at)
		}
		systemstack(func() { repriseFallBack("the kernel refused the runtime more memory (mmap)") })
	case !fixed && inHeap:
		heap.End = max(heap.End, at+pages) // the caller has the heap's lock
	case inHeap && prot != _PROT_NONE:
		mapped := &port.TheControl().HeapMapped
		if mapped.End == 0 || at < mapped.Start {
			mapped.Start = at // the runtime begins at a random place in its first arena
		}
		mapped.End = max(mapped.End, at+pages)
	}
	return p, errno
}

// repriseFreed has ranges outside the heap that the runtime has unmapped, each as its first page's number and then its count of pages.
// The tracer takes and frees buffers without end, and every checkpoint must scan all the addresses that were ever used.
var repriseFreed struct {
	count  atomic.Uint32 // of those that are not 0
	ranges [4096]atomic.Uint64
}

const repriseFreedSizeBits = 24

// repriseNoteFreed follows an munmap. A range that finds no place is never used again.
//
//go:nosplit
func repriseNoteFreed(p unsafe.Pointer, size uintptr) {
	at, pages := uint64(uintptr(p)), uint64(alignUp(size, shim.PageSize))/shim.PageSize
	if at < shim.OffHeapBase || at >= atomic.Load64(&repriseMemory[shim.OffHeap].End) || pages == 0 || pages>>repriseFreedSizeBits != 0 {
		return
	}
	for i := range repriseFreed.ranges {
		if r := &repriseFreed.ranges[i]; r.Load() == 0 && r.CompareAndSwap(0, at/shim.PageSize<<repriseFreedSizeBits|pages) {
			repriseFreed.count.Add(1)
			return
		}
	}
}

// repriseReuse takes a freed range of just some size, and returns its address, or 0.
//
//go:nosplit
func repriseReuse(size uint64) uint64 {
	for i := 0; i < len(repriseFreed.ranges) && repriseFreed.count.Load() != 0; i++ {
		r := &repriseFreed.ranges[i]
		if freed := r.Load(); freed != 0 && freed%(1<<repriseFreedSizeBits)*shim.PageSize == size && r.CompareAndSwap(freed, 0) {
			repriseFreed.count.Add(-1)
			return freed >> repriseFreedSizeBits * shim.PageSize
		}
	}
	return 0
}

// repriseNoteGap is called before the runtime makes some of its heap fault.
func repriseNoteGap() { port.TheControl().HeapHasGaps = true }

// repriseFaulted is called for each fault that becomes a panic. An image does not say which pages of the
// runtime's memory are only reserved, or have been freed as an arena, so a replay would not fault there.
func repriseFaulted(gp *g) {
	at := uint64(gp.sigcode1)
	if repriseOn && gp.sig == _SIGSEGV && (at >= shim.HeapBase && at < repriseMemory[shim.Heap].End || at >= shim.OffHeapBase && at < repriseMemory[shim.OffHeap].End) {
		repriseFallBack("the process used memory that the runtime had reserved or freed")
	}
	if repriseOn && gp.sig == _SIGBUS && filemap.InArea(gp.sigcode1) {
		repriseFallBack("the kernel refused the process a page of a mapping (SIGBUS)")
	}
}

// repriseFallBack falls back to the messages level until the next checkpoint.
func repriseFallBack(cause string) {
	repriseAsk(&port.Call{Op: port.OpFallBack, Args: [6]uintptr{uintptr(unsafe.Pointer(unsafe.StringData(cause))), uintptr(len(cause))}})
}
