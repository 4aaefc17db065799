//go:build reprise

package syscall

import "unsafe"

// repriseDirect jumps to the runtime's, which spares the stack a frame.
func repriseDirect(nr, a1, a2, a3, a4, a5, a6 uintptr) int64

// These stand in for the package's assembly.

//go:nosplit
func repriseVfork(trap, a1, a2, a3 uintptr) (r1 uintptr, err Errno) {
	repriseVforking.known = true
	r1, _, err = repriseSplit(a3, repriseDirect(trap, a1, a2, a3, 0, 0, 0))
	return r1, err
}

//go:nosplit
func repriseNoError(trap, a1, a2, a3 uintptr) (r1, r2 uintptr) {
	return uintptr(repriseDirect(trap, a1, a2, a3, 0, 0, 0)), a3
}

//go:nosplit
func repriseGettimeofday(tv *Timeval) Errno {
	_, _, errno := repriseSplit(0, repriseDirect(SYS_GETTIMEOFDAY, uintptr(unsafe.Pointer(tv)), 0, 0, 0, 0, 0))
	return errno
}

func repriseStockGettimeofday(tv *Timeval) (err Errno)

//go:linkname repriseOnLastingThread runtime.repriseOnLastingThread
func repriseOnLastingThread(f func())

// repriseForkAndExec stands in for forkAndExecInChild.
func repriseForkAndExec(argv0 *byte, argv, envv []*byte, chroot, dir *byte, attr *ProcAttr, sys *SysProcAttr, pipe int) (int, Errno) {
	if !repriseOn || sys.Pdeathsig == 0 {
		return forkAndExecInChild(argv0, argv, envv, chroot, dir, attr, sys, pipe)
	}
	var pid int
	var err Errno
	repriseOnLastingThread(func() { pid, err = forkAndExecInChild(argv0, argv, envv, chroot, dir, attr, sys, pipe) })
	return pid, err
}

//go:linkname repriseVforking runtime.repriseVforking
var repriseVforking struct {
	known       bool
	files, size uintptr
}

// repriseLendFiles is called for the list of descriptors that the next child rearranges.
//
//go:nosplit
func repriseLendFiles(files []int) {
	if repriseOn {
		repriseVforking.files = uintptr(unsafe.Pointer(unsafe.SliceData(files)))
		repriseVforking.size = uintptr(len(files)) * unsafe.Sizeof(files[0])
	}
}

//go:linkname repriseRawParks runtime.repriseRawParks
func repriseRawParks(nr uintptr) bool

//go:linkname repriseRawParked runtime.repriseRawParked
func repriseRawParked(nr, a1, a2, a3, a4, a5, a6 uintptr) int64
