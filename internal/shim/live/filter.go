package live

import (
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

// A seccomp filter that suits the stock service may kill the process for a call that only the shim makes.

// The calls that recording cannot do without: for any process, and for one that may have sockets.
var (
	neededCalls = [...]uintptr{
		kernel.SysFallocate, kernel.SysSendfile, kernel.SysSignalfd, kernel.SysSetpgid, kernel.SysCloseRange,
		kernel.SysFstatfs, kernel.SysStat, kernel.SysPoll, kernel.SysPpoll, kernel.SysIoctl, kernel.SysPwrite, kernel.SysFaccessat,
	}
	neededSocketCalls = [...]uintptr{kernel.SysSendto, kernel.SysRecvfrom, kernel.SysRecvmmsg}
)

// mayRecord reports whether the process would outlive those.
func mayRecord() bool {
	return mayDecline() && kernel.Survives(neededCalls[:]...) && kernel.CanPoll() &&
		(kernel.Survives(neededSocketCalls[:]...) || !kernel.Survives(kernel.SysSocket))
}

// mayDecline reports whether it would outlive those by which Decline tells the agent.
func mayDecline() bool {
	const geteuid = 107
	return kernel.SurvivesWaiting() && kernel.Survives(kernel.SysOpen, kernel.SysFstat, kernel.SysFlock, kernel.SysRenameat, kernel.SysUnlinkat, kernel.SysFtruncate,
		kernel.SysGetpid, geteuid, kernel.SysGetrandom, kernel.SysClockGettime)
}

// timeoutWithNoNote is how long, in µs, such a process waits to be seen by a running agent.
const timeoutWithNoNote = 11 * abi.CheckTimeout

// claimOnly takes the claim of an unrecorded process, with no call that stock Go does not make. It leaves no note,
// so only an agent that runs during the process's life learns of it.
func claimOnly(given uintptr) {
	var path hostPath
	path.set(given)
	key := abi.PathKey(kernel.CString(kernel.Addr(&path)))
	var c claim
	c.open()
	c.lockTag(key, uint64(given)) // the address of the environment is random
	awaitCheck([2]abi.ClaimKey{key, key}, timeoutWithNoNote)
}
