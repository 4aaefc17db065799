package doctor

import (
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/kernel"
)

type call struct {
	name   string
	number uintptr
}

// These are calls that stock Go does without, so a filter that suits a service may well forbid them.
var (
	recordingCalls = []call{
		{"fallocate", unix.SYS_FALLOCATE}, {"flock", unix.SYS_FLOCK}, {"fstatfs", unix.SYS_FSTATFS}, {"ftruncate", unix.SYS_FTRUNCATE},
		{"getrandom", unix.SYS_GETRANDOM}, {"madvise", unix.SYS_MADVISE}, {"pread64", unix.SYS_PREAD64},
		{"renameat", unix.SYS_RENAMEAT}, {"sendfile", unix.SYS_SENDFILE}, {"signalfd4", unix.SYS_SIGNALFD4},
	}
	replayCalls = []call{{"memfd_create", unix.SYS_MEMFD_CREATE}, {"process_vm_readv", unix.SYS_PROCESS_VM_READV}, {"seccomp", unix.SYS_SECCOMP}}
)

// refusedCalls tries each call with invalid arguments, which one that is allowed rejects in some other way.
func refusedCalls() (names []string) {
	const invalid = ^uintptr(0)
	for _, c := range slices.Concat(recordingCalls, replayCalls) {
		errno := unix.EPERM
		if kernel.Survives(c.number) {
			_, _, errno = unix.Syscall6(c.number, invalid, invalid, invalid, invalid, invalid, invalid)
		}
		if errno == unix.EPERM || errno == unix.EACCES || errno == unix.ENOSYS {
			names = append(names, c.name)
		}
	}
	return names
}

func (h Host) evaluateCalls(needed []call, level Level, purpose, meanwhile string) Finding {
	var refused []string
	for _, c := range needed {
		if slices.Contains(h.Refused, c.name) {
			refused = append(refused, c.name)
		}
	}
	found := yesNo(refused == nil, "those that "+purpose+" needs are allowed", purpose+" needs these, which are forbidden: "+strings.Join(refused, ", "))
	return expect(refused == nil, level, "system calls", found, "Allow them in the seccomp profile, or in SystemCallFilter. "+meanwhile)
}
