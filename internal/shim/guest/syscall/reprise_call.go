//go:build reprise || repriselibrary

package syscall

import _ "unsafe" // for linkname

//go:linkname repriseOn runtime.repriseOn
var repriseOn bool

//go:linkname repriseSyscall runtime.repriseSyscall
func repriseSyscall(nr, a1, a2, a3, a4, a5, a6 uintptr) int64

// repriseSplit gives the port's result the form that this package's callers expect. The second result is
// the register DX, in which the kernel leaves the third argument.
//
//go:nosplit
func repriseSplit(a3 uintptr, result int64) (r1, r2 uintptr, err Errno) {
	if result < 0 && result > -4096 {
		return ^uintptr(0), 0, Errno(-result)
	}
	return uintptr(result), a3, 0
}
