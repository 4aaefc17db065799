//go:build reprise

package runtime

import (
	"internal/runtime/atomic"
	"unsafe"

	shim "reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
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

// reprisePlace decides where one of the runtime's mappings goes.
//
//go:nosplit
func reprisePlace(hint unsafe.Pointer, size uintptr, flags int32) (unsafe.Pointer, int32) {
	if flags&_MAP_FIXED != 0 {
		return hint, flags
	}
	at, pages := uint64(uintptr(hint)), uint64(alignUp(size, shim.PageSize))
	if at < shim.HeapBase || at >= shim.OffHeapBase {
		at = atomic.Xadd64(&repriseMemory[shim.OffHeap].End, int64(pages)) - pages
	} else {
		heap := &repriseMemory[shim.Heap] // the caller has the heap's lock
		heap.End = max(heap.End, at+pages)
	}
	return unsafe.Pointer(uintptr(at)), flags | _MAP_FIXED
}

// A repriseMapped is one of the service's own mappings. One of a file is a mirror: a copy,
// read through the port, that follows the process's writes to the file while its descriptor is open.
type repriseMapped struct {
	start, end uintptr
	mirror     bool
	fd, offset uintptr
}

var repriseMappings []repriseMapped // in rising order

// repriseMaxMirror bounds the file behind a mirror, since all of it is in every checkpoint.
const repriseMaxMirror = 256 << 20

// repriseMapping answers a call about mappings, if it is one that stays exact. The others go
// on to the port, where they make a hole.
func repriseMapping(r *repriseRequest) (result int64, ok bool) {
	addr, size := r.Args[0], alignUp(r.Args[1], shim.PageSize)
	if r.Op == kernel.SysMmap {
		return repriseMap(size, r.Args[2], r.Args[3], r.Args[4], r.Args[5])
	}
	if extent := repriseMemory[shim.Mappings]; uint64(addr) < extent.Start || uint64(addr+size) > extent.End || addr%shim.PageSize != 0 {
		return 0, false
	}
	switch r.Op {
	case kernel.SysMunmap:
		repriseUnmap(addr, addr+size)
	case kernel.SysMprotect:
		return 0, r.Args[2]&^kernel.ProtWrite == kernel.ProtRead
	case kernel.SysMadvise:
		for _, m := range repriseMappings {
			if from, to := max(m.start, addr), min(m.end, addr+size); from < to && !m.mirror && r.Args[2] == kernel.MadvDontNeed {
				madvise(unsafe.Pointer(from), to-from, _MADV_DONTNEED)
			}
		}
	}
	return 0, true
}

func repriseMap(size, prot, flags, fd, offset uintptr) (result int64, ok bool) {
	if size == 0 || size > 1<<40 || flags&kernel.MapFixed != 0 || prot&^kernel.ProtWrite != kernel.ProtRead {
		return 0, false
	}
	m := repriseMapped{mirror: flags&kernel.MapAnonymous == 0, fd: fd, offset: offset}
	var stat kernel.Stat
	if m.mirror {
		// A lock is the sign that nobody else writes the file. Without one, a copy could go stale.
		if flags&kernel.MapPrivate == 0 && (prot != kernel.ProtRead || !repriseFileOf(fd).locked) {
			return 0, false
		}
		if repriseSyscall(kernel.SysFstat, fd, uintptr(unsafe.Pointer(&stat)), 0, 0, 0, 0, false) != 0 ||
			stat.Mode&kernel.ModeFormat != kernel.ModeRegular || stat.Size > repriseMaxMirror {
			return 0, false
		}
	}

	// Other goroutines may run while the list grows, so grow it before choosing a place.
	for len(repriseMappings) == cap(repriseMappings) {
		grown := make([]repriseMapped, 0, 2*cap(repriseMappings)+4)
		if len(repriseMappings) < cap(grown) {
			repriseMappings = grown[:copy(grown[:len(repriseMappings)], repriseMappings)]
		}
	}
	mp := acquirem()
	i := 0
	for m.start = shim.MappingsBase; i < len(repriseMappings) && repriseMappings[i].start < m.start+size; i++ {
		m.start = repriseMappings[i].end
	}
	m.end = m.start + size
	if ok = kernel.MapZeros(m.start, size); ok {
		repriseRemaps++
		listed := m
		listed.mirror = m.mirror && prot == kernel.ProtRead // the service's own stores must stand
		repriseInsertMapping(i, listed)
		extent := &repriseMemory[shim.Mappings]
		extent.End = max(extent.End, uint64(m.end))
	}
	releasem(mp)
	if !ok {
		return -kernel.ENOMEM, true
	}
	m.load(offset, uintptr(stat.Size))
	return int64(m.start), true
}

func repriseInsertMapping(i int, m repriseMapped) {
	repriseMappings = append(repriseMappings, m)
	copy(repriseMappings[i+1:], repriseMappings[i:])
	repriseMappings[i] = m
}

func repriseUnmap(start, end uintptr) {
	mp := acquirem()
	for i := 0; i < len(repriseMappings); i++ {
		m := repriseMappings[i]
		if m.end <= start || end <= m.start {
			continue
		}
		repriseMappings = append(repriseMappings[:i], repriseMappings[i+1:]...)
		if end < m.end {
			repriseInsertMapping(i, repriseMapped{end, m.end, m.mirror, m.fd, m.offset + end - m.start})
		}
		if m.start < start {
			m.end = start
			repriseInsertMapping(i, m)
		}
		i--
	}
	munmap(unsafe.Pointer(start), end-start)
	releasem(mp)
}

// repriseUnmapGaps follows a restore, which maps each extent whole. A use of a mapping that the
// service has given up must fault in a replay, as it did live.
func repriseUnmapGaps() {
	from := uintptr(shim.MappingsBase)
	for _, m := range repriseMappings {
		kernel.Call3(kernel.SysMunmap, from, m.start-from, 0)
		from = m.end
	}
	kernel.Call3(kernel.SysMunmap, from, uintptr(repriseMemory[shim.Mappings].End)-from, 0)
}

// window is the part of the mirror that shows the file from one offset up to another.
func (m *repriseMapped) window(from, to uintptr) (addr, size uintptr) {
	from, to = max(from, m.offset), min(to, m.offset+m.end-m.start)
	return m.start + from - m.offset, max(from, to) - from
}

// load reads part of the file into the mirror.
func (m *repriseMapped) load(from, to uintptr) {
	for addr, size := m.window(from, to); m.mirror && size > 0; {
		n := repriseSyscall(kernel.SysPread, m.fd, addr, size, m.offset+addr-m.start, 0, 0, true)
		if n <= 0 {
			return
		}
		addr, size = addr+uintptr(n), size-uintptr(n)
	}
}

// repriseMirror applies a call that has succeeded to the mirrors of its file.
func repriseMirror(r *repriseRequest) {
	op, fd := r.Op, r.Args[0]
	if (op == kernel.SysDup2 || op == kernel.SysDup3) && r.Args[1] != fd {
		op, fd = kernel.SysClose, r.Args[1] // whatever had that number has been closed
	}
	switch op {
	case kernel.SysPwrite, kernel.SysPwritev, kernel.SysWrite, kernel.SysWritev, kernel.SysFtruncate, kernel.SysClose:
	default:
		return
	}
	for i := 0; i < len(repriseMappings); i++ {
		m := repriseMappings[i]
		if !m.mirror || m.fd != fd && (op == kernel.SysClose || !repriseSameFile(m.fd, fd)) {
			continue
		}
		switch written := uintptr(r.Result); op {
		case kernel.SysPwrite:
			offset := r.Args[3]
			addr, size := m.window(offset, offset+written)
			r.follow()
			memmove(unsafe.Pointer(addr), unsafe.Pointer(r.Args[1]+m.offset+addr-m.start-offset), size)
		case kernel.SysPwritev:
			m.load(r.Args[3], r.Args[3]+written)
		case kernel.SysWrite, kernel.SysWritev:
			const current = 1
			end := uintptr(repriseSyscall(kernel.SysLseek, fd, 0, current, 0, 0, 0, false))
			m.load(end-written, end)
		case kernel.SysFtruncate:
			addr, size := m.window(r.Args[1], ^uintptr(0))
			part := min(size, alignUp(addr, shim.PageSize)-addr)
			memclrNoHeapPointers(unsafe.Pointer(addr), part)
			madvise(unsafe.Pointer(addr+part), size-part, _MADV_DONTNEED)
		case kernel.SysClose:
			repriseMappings[i].fd = ^uintptr(0)
		}
	}
}

// repriseSameFile reports whether two descriptors are of one file. Sockets and pipes never are.
func repriseSameFile(a, b uintptr) bool {
	return a < repriseMaxFiles && repriseFileOf(b).watcher == 0 && repriseInodeOf(a) == repriseInodeOf(b)
}

func repriseInodeOf(fd uintptr) repriseInode {
	f := repriseFileOf(fd)
	if f.inode == (repriseInode{}) {
		var stat kernel.Stat
		repriseSyscall(kernel.SysFstat, fd, uintptr(unsafe.Pointer(&stat)), 0, 0, 0, 0, false)
		f.inode = repriseInode{stat.Dev, stat.Inode}
	}
	return f.inode
}
