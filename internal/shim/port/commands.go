package port

import "reprise.dev/reprise/internal/shim/kernel"

// These are the models of calls whose shape depends on a command among their arguments.

func fcntl(command uintptr) model {
	const lock = 32
	switch command {
	case kernel.FDupFD, kernel.FDupFDCloexec, kernel.FGetFlags, kernel.FSetFlags,
		1, 2, 1031, 1032, 1033, 1034: // close-on-exec, a pipe's size, seals
		return with(OnFD)
	case 5, 6, 36, 37: // test and try a lock
		return with(OnFD, inOut(2, lock))
	case 7, 38: // wait for one
		return with(OnFD|Waits, in(2, lock))
	}
	return model{}
}

func ioctl(request uintptr) model {
	const termios, termios2, ifreq = 36, 44, 40
	switch request {
	case 0x5401: // TCGETS
		return with(OnFD, out(2, termios))
	case 0x5402, 0x5403, 0x5404: // TCSETS
		return with(OnFD, in(2, termios))
	case 0x5413: // TIOCGWINSZ
		return with(OnFD, out(2, 8))
	case 0x5414: // TIOCSWINSZ
		return with(OnFD, in(2, 8))
	case 0x802c542a: // TCGETS2
		return with(OnFD, out(2, termios2))
	case 0x540f, 0x5411, 0x541b, // TIOCGPGRP, TIOCOUTQ, FIONREAD
		0x80045430, 0x1268: // TIOCGPTN, BLKSSZGET
		return with(OnFD, out(2, 4))
	case 0x40045431: // TIOCSPTLCK
		return with(OnFD, in(2, 4))
	case 0x80081272: // BLKGETSIZE64
		return with(OnFD, out(2, 8))
	case 0x8910, 0x8913, 0x8915, 0x891b, 0x8921, 0x8927, 0x8933: // an interface's name, flags, address, mask, MTU, MAC and index
		return with(OnFD, inOut(2, ifreq))
	}
	return model{}
}

// prctl leaves out whatever would hinder the driver: a filter on system calls, adopting the
// orphans of checkpoints, or a change to what an instruction does.
func prctl(option uintptr) model {
	const name = 16
	switch option {
	case 1, 3, 7, 21, 23, 27, 30, 39: // PR_SET_PDEATHSIG; and get dumpable, keepcaps, seccomp, a bound, securebits, timer slack, no_new_privs
		return with(0)
	case 4, 8, 24, 38, 47: // set dumpable and keepcaps, drop a bound, set no_new_privs, ambient capabilities
		return with(Identity)
	case 2, 37: // PR_GET_PDEATHSIG, PR_GET_CHILD_SUBREAPER
		return with(0, out(1, 4))
	case 15: // PR_SET_NAME
		return with(0, path(1))
	case 16: // PR_GET_NAME
		return with(0, out(1, name))
	}
	return model{}
}

// capabilities is the size of the sets that go with a header. Any other version is an error,
// which is how a program asks for the kernel's.
func capabilities(header uintptr, memory *probe) uint16 {
	const sets = 12
	if !memory.usable(header, 4, false) {
		return 0
	}
	switch *kernel.At[uint32](header) {
	case 0x19980330:
		return sets
	case 0x20071026, 0x20080522:
		return 2 * sets
	}
	return 0
}
