package port

import "reprise.dev/reprise/internal/shim/kernel"

// MayWaitForOthers reports whether a system call can wait for what another goroutine or process has yet to do.
//
//go:nosplit
func MayWaitForOthers(nr uintptr) bool {
	switch nr {
	case kernel.SysRead, kernel.SysReadv, kernel.SysRecvfrom, kernel.SysRecvmsg, kernel.SysRecvmmsg,
		kernel.SysWrite, kernel.SysWritev, kernel.SysSendto, kernel.SysSendmsg, kernel.SysSendmmsg,
		kernel.SysSendfile, kernel.SysSplice, 276, 278, // tee, vmsplice
		kernel.SysAccept, kernel.SysAccept4, kernel.SysConnect,
		kernel.SysOpen, kernel.SysOpenat, kernel.SysOpenat2, kernel.SysFlock, kernel.SysFcntl,
		kernel.SysPoll, kernel.SysPpoll, 23, 270, // select, pselect6
		kernel.SysEpollWait, 281, kernel.SysEpollPwait2, // epoll_pwait
		kernel.SysNanosleep, 230, // clock_nanosleep
		kernel.SysFutex, 449, // futex_waitv
		kernel.SysWait4, 247, // waitid
		65, 220, 69, 70, 242, 243: // semop, semtimedop, msgsnd, msgrcv, mq_timedsend, mq_timedreceive
		return true
	}
	return false
}

// InstallsFilter reports whether c asks for a seccomp filter, whose program is its third argument.
//
//go:nosplit
func (c *Call) InstallsFilter() bool {
	const setFilter, setSeccomp, filterMode = 1, 22, 2
	return c.Op == kernel.SysSeccomp && c.Args[0] == setFilter || c.Op == kernel.SysPrctl && c.Args[0] == setSeccomp && c.Args[1] == filterMode
}

// TakesWatchdogSignal reports whether c sets the action of a signal that the watchdog needs.
func (c *Call) TakesWatchdogSignal() bool {
	const sigTrap = 5
	return c.Op == kernel.SysSigaction && (c.Args[0] == WatchdogSignal || c.Args[0] == sigTrap) && c.Args[1] != 0
}
