package kernel

var toNative = func() (table [firstSharedCall]uint16) {
	for i := range table {
		table[i] = none
	}
	for native, nr := range fromARM64 {
		if nr != none {
			table[nr] = uint16(native)
		}
	}
	return table
}()

// OverlapsHeap reports whether Go's heap overlaps a range of addresses. Go may put its heap anywhere on this processor, even
// where a driver means to map its own memory. The runtime sets this before it starts a driver.
var OverlapsHeap func(addr, size uintptr) bool

// Call makes a system call, which is given as on amd64, and returns its result or a negated errno.
//
//go:nosplit
func Call(nr, a1, a2, a3, a4, a5, a6 uintptr) int64 {
	switch {
	case nr >= firstSharedCall:
		return callNative(nr, a1, a2, a3, a4, a5, a6)
	case toNative[nr] == none:
		return callReplacement(nr, a1, a2, a3, a4)
	case nr == SysMmap && a4&MapFixed != 0 && OverlapsHeap != nil && OverlapsHeap(a1, a2):
		return -EEXIST
	}
	return callNative(uintptr(toNative[nr]), a1, a2, a3, a4, a5, a6)
}

// Pass is Call for a call of the service. Only an exact build tells the two apart.
//
//go:nosplit
func Pass(nr, a1, a2, a3, a4, a5, a6 uintptr) int64 { return Call(nr, a1, a2, a3, a4, a5, a6) }

// callReplacement makes one of the older calls, which arm64 lacks, by the one that has replaced it.
func callReplacement(nr, a1, a2, a3, a4 uintptr) int64 {
	const access, epollPwait, here = 21, 281, 1<<64 + AtFDCWD
	switch nr {
	case SysOpen:
		return Call(SysOpenat, here, a1, a2, a3, 0, 0)
	case SysStat:
		return Call3(SysFstatat, here, a1, a2)
	case access:
		return Call3(SysFaccessat, here, a1, a2)
	case SysReadlink:
		const readlinkat = 267
		return Call(readlinkat, here, a1, a2, a3, 0, 0)
	case SysEpollWait:
		return Call(epollPwait, a1, a2, a3, a4, 0, 0)
	case SysPoll:
		ms := int64(int32(a3))
		if ms < 0 {
			return Call3(SysPpoll, a1, a2, 0)
		}
		timeout := Timespec{Sec: ms / 1000, Nsec: ms % 1000 * 1e6}
		return Call3(SysPpoll, a1, a2, Addr(&timeout))
	}
	return -ENOSYS
}

func callNative(nr, a1, a2, a3, a4, a5, a6 uintptr) int64

// FromNative returns the number that Call takes for one of this processor's own.
//
//go:nosplit
func FromNative(nr uintptr) uintptr { return FromARM64(nr) }

// The flags that differ between processors.
const (
	ODirect   = 0x10000
	ONoFollow = 0x8000
)

// An EpollEvent is what epoll reports. The kernel's 64 bits of data are used as two halves.
type EpollEvent struct {
	Events uint32
	_      uint32
	FD     int32
	Source uint32
}

// A Stat describes a file.
type Stat struct {
	Dev, Inode  uint64
	Mode, Links uint32
	User, Group uint32
	Rdev, _     uint64
	Size        int64
	_, Blocks   int64
	_           Timespec
	Modified    Timespec
	_           [3]int64
}
