package kernel

// Call makes a system call for the shim, and returns its result or a negated errno. See Filters.
//
//go:nosplit
func Call(nr, a1, a2, a3, a4, a5, a6 uintptr) int64 {
	if OwnFilters != 0 && refuses(nr, &[6]uintptr{a1, a2, a3, a4, a5, a6}) {
		return -EPERM
	}
	return Pass(nr, a1, a2, a3, a4, a5, a6)
}

// Pass is Call for a call of the service, which its filters may punish.
func Pass(nr, a1, a2, a3, a4, a5, a6 uintptr) int64

// FromNative returns the number that Call takes for one of this processor's own.
//
//go:nosplit
func FromNative(nr uintptr) uintptr { return nr }

// The flags that differ between processors.
const (
	ODirect   = 0x4000
	ONoFollow = 0x20000
)

// An EpollEvent is what epoll reports. The kernel's 64 bits of data are used as two halves.
type EpollEvent struct {
	Events uint32
	FD     int32
	Source uint32
}

// A Stat describes a file.
type Stat struct {
	Dev, Inode, Links uint64
	Mode              uint32
	User, Group       uint32
	_                 uint32
	Rdev              uint64
	Size              int64
	_, Blocks         int64
	_                 Timespec
	Modified          Timespec
	_                 [5]int64
}
