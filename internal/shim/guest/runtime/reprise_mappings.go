//go:build reprise

package runtime

import (
	"unsafe"

	shim "reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/filemap"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

// The service's own mappings are in one table, apart from those of files; see reprise_filemap.go.
// Those that an image and a replay can reproduce are
// made here, at addresses chosen from the table, by calls that a replay makes too. Any other call goes
// to the kernel through the port with the service's arguments, and falls back to the messages level. While the
// table holds a mapping that cannot be reproduced, the driver takes no checkpoint, so the process stays there.

// A repriseMapped is one mapping, or a part of one whose pages are all alike.
type repriseMapped struct {
	start, end uintptr
	prot       uint8
	shared     bool
	foreign    bool // the kernel made or changed it in a way that an image does not describe
	used       bool // it has been accessible, so it may hold more than zeros
}

// exact reports whether a checkpoint can read m, and a replay use it as the process did. Generated
// code is never exact, since it can read the clock or make a system call without asking the port.
func (m *repriseMapped) exact() bool {
	return !m.foreign && (repriseReadable(uintptr(m.prot)) || m.prot == 0 && !m.used)
}

func repriseReadable(prot uintptr) bool { return prot&^kernel.ProtWrite == kernel.ProtRead }

const repriseMaxMappings = 1 << 18

var (
	repriseMappingsLock mutex
	repriseMappings     []repriseMapped // in rising order, outside the heap
	repriseTampered     bool            // a call has changed the runtime's own memory, for good

	// repriseInexact is not 0 while a checkpoint would be false. The driver reads it.
	repriseInexact uint64
)

// repriseMapping answers a call that makes, changes or removes a mapping.
func repriseMapping(r *repriseRequest) int64 {
	a := &r.Args
	start, end := a[0], a[0]+alignUp(a[1], shim.PageSize)
	onView := repriseIsOnView(r)
	if populates := filemap.Populates(&[6]uintptr{2: a[2], 5: uintptr(r.Op)}); !(populates && onView) && (populates || r.Op == kernel.SysMadvise && kernel.IsHint(a[2])) {
		return r.await()
	}
	if r.Op == kernel.SysMmap {
		if address, ok := repriseMapFile(r); ok {
			return address
		}
	}
	lock(&repriseMappingsLock)
	if repriseMappings == nil {
		if table := sysAllocOS(repriseMaxMappings*unsafe.Sizeof(repriseMapped{}), "mappings"); table != nil {
			repriseMappings = unsafe.Slice((*repriseMapped)(table), repriseMaxMappings)[:0]
		}
	}
	var result int64
	switch {
	case len(repriseMappings)+8 > cap(repriseMappings):
		result = -kernel.ENOMEM // as the kernel says, at a quarter of the table's size
	case onView:
		result = repriseChangeView(r, start, end)
	case r.Op == kernel.SysMmap:
		result = repriseMap(r)
	case start%shim.PageSize != 0 || end <= start && r.Op != kernel.SysMremap:
		result = r.pass() // it fails, or does nothing
	case r.Op == kernel.SysMunmap:
		result = repriseUnmap(r, start, end)
	case r.Op == kernel.SysMprotect:
		result = repriseProtect(r, start, end)
	case r.Op == kernel.SysMadvise && kernel.Discards(a[2]):
		result = repriseDiscard(r, start, end)
	case r.Op == kernel.SysMadvise && a[2] == kernel.MadvRemove && repriseSharedZeros(start, end):
		a[2] = kernel.MadvDontNeed // which empties the private pages that stand in for them
		result = repriseDrop(r, start, end)
	default:
		result = repriseChange(r, start, end)
	}
	repriseUnlockMappings()
	return result
}

// pass has the kernel make the call as the service gave it.
func (r *repriseRequest) pass() int64 {
	a := &r.Args
	return repriseRawSyscall(uintptr(r.Op), a[0], a[1], a[2], a[3], a[4], a[5])
}

func repriseUnlockMappings() {
	inexact := repriseTampered
	for i := range repriseMappings {
		inexact = inexact || !repriseMappings[i].exact()
	}
	repriseInexact = uint64(bool2int(inexact))
	unlock(&repriseMappingsLock)
}

// repriseMap answers mmap.
func repriseMap(r *repriseRequest) (result int64) {
	const harmless = kernel.MapNoReserve | kernel.MapPopulate | kernel.MapStack
	hint, size, prot, flags := r.Args[0], alignUp(r.Args[1], shim.PageSize), r.Args[2], r.Args[3]
	m := repriseMapped{prot: uint8(prot), shared: flags&kernel.MapShared != 0, used: prot != 0}
	ofFile, fixed := flags&kernel.MapAnonymous == 0, flags&(kernel.MapFixed|kernel.MapFixedNoReplace) != 0
	kind := flags &^ (harmless | kernel.MapAnonymous | kernel.MapFixed)
	exact := !ofFile && (kind == kernel.MapShared || kind == kernel.MapPrivate) && (prot == 0 || repriseReadable(prot)) &&
		size != 0 && size <= shim.MirrorStride && r.Args[5]%shim.PageSize == 0

	switch {
	case !exact:
	case fixed:
		m.start, exact = hint, hint%shim.PageSize == 0 && repriseCovered(hint, hint+size) && repriseOwnArea(hint, hint+size)
	default:
		m.start = repriseFreePlace(size)
	}
	m.end = m.start + size
	if exact && m.mapZeros(flags&harmless) {
		repriseList(m)
		extent := &repriseMemory[shim.Mappings]
		extent.End = max(extent.End, uint64(m.end))
		return int64(m.start)
	} else if exact {
		port.TheControl().Refused = true
	}

	if !fixed && shim.HeapBase <= hint && hint < shim.DriverBase+40<<40 {
		r.Args[0] = 0 // the runtime or a driver may yet want that place
	}
	if result = r.pass(); result >= 0 {
		repriseListForeign(uintptr(result), uintptr(result)+size)
	}
	return result
}

func (m *repriseMapped) mapZeros(flags uintptr) bool {
	const always = kernel.MapPrivate | kernel.MapAnonymous | kernel.MapFixed
	repriseRemaps++
	return kernel.Call(kernel.SysMmap, m.start, m.end-m.start, uintptr(m.prot), always|flags, ^uintptr(0), 0) >= 0
}

func repriseMprotect(start, end, prot uintptr) bool {
	return kernel.Call3(kernel.SysMprotect, start, end-start, prot) == 0
}

func repriseFreePlace(size uintptr) uintptr {
	at := uintptr(shim.MappingsBase)
	for i := range repriseMappings {
		if m := &repriseMappings[i]; m.start < at+size {
			at = max(at, m.end)
		}
	}
	return at
}

// repriseOwnArea reports whether a range lies where only the service's mappings go.
func repriseOwnArea(start, end uintptr) bool {
	return shim.MappingsBase <= start && end <= shim.DriverBase
}

func repriseUnmap(r *repriseRequest, start, end uintptr) int64 {
	repriseRemaps++
	if !repriseOwnArea(start, end) || kernel.Call3(kernel.SysMunmap, start, end-start, 0) != 0 {
		if result := r.pass(); result < 0 {
			return result
		}
		repriseNoteTampering(start, end)
	}
	repriseUnlist(start, end)
	return 0
}

func repriseProtect(r *repriseRequest, start, end uintptr) int64 {
	prot := r.Args[2]
	if !repriseCovered(start, end) || prot&^(kernel.ProtRead|kernel.ProtWrite|kernel.ProtExec) != 0 {
		return repriseChange(r, start, end)
	}
	parts, exact := repriseParts(start, end), true
	for i := range parts {
		after := parts[i]
		after.prot = uint8(prot)
		exact = exact && after.exact()
	}
	var result int64
	if !exact || !repriseMprotect(start, end, prot) {
		result = r.pass()
	}
	for i := range parts {
		if m := &parts[i]; result == 0 {
			m.prot, m.used = uint8(prot), m.used || prot != 0
		} else {
			m.foreign = true // the call may have changed some pages before it failed
		}
	}
	return result
}

// repriseDiscard answers advice that lets the kernel drop pages.
func repriseDiscard(r *repriseRequest, start, end uintptr) int64 {
	// The kernel would fill these pages again with what they hold, from shared memory.
	for _, m := range repriseMappings {
		if m.start < end && start < m.end && !m.foreign && m.shared {
			if r.Args[2] != kernel.MadvDontNeed {
				return -kernel.EINVAL
			}
			if result := repriseDrop(r, start, m.start); result < 0 {
				return result
			}
			start = m.end
		}
	}
	return repriseDrop(r, start, end)
}

// repriseSharedZeros reports whether a range is all of shared anonymous mappings that were made here.
func repriseSharedZeros(start, end uintptr) bool {
	for _, m := range repriseParts(start, end) {
		if !m.shared || m.foreign {
			return false
		}
	}
	return repriseCovered(start, end)
}

func repriseDrop(r *repriseRequest, start, end uintptr) int64 {
	if start >= end {
		return 0
	}
	result := repriseRawSyscall(kernel.SysMadvise, start, end-start, r.Args[2], 0, 0, 0)
	repriseRemaps++
	switch {
	case result == 0:
		// A replay has made no call yet; and after MADV_FREE, the kernel would choose when pages become zeros.
		madvise(unsafe.Pointer(start), end-start, _MADV_DONTNEED)
	case end-start > shim.PageSize:
		repriseFallBack("a call of madvise failed, and may have emptied some pages first")
	}
	return result
}

// repriseChange has the kernel make a call after which the pages that it names are foreign.
func repriseChange(r *repriseRequest, start, end uintptr) int64 {
	parts := repriseParts(start, end)
	result := r.pass()
	if r.Op == kernel.SysMremap && result < 0 {
		return result
	}
	repriseRemaps++
	repriseNoteTampering(start, end)
	for i := range parts {
		parts[i].foreign = true
	}
	if r.Op == kernel.SysMremap {
		const dontUnmap = 4
		if r.Args[3]&dontUnmap == 0 {
			repriseUnlist(start, end)
		}
		repriseListForeign(uintptr(result), uintptr(result)+alignUp(r.Args[2], shim.PageSize))
	}
	return result
}

// repriseNoteTampering is called for a range that the kernel has changed. The table cannot describe
// changes to the binary or to the runtime's memory, nor tell when they have been undone.
func repriseNoteTampering(start, end uintptr) {
	for i, e := range &repriseMemory {
		if i == shim.Data {
			e.Start = 0
		}
		repriseTampered = repriseTampered || i != shim.Mappings && uint64(start) < e.End && e.Start < uint64(end)
	}
}

func repriseListForeign(start, end uintptr) {
	repriseNoteTampering(start, end)
	repriseList(repriseMapped{start: start, end: end, foreign: true})
}

// repriseCovered reports whether every page of a range is in the table.
func repriseCovered(start, end uintptr) bool {
	for i := repriseAfter(start); i < len(repriseMappings) && start < end && repriseMappings[i].start <= start; i++ {
		start = repriseMappings[i].end
	}
	return start >= end
}

// repriseAfter is the index of the first mapping that ends after an address.
func repriseAfter(at uintptr) int {
	low, high := 0, len(repriseMappings)
	for low < high {
		if middle := (low + high) / 2; repriseMappings[middle].end <= at {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// repriseSplitAt makes an address a boundary, and returns the index of the first mapping from there on.
func repriseSplitAt(at uintptr) int {
	i := repriseAfter(at)
	if i == len(repriseMappings) || repriseMappings[i].start >= at {
		return i
	}
	rest := repriseMappings[i]
	rest.start, repriseMappings[i].end = at, at
	repriseInsertMapping(i+1, rest)
	return i + 1
}

// repriseParts returns the entries of a range, after splitting any that crosses one of its ends.
func repriseParts(start, end uintptr) []repriseMapped {
	first := repriseSplitAt(start)
	last := repriseSplitAt(end)
	return repriseMappings[first:last]
}

func repriseInsertMapping(i int, m repriseMapped) {
	repriseMappings = repriseMappings[:len(repriseMappings)+1]
	copy(repriseMappings[i+1:], repriseMappings[i:])
	repriseMappings[i] = m
}

func repriseList(m repriseMapped) { repriseInsertMapping(repriseUnlist(m.start, m.end), m) }

// repriseUnlist takes a range out of the table, and returns the index at which it was.
func repriseUnlist(start, end uintptr) int {
	first := repriseSplitAt(start)
	last := repriseSplitAt(end)
	repriseMappings = repriseMappings[:first+copy(repriseMappings[first:], repriseMappings[last:])]
	return first
}

// repriseRestoreMappings follows a restore, which maps each extent whole and writable. An access that
// faulted live must fault in a replay too.
func repriseRestoreMappings() {
	repriseRestoreViews()
	from := uintptr(shim.MappingsBase)
	for _, m := range repriseMappings {
		kernel.Call3(kernel.SysMunmap, from, m.start-from, 0)
		repriseMprotect(m.start, m.end, uintptr(m.prot))
		from = m.end
	}
	kernel.Call3(kernel.SysMunmap, from, uintptr(repriseMemory[shim.Mappings].End)-from, 0)
}
