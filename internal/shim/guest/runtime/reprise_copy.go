//go:build reprise

package runtime

import (
	"internal/abi"
	"internal/stringslite"
	"unsafe"
)

// A copy of many megabytes would hold the one thread for many slices, so it is made in parts, with a preemption check between them.
//
// Only a copy that holds no pointers may be interrupted, since any other has run its write barriers beforehand. The compiler
// calls memmove for just those, and leaves the others to the runtime. So memmove goes by its caller: see its edit.

const repriseCopyPart = 256 << 10

// repriseRuntimeEnd is the entry of the first function after the runtime's, and after those of the packages that it imports.
var repriseRuntimeEnd = ^uintptr(0)

// repriseFindRuntimeEnd sets that. The linker keeps a package's functions together, though some have other packages' names.
func repriseFindRuntimeEnd() {
	const margin = 500
	m, last := &firstmoduledata, 0
	entry := func(i int) uintptr { return m.textAddr(m.ftab[i].entryoff) }
	for i := 0; i < len(m.ftab)-1 && (i < last+margin || entry(i) <= abi.FuncPCABIInternal(repriseCopy)); i++ {
		if stringslite.HasPrefix(funcname(funcInfo{(*_func)(unsafe.Pointer(&m.pclntable[m.ftab[i].funcoff])), m}), "runtime.") {
			last = i
		}
	}
	repriseRuntimeEnd = entry(last + 1)
}

// repriseCopy is memmove for bytes that hold no pointers. Its caller's stack may grow.
func repriseCopy(to, from unsafe.Pointer, size uintptr) {
	if gp := getg(); gp.repriseGate > repriseArmed || !repriseAlone || gp.m == nil || gp != gp.m.curg {
		memmove(to, from, size)
		return
	}
	backwards := uintptr(to)-uintptr(from) < size // the end of the source would be overwritten
	for done := uintptr(0); done < size; {
		at, part := done, min(size-done, repriseCopyPart)
		if done += part; backwards {
			at = size - done
		}
		memmove(add(to, at), add(from, at), part)
		if done < size {
			repriseBreathe()
		}
	}
}
