package port

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A probe checks a call's pointers before a driver follows them, since a fault in a driver would
// end the process where the kernel only says EFAULT.
type probe struct {
	memory *abi.Memory
	failed bool   // some memory was not usable
	first  Buffer // the first such
}

// Mapped returns a live process's abi.Memory, less the ends of the heap, which are only reserved.
func Mapped(at uintptr) abi.Memory {
	memory := *kernel.At[abi.Memory](at)
	memory[abi.Heap] = TheControl().HeapMapped
	return memory
}

// usable reports whether size bytes at an address can be read, and if asked, written.
func (p *probe) usable(addr, size uintptr, write bool) bool {
	if size == 0 || p.holds(abi.Heap, addr, size) && !isFreed(addr, size) || p.holds(abi.Stack, addr, size) || p.holds(abi.Data, addr, size) {
		return true
	}
	if LibraryOnly && InGoMemory(addr, size, write) {
		return true
	}
	if !write && addr >= TextStart && addr+size > addr && uint64(addr+size) <= p.memory[abi.Data].Start {
		return true
	}
	ok := addr >= abi.PageSize && canAccess(addr, size, write)
	if !ok && !p.failed {
		p.failed, p.first = true, Buffer{Addr: addr, Size: size, Out: write}
	}
	return ok
}

// isFreed reports whether either end of some of the heap is in a freed arena. It only reads, so no page becomes resident.
func isFreed(addr, size uintptr) bool {
	return TheControl().HeapHasGaps && !(canAccess(addr, 1, false) && canAccess(addr+size-1, 1, false))
}

// canAccess asks the kernel. Linux before 5.14 refuses Populate for any address.
func canAccess(addr, size uintptr, write bool) bool {
	return Populate(addr, size, write) || !Populate(abi.DriverBase, 1, false) && touch(addr, size, write)
}

// Readable reports whether a driver may read size bytes at an address.
func Readable(addr, size uintptr) bool {
	p := probe{memory: new(abi.Memory)}
	return p.usable(addr, size, false)
}

func (p *probe) holds(extent int, addr, size uintptr) bool {
	e := &p.memory[extent]
	return e.Start <= uint64(addr) && uint64(addr) < e.End && uint64(size) <= e.End-uint64(addr)
}

// Populate has the kernel fault pages in as an access would, and reports whether it could.
func Populate(addr, size uintptr, write bool) bool {
	advice := uintptr(kernel.MadvPopulateRead)
	if write {
		advice = kernel.MadvPopulateWrite
	}
	return kernel.Call3(kernel.SysMadvise, addr&^(abi.PageSize-1), size+addr%abi.PageSize, advice) == 0
}

// touch is populate with one call for each page. A futex operation reads the page's first word, or adds 0 to it atomically.
func touch(addr, size uintptr, write bool) bool {
	const compareAndRequeue, wakeAndOperate = 128 | 4, 128 | 5
	const addZero = 1 << 28
	op, operand := uintptr(compareAndRequeue), uintptr(0)
	if write {
		op, operand = wakeAndOperate, addZero
	}
	for page := addr &^ (abi.PageSize - 1); page < addr+size; page += abi.PageSize {
		if kernel.Call(kernel.SysFutex, page, op, 0, 0, page, operand) == -kernel.EFAULT {
			return false
		}
	}
	return addr+size > addr
}

// textSize is the size of the C string at an address, with its zero. It stops looking at maxBuffer.
func (p *probe) textSize(addr uintptr) uintptr {
	for n := uintptr(0); addr != 0; n++ {
		if (n == 0 || (addr+n)%abi.PageSize == 0) && !p.usable(addr+n, 1, false) {
			break
		}
		if n == maxBuffer || *kernel.At[byte](addr + n) == 0 {
			return n + 1
		}
	}
	return 0
}
