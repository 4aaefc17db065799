package format_test

import (
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// A call that is left out makes `why` say that a cause and its effect are concurrent.
func TestSignalsAndFilesCarryCauses(t *testing.T) {
	for want, calls := range map[[2]bool][]abi.Op{
		{true, false}: {
			unix.SYS_PIDFD_SEND_SIGNAL, // which is what os.Process.Signal calls
			unix.SYS_KILL, unix.SYS_PWRITE64, unix.SYS_FCHOWNAT, unix.SYS_FCHMODAT2, unix.SYS_SETXATTR, unix.SYS_FREMOVEXATTR,
		},
		{false, true}:  {unix.SYS_PREAD64, unix.SYS_LSEEK, unix.SYS_ACCESS, unix.SYS_GETXATTR, unix.SYS_FLISTXATTR},
		{true, true}:   {unix.SYS_OPENAT, unix.SYS_MKNODAT, unix.SYS_RENAME, unix.SYS_UNLINK},
		{false, false}: {unix.SYS_GETPID, unix.SYS_GETRANDOM},
	} {
		for _, op := range calls {
			if leaves, returns := format.Outside(&abi.Record{Kind: abi.Syscall, Op: op}); [2]bool{leaves, returns} != want {
				t.Errorf("system call %d: leaves is %v, and returns is %v", op, leaves, returns)
			}
		}
	}
}
