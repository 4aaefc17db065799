//go:build repriselibrary

package syscall

import _ "unsafe" // for linkname

//go:linkname repriseFollows runtime.repriseFollows
func repriseFollows(nr uintptr) bool

//go:linkname repriseBeforeFilter runtime.repriseBeforeFilter
func repriseBeforeFilter(nr, a1, a2, a3 uintptr)

//go:linkname repriseExecve runtime.repriseExecve
func repriseExecve(path, argv, envv uintptr) int64

//go:linkname repriseChildEnvironment runtime.repriseChildEnvironment
func repriseChildEnvironment(program *byte, argv, envv []*byte) []*byte

// repriseExec stands in for the RawSyscall of Exec. That holds a lock of the runtime, so repriseFollows would pass it over.
//
//go:uintptrkeepalive
//go:nosplit
func repriseExec(trap, path, argv, envv uintptr) (r1, r2 uintptr, err Errno) {
	if repriseOn {
		return repriseSplit(envv, repriseExecve(path, argv, envv))
	}
	return RawSyscall(trap, path, argv, envv)
}
