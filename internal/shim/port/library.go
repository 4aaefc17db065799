package port

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A library-only build asks as a process on all cores does, from its start to its end. It asks only about the calls that
// IsFollowed lists, and the driver has no threads: the asker of a job makes its call, which is in the Call's Thread.

// Unfollowed is the Result of a Pending answer that has the asker make the call as stock Go would, and not ask again.
const Unfollowed = -3

// OpParent is asked before a child is started. Its arguments are the program's path and a kernel.Text, in which the
// driver puts the child's value of abi.EnvParent if it needs one.
const OpParent abi.Op = 2101

// OpIntact asks whether the driver still has its descriptors, which C code may close, and the calls that it needs, which a filter may forbid. If the Result is 0 it does not:
// the rest of the process's life is a hole, and nothing more may be asked. So it is if the argument is the errno of a failure to poll them.
// Its third argument is the abi.Unseen that C code is known to have opened.
const OpIntact abi.Op = 2102

// Unjudged is the argument of OpIntact before a seccomp filter that the driver cannot judge. The Result is then 0 too.
const Unjudged = 1 << 16

// These are arguments of OpIntact before C code installs a filter.
const (
	Foreseen       = Unjudged + 1 + iota // the next is the address of its struct sock_fprog
	WantsFile                            // the next is where the driver puts the descriptor of an empty file
	ForeseenInFile                       // the next is that descriptor; the file has the program, and the driver closes it
)

// InGoMemory reports whether some addresses are known to be usable. The runtime sets it before it starts the driver.
var InGoMemory func(addr, size uintptr, write bool) bool

// IsFollowed reports whether a system call may move a message or output, change a socket or a descriptor's
// meaning, meet a fault, or end the log. But exit_group is left out, since package os calls it in a child that shares our memory.
//
//go:nosplit
func IsFollowed(nr uintptr) bool {
	switch nr {
	case kernel.SysRead, kernel.SysReadv, kernel.SysPread, kernel.SysPreadv, 327, // preadv2
		kernel.SysWrite, kernel.SysWritev, kernel.SysPwrite, kernel.SysPwritev, kernel.SysPwritev2,
		kernel.SysRecvfrom, kernel.SysRecvmsg, kernel.SysRecvmmsg, kernel.SysSendto, kernel.SysSendmsg, kernel.SysSendmmsg,
		kernel.SysSendfile, kernel.SysSplice, kernel.SysCopyFileRange,
		276, 278, 206, 425, // tee, vmsplice, io_setup, io_uring_setup
		kernel.SysSocket, kernel.SysConnect, kernel.SysBind, kernel.SysListen, kernel.SysAccept, kernel.SysAccept4, kernel.SysShutdown,
		kernel.SysGetsockname, kernel.SysGetpeername, kernel.SysSetsockopt, kernel.SysGetsockopt, kernel.SysEpollCtl,
		kernel.SysClose, kernel.SysCloseRange, kernel.SysDup, kernel.SysDup2, kernel.SysDup3, kernel.SysFcntl,
		74, 75, 277, kernel.SysFallocate, kernel.SysFtruncate, // fsync, fdatasync, sync_file_range
		kernel.SysExecve, kernel.SysExecveat, kernel.SysClone, kernel.SysFork,
		kernel.SysSeccomp, kernel.SysPrctl: // only if they install a filter
		return true
	}
	return false
}
