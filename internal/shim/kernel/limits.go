package kernel

// The resource limits that recording can run into.
const (
	LimitFileSize     = 1
	LimitData         = 2
	LimitResident     = 5
	LimitFiles        = 7
	LimitAddressSpace = 9
	LimitLocks        = 10
)

const sysPrlimit = 302

// Limit returns the soft limit on a resource.
func Limit(resource uintptr) uint64 { return LimitOf(0, resource) }

// LimitOf is Limit for any process. It is unlimited if the caller may not ask.
func LimitOf(pid int64, resource uintptr) uint64 {
	limits := [2]uint64{^uint64(0)}
	Call(sysPrlimit, uintptr(pid), resource, 0, Addr(&limits), 0, 0)
	return limits[0]
}

// SetLimit sets the soft limit on a resource that has no hard one, and reports whether it could.
func SetLimit(resource uintptr, soft uint64) bool {
	var limits [2]uint64
	if Call(sysPrlimit, 0, resource, 0, Addr(&limits), 0, 0) != 0 || limits[1] != ^uint64(0) {
		return false
	}
	limits[0] = soft
	return Call(sysPrlimit, 0, resource, Addr(&limits), 0, 0, 0) == 0
}

// Warn writes to stderr, and is not killed if that is a closed pipe or a file at its limit.
func Warn(b []byte) {
	const fileTooLarge = 25
	ignore := [4]uintptr{1}
	var pipe, size [4]uintptr
	Call(SysSigaction, SigPipe, Addr(&ignore), Addr(&pipe), 8, 0, 0)
	Call(SysSigaction, fileTooLarge, Addr(&ignore), Addr(&size), 8, 0, 0)
	WriteAll(2, b)
	Call(SysSigaction, SigPipe, Addr(&pipe), 0, 8, 0, 0)
	Call(SysSigaction, fileTooLarge, Addr(&size), 0, 8, 0, 0)
}

// User is the effective user id.
func User() uint32 {
	const geteuid = 107
	return uint32(Call3(geteuid, 0, 0, 0))
}

// Survives reports whether the process would outlive some system calls. Where there is a seccomp
// filter, which may answer a call by killing, a child tries them first. Their arguments are invalid.
func Survives(calls ...uintptr) bool { return survives(false, calls) }

func filtered() bool {
	const getSeccomp = 21
	return Call3(SysPrctl, getSeccomp, 0, 0) > 0
}

// SurvivesWaiting is Survives for wait4, which Survives itself needs. If it reports false, it leaves a zombie.
func SurvivesWaiting() bool {
	if !filtered() {
		return true
	}
	survived, count := Call3(SysEventfd, 0, OCloexec|ONonblock, 0), uint64(1)
	child := Call3(SysClone, CloneVfork, 0, 0) // the parent goes on once the child has ended
	if child == 0 {
		Call3(SysPrctl, SetDumpable, 0, 0)
		Call3(SysWait4, 0, 0, ^uintptr(0))
		Call3(SysWrite, uintptr(survived), Addr(&count), 8)
		Exit(0)
	}
	ok := Call3(SysRead, uintptr(survived), Addr(&count), 8) > 0
	Close(survived)
	return ok && Call3(SysWait4, uintptr(child), 0, WaitForClone) == child
}

func survives(dials bool, calls []uintptr) bool {
	const invalid = ^uintptr(0)
	if OwnFilters != 0 && At[Filters](OwnFilters).KillForAny(calls...) {
		return false
	}
	if !filtered() {
		return true
	}
	child := Call3(SysClone, 0, 0, 0)
	if child == 0 {
		Call3(SysPrctl, SetDumpable, 0, 0)
		if dials {
			Call3(SysSocket, FamilyInet, SockStream|ONonblock|OCloexec, 0)
			Call3(SysSocket, FamilyInet6, SockStream|ONonblock|OCloexec, 0)
		}
		for _, nr := range calls {
			Call(nr, invalid, invalid, invalid, invalid, invalid, invalid)
		}
		Exit(0)
	}
	var status int32
	return child > 0 && Call(SysWait4, uintptr(child), Addr(&status), WaitForClone, 0, 0, 0) == child && status == 0
}

// FillStandard opens /dev/null in place of each standard descriptor that is closed, as the runtime
// would later. Otherwise the shim's own descriptors would take those numbers.
func FillStandard() {
	const getFlags = 1
	var null Text
	null.Add("/dev/null")
	for fd := range uintptr(3) {
		if Call3(SysFcntl, fd, getFlags, 0) == -EBADF {
			Call3(SysOpen, null.C(), OReadWrite, 0)
		}
	}
}
