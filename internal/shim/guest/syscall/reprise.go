//go:build reprise

package syscall

import "unsafe"

//go:linkname repriseOn runtime.repriseOn
var repriseOn bool

//go:linkname repriseSyscall runtime.repriseSyscall
func repriseSyscall(nr, a1, a2, a3, a4, a5, a6 uintptr, mayPark bool) int64

// repriseSplit gives the port's result the form that this package's callers expect.
//
//go:nosplit
func repriseSplit(result int64) (r1, r2 uintptr, err Errno) {
	if result < 0 && result > -4096 {
		return ^uintptr(0), 0, Errno(-result)
	}
	return uintptr(result), 0, 0
}

// These stand in for the package's assembly.

//go:nosplit
func repriseVfork(trap, a1, a2, a3 uintptr) (r1 uintptr, err Errno) {
	r1, _, err = repriseSplit(repriseSyscall(trap, a1, a2, a3, 0, 0, 0, false))
	return r1, err
}

//go:nosplit
func repriseNoError(trap, a1, a2, a3 uintptr) (r1, r2 uintptr) {
	return uintptr(repriseSyscall(trap, a1, a2, a3, 0, 0, 0, false)), 0
}

func repriseGettimeofday(tv *Timeval) error {
	_, _, errno := RawSyscall(SYS_GETTIMEOFDAY, uintptr(unsafe.Pointer(tv)), 0, 0)
	return errnoErr(errno)
}

func repriseTime(t *Time_t) (Time_t, error) {
	var tv Timeval
	err := repriseGettimeofday(&tv)
	if t != nil {
		*t = Time_t(tv.Sec)
	}
	return Time_t(tv.Sec), err
}
