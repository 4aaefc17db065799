// Package sandbox starts a program that nobody trusts, with one descriptor and a short list
// of system calls. It needs no privilege, and Linux 5.11 or later.
//
// The filter must be in force before the program's first instruction, and os/exec has no
// place to install one between fork and exec. So the child is made here. Until it execs it
// shares our memory and may not run Go, and all that it does is work through a list of
// system calls that was prepared for it.
package sandbox

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/kernel"
)

// A Spec says what to start, and what it may do.
type Spec struct {
	Program  *os.File // a static executable
	Args     []string // by default, only a name
	Env      []string // its whole environment
	Channel  int      // our descriptor that it inherits; it has no other
	As       int      // the number by which it knows Channel; at least 3
	Syscalls []uint32 // any other system call kills it with SIGSYS
	// Starting has any other system call fail instead, without being made, so that a Go runtime can start.
	Starting bool
}

// Start starts the program and returns its pid. The caller must wait for it. It is killed
// when the calling program ends, however that happens; or if memory runs out, and it holds most.
func Start(s Spec) (pid int, err error) {
	if errProcessor != nil {
		return 0, errProcessor
	}
	done := make(chan struct{})
	parent() <- func() {
		pid, err = start(s)
		close(done)
	}
	if <-done; err == nil {
		theGuard.add(pid)
	}
	return pid, err
}

// parent runs functions on one thread that never ends, because the kernel sends the
// parent-death signal when the parent THREAD ends.
var parent = sync.OnceValue(func() chan<- func() {
	work := make(chan func())
	go func() {
		runtime.LockOSThread()
		for f := range work {
			f()
		}
	}()
	return work
})

// A call is a system call's number and arguments. The child replaces the number of a call
// that fails with the negated errno.
type call [7]uintptr

func start(s Spec) (int, error) {
	// Out of the way of the descriptor that the child will overwrite.
	program, err := unix.FcntlInt(s.Program.Fd(), unix.F_DUPFD_CLOEXEC, s.As+1)
	if err != nil {
		return 0, fmt.Errorf("starting a sandbox: %w", err)
	}
	defer unix.Close(program)

	var pins runtime.Pinner
	defer pins.Unpin()
	calls := prepare(s, program, &pins)

	// No handler of ours may run in the child, which resets them before it unblocks signals.
	var all, old unix.Sigset_t
	all.Val[0] = ^uint64(0)
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &all, &old); err != nil {
		return 0, fmt.Errorf("starting a sandbox: %w", err)
	}
	if s.Starting {
		defer fixAddresses()()
	}
	pid := vfork(&calls[0])
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &old, nil) // cannot fail where the first did not
	if pid < 0 {
		return 0, fmt.Errorf("starting a sandbox: %w; raise the limit on processes (ulimit -u)", syscall.Errno(-pid))
	}
	for i, c := range calls {
		if errno := -int(c[0]); errno > 0 {
			_, _ = unix.Wait4(pid, nil, 0, nil)
			return 0, fmt.Errorf("starting a sandbox: step %d of %d: %w; replay needs Linux 5.11 or later, with seccomp and executable memfds",
				i+1, len(calls), syscall.Errno(errno))
		}
	}
	return pid, nil
}

// fixAddresses has the calling thread's children get their stack and their vDSO at the same addresses each time, until undo is called.
// A starting runtime keeps those in its memory. Its filter is what confines it, and no secret address. A container may refuse this.
func fixAddresses() (undo func()) {
	const ask, noRandomAddresses = 0xffffffff, 0x40000
	old, _, errno := unix.RawSyscall(unix.SYS_PERSONALITY, ask, 0, 0)
	if errno != 0 {
		return func() {}
	}
	set := func(persona uintptr) { _, _, _ = unix.RawSyscall(unix.SYS_PERSONALITY, persona, 0, 0) } // a refusal changes nothing
	set(old | noRandomAddresses)
	return func() { set(old) }
}

// prepare lists what the child does between vfork and exec.
func prepare(s Spec, program int, pins *runtime.Pinner) []call {
	var random [8]byte
	_, _ = rand.Read(random[:]) // never fails
	ticket := binary.LittleEndian.Uint64(random[:])
	rules := filter(s, ticket)
	pins.Pin(&rules[0])

	text := func(s string) uintptr { return pinned(pins, &append([]byte(s), 0)[0]) }
	texts := func(all []string) uintptr {
		list := make([]uintptr, len(all)+1)
		for i, s := range all {
			list[i] = text(s)
		}
		return pinned(pins, &list[0])
	}
	if s.Args == nil {
		s.Args = []string{"reprise-sandbox"}
	}
	zeros := pinned(pins, new([4]uint64)) // a default action, an empty mask, a zero limit, an empty path
	as := uintptr(s.As)

	var calls []call
	for signal := uintptr(1); signal <= 64; signal++ {
		if signal != uintptr(unix.SIGKILL) && signal != uintptr(unix.SIGSTOP) {
			calls = append(calls, call{unix.SYS_RT_SIGACTION, signal, zeros, 0, 8})
		}
	}
	if hasYama() { // which lets only ancestors trace a process, and a Worker is its sibling
		calls = append(calls, call{unix.SYS_PRCTL, unix.PR_SET_PTRACER, uintptr(os.Getpid())})
	}
	return append(calls,
		call{unix.SYS_PRCTL, unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL)},
		call{unix.SYS_SETPGID}, // an interrupt at the terminal is for us alone
		call{unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, zeros, 0, 8},
		call{unix.SYS_SETRLIMIT, unix.RLIMIT_CORE, zeros},
		call{kernel.SysDup2, uintptr(s.Channel), as},
		call{unix.SYS_FCNTL, as, unix.F_SETFD, 0},
		call{unix.SYS_CLOSE_RANGE, 0, as - 1},
		call{unix.SYS_CLOSE_RANGE, as + 1, 1<<32 - 1, unix.CLOSE_RANGE_CLOEXEC},
		call{unix.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1},
		call{
			unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0,
			pinned(pins, &unix.SockFprog{Len: uint16(len(rules)), Filter: &rules[0]}),
		},
		call{
			unix.SYS_EXECVEAT, uintptr(program), zeros,
			texts(s.Args), texts(s.Env),
			unix.AT_EMPTY_PATH, uintptr(ticket),
		},
	)
}

// hasYama finds out by naming no tracer for this process, which is the default.
var hasYama = sync.OnceValue(func() bool { return unix.Prctl(unix.PR_SET_PTRACER, 0, 0, 0, 0) == nil })

func pinned[T any](pins *runtime.Pinner, p *T) uintptr {
	pins.Pin(p)
	return uintptr(unsafe.Pointer(p))
}
