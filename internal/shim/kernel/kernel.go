// Package kernel is Linux and the processor, as seen from beneath the Go runtime: raw system
// calls, their structures, and the few instructions that Go has no words for.
//
// Addresses travel as plain numbers here and in the drivers. Storing a pointer would call the
// collector's write barrier, which must not run, or even notice, while a driver does.
package kernel

import "unsafe"

// Call3 is Call for up to three arguments.
func Call3(nr, a1, a2, a3 uintptr) int64 { return Call(nr, a1, a2, a3, 0, 0, 0) }

// Addr is the address of *p, for a system call.
func Addr[T any](p *T) uintptr { return uintptr(unsafe.Pointer(p)) }

// Base is the address of b's first byte.
func Base(b []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(b))) }

// At is the T at an address.
func At[T any](addr uintptr) *T { return (*T)(unsafe.Pointer(addr)) }

// Bytes is the n bytes at an address.
func Bytes(addr, n uintptr) []byte { return unsafe.Slice(At[byte](addr), n) }

// BytesOf is the memory of *p.
func BytesOf[T any](p *T) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

// CString is the bytes at an address up to the first zero.
func CString(addr uintptr) []byte {
	n := uintptr(0)
	for addr != 0 && *At[byte](addr + n) != 0 {
		n++
	}
	return Bytes(addr, n)
}

// Close closes a descriptor.
func Close(fd int64) { Call3(SysClose, uintptr(fd), 0, 0) }

// Read reads once into b.
func Read(fd int64, b []byte) int64 { return Call3(SysRead, uintptr(fd), Base(b), uintptr(len(b))) }

// ReadAt reads once into b from an offset.
func ReadAt(fd int64, b []byte, offset uintptr) int64 {
	return Call(SysPread, uintptr(fd), Base(b), uintptr(len(b)), offset, 0, 0)
}

// WriteAll writes all of b, waiting if it must, and reports whether it could.
func WriteAll(fd int64, b []byte) bool {
	for len(b) > 0 {
		switch n := Call3(SysWrite, uintptr(fd), Base(b), uintptr(len(b))); {
		case n > 0:
			b = b[n:]
		case n == -EAGAIN:
			Poll(fd, PollOut, -1)
		case n != -EINTR:
			return false
		}
	}
	return true
}

// WriteAllAt writes all of b to a file at an offset. It returns 0, or a negated errno.
func WriteAllAt(fd int64, b []byte, offset int64) int64 {
	for len(b) > 0 {
		n := Call(SysPwrite, uintptr(fd), Base(b), uintptr(len(b)), uintptr(offset), 0, 0)
		if n <= 0 {
			return min(n, -EPERM)
		}
		b, offset = b[n:], offset+n
	}
	return 0
}

// Poll waits up to ms milliseconds for events on one descriptor, and returns those that hold. See CanPoll.
func Poll(fd int64, events uint16, ms int64) uint16 {
	got, _ := poll(fd, events, ms)
	return got
}

// CanPoll reports whether seccomp allows this thread either form of the call. If not, Poll finds nothing ready.
func CanPoll() bool {
	_, allowed := poll(-1, 0, 0)
	return allowed
}

func poll(fd int64, events uint16, ms int64) (got uint16, allowed bool) {
	p := struct {
		fd          int32
		events, got uint16
	}{fd: int32(fd), events: events}
	result := Call3(SysPoll, Addr(&p), 1, uintptr(ms))
	if result < 0 && result != -EINTR {
		timeout := Timespec{Sec: ms / 1000, Nsec: ms % 1000 * 1e6}
		limit := Addr(&timeout)
		if ms < 0 {
			limit = 0
		}
		result = Call(SysPpoll, Addr(&p), 1, limit, 0, 0, 0)
	}
	return p.got, result >= 0 || result == -EINTR
}

// Sleep stops the thread for less than a second, given in µs.
func Sleep(micros int64) {
	Call3(SysNanosleep, Addr(&Timespec{Sec: micros / 1e6, Nsec: micros % 1e6 * 1000}), 0, 0)
}

// MapZeros maps fresh memory at an address, which costs nothing until it is touched.
func MapZeros(addr, size uintptr) bool {
	const flags = MapPrivate | MapAnonymous | MapFixed | MapNoReserve
	return Call(SysMmap, addr, size, ProtRead|ProtWrite, flags, ^uintptr(0), 0) == int64(addr)
}

// Exit ends the process.
func Exit(code uintptr) { Call3(SysExitGroup, code, 0, 0) }

// SetSignalMask sets which signals this thread blocks, and returns the mask that it had.
func SetSignalMask(mask uint64) (before uint64) {
	Call(SysSigprocmask, 2, Addr(&mask), Addr(&before), 8, 0, 0)
	return before
}

// SetSignalHandler has a signal handled on the alternate stack, or by default if handler is 0.
func SetSignalHandler(signal, handler uintptr) {
	const siginfo, restorer, onStack, restart = 0x4, 0x4000000, 0x8000000, 0x10000000
	action := [4]uintptr{handler, siginfo | restorer | onStack | restart, sigreturnAddress(), ^uintptr(0)}
	Call(SysSigaction, signal, Addr(&action), 0, 8, 0, 0)
}

// Now reads a clock, in ns. vdso is the address of the kernel's fast clock_gettime, or 0.
func Now(vdso, clock uintptr) int64 {
	var t Timespec
	if vdso != 0 {
		callC(vdso, clock, Addr(&t))
	} else {
		Call3(SysClockGettime, clock, Addr(&t), 0)
	}
	return t.Sec*1e9 + t.Nsec
}

// CRC continues a CRC-32C over b. The first sum is 0.
//
//go:noescape
func CRC(sum uint32, b []byte) uint32

// Ticks reads the processor's time-stamp counter.
func Ticks() uint64

// CPUID asks the processor about itself.
func CPUID(leaf, subleaf uint32) (eax, ebx, ecx, edx uint32)

// XGETBV tells which registers the kernel saves.
func XGETBV() uint32

// Prefetch has the processor begin to fetch some memory that the caller will soon write. It need not be mapped.
func Prefetch(addr, size uintptr)

// Pause tells the processor that the caller is spinning.
func Pause()

// Load reads a word that another process or thread writes.
//
//go:noescape
func Load(p *uint64) uint64

// Swap sets *p to next if it is still old, and reports whether it was.
//
//go:noescape
func Swap(p *uint64, old, next uint64) bool

// A Job is a system call for a worker thread to make.
type Job struct {
	State  uint64
	Nr     uintptr
	Args   [6]uintptr
	Result int64
	Bell   int64  // an eventfd that the worker rings when it is done
	One    uint64 // what it writes there
	Thread uint64 // not 0 from StartWorker until the worker has ended; the kernel writes the low half

	Ringing uint64 // how many threads may have read Bell, and not yet written there
}

// The states of a Job. The worker sleeps on State, and moves it from JobAsked to JobDone.
const (
	JobIdle = iota
	JobAsked
	JobDone
)

// StartWorker starts a thread that serves j for ever. It runs no Go code, and has no stack. It reports whether it could.
func StartWorker(j *Job) bool { return mayClone(cloneBare) && startWorker(j) > 0 }

//go:noescape
func startWorker(j *Job) int64

// Vfork is a clone that shares memory and returns to the parent once the child has exec'd or ended. The child may
// return and use the stack freely: that is saved at scratch, up to its top, and put back along with the TLS slot.
func Vfork(nr, a1, a2, a3, scratch, top uintptr) int64

func callC(fn, a1, a2 uintptr)
func sigreturnAddress() uintptr
