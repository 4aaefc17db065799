package edits

import "slices"

// LibraryOnly returns the edits of a build that leaves the runtime as it is, and records at the messages level.
func LibraryOnly() []Edit { return slices.Concat(libraryCalls, copying) }

const (
	pollRuntime = "internal/poll/fd_poll_runtime.go"
	syscallExec = "syscall/exec_unix.go"
)

func follow(function, lastArguments string) Edit {
	return after(syscallLinux, "func "+function+" (r1, r2 uintptr, err Errno) {",
		"if repriseOn && repriseFollows(trap) { return repriseSplit(a3, repriseSyscall(trap, a1, a2, a3, "+lastArguments+")) };",
		"a system call that may carry a message is a question")
}

var libraryCalls = []Edit{
	follow("Syscall(trap, a1, a2, a3 uintptr)", "0, 0, 0"),
	follow("Syscall6(trap, a1, a2, a3, a4, a5, a6 uintptr)", "a4, a5, a6"),
	follow("RawSyscall6(trap, a1, a2, a3, a4, a5, a6 uintptr)", "a4, a5, a6"),
	after(syscallLinux, "func AllThreadsSyscall(trap, a1, a2, a3 uintptr) (r1, r2 uintptr, err Errno) {",
		ifRecorded("repriseBeforeFilter(trap, a1, a2, a3)"), "the runtime may install a seccomp filter behind the driver's back"),
	after(syscallLinux, "func AllThreadsSyscall6(trap, a1, a2, a3, a4, a5, a6 uintptr) (r1, r2 uintptr, err Errno) {",
		ifRecorded("repriseBeforeFilter(trap, a1, a2, a3)"), "as AllThreadsSyscall"),
	{File: "internal/syscall/unix/fcntl_unix.go", Old: "//go:linkname fcntl runtime.fcntl", New: "//go:linkname fcntl runtime.repriseBorrowedFcntl",
		Why: "package os borrows the runtime's fcntl"},
	after(pollRuntime, "pd.runtimeCtx = ctx", "; if repriseOn { repriseOpened(ctx) }", "descriptors are watched through the port"),
	before(pollRuntime, "runtime_pollClose(pd.runtimeCtx)", ifRecorded("repriseCloses(pd.runtimeCtx)"), "until they close"),
	before(syscallExec, "pid, err1 = forkAndExecInChild(", ifRecorded("envvp = repriseChildEnvironment(argv0p, argvp, envvp)"),
		"a child may be given sockets, or take the process's place"),
	{File: syscallExec, Old: "RawSyscall(SYS_EXECVE,", New: "repriseExec(SYS_EXECVE,", Why: "a new program ends the log"},
	after("os/proc.go", "\truntime_beforeExit(code)", "; repriseExit(int32(code))", "an exit is the last event"),
	before("runtime/pprof/label.go", "type labelMap struct {", "var _ = (*[3]uintptr)(&[unsafe.Sizeof(labelMap{}) / 8]uintptr{}); ",
		"a request is named beside an empty set of the profiler's labels, which must be one slice"),
	after("runtime/pprof/label.go", "\npackage pprof", `; import "unsafe"`, "for that check"),
	after("time/time.go", "func Now() Time {\n\tsec, nsec, mono := runtimeNow()", "; if repriseWallStep != 0 { sec, nsec = repriseStep(sec, nsec) }",
		"a fault may step the wall clock"),
}

// copying has the library copy bytes between descriptors itself, so that they are in the record.
var copying = []Edit{
	after("internal/poll/sendfile_unix.go", ", written, err, handled)\n\t}()", "; if repriseOn { return 0, nil, false }", "in place of sendfile"),
	after("internal/poll/splice_linux.go", "func Splice(dst, src *FD, remain int64) (written int64, handled bool, err error) {",
		"if repriseOn { return 0, false, nil };", "in place of splice"),
	after("internal/poll/copy_file_range_unix.go", "func CopyFileRange(dst, src *FD, remain int64) (written int64, handled bool, err error) {",
		"if repriseOn { return 0, false, nil };", "in place of copy_file_range"),
}
