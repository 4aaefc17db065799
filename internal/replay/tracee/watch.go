package tracee

import (
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// A Failure is a process doing what no recorded process does: dying, spinning or babbling.
type Failure struct{ What string }

func (f *Failure) Error() string { return f.What }

// tick is how often a process that owes a record is watched.
const tick = 250 * time.Millisecond

// watch fails once the tape has stood still for longer than HangTimeout. Only the time that the
// process spends computing or asleep counts, so a busy or suspended machine never makes a divergence.
func (p *Process) watch() error {
	if p.moved {
		p.moved, p.stillSince, p.asleep = false, -1, 0
		return nil
	}
	used := p.CPU()
	if p.stillSince < 0 {
		p.stillSince = used
	}
	if used-p.stillSince > p.HangTimeout {
		return &Failure{"the process spun, and never asked its next question"}
	}
	if p.sleeps() {
		p.asleep += tick
	}
	if p.asleep > p.HangTimeout {
		return &Failure{"the process slept, and never asked its next question"}
	}
	return nil
}

// sleeps is false of a process that is gone, of which the tape will tell.
func (p *Process) sleeps() bool {
	proc, err := procfs.NewProc(p.pid)
	if err != nil {
		return false
	}
	stat, err := proc.Stat()
	return err == nil && stat.State == "S"
}

// CPU is the processor time that the process has used.
func (p *Process) CPU() time.Duration {
	const scheduled = 2 // the kernel's CPUCLOCK_SCHED, as in clock_getcpuclockid(3)
	var t unix.Timespec
	if p.ended == nil && unix.ClockGettime(int32(^p.pid<<3|scheduled), &t) == nil {
		p.cpu = time.Duration(t.Nano())
	}
	return p.cpu
}

// died ends the process if need be, and says how it went.
func (p *Process) died() error {
	if p.ended != nil {
		return p.ended
	}
	p.CPU()
	_ = unix.Kill(p.pid, unix.SIGKILL) // does not change the status of one that is already exiting
	var status unix.WaitStatus
	for {
		if _, err := unix.Wait4(p.pid, &status, 0, nil); err != unix.EINTR {
			break
		}
	}
	switch {
	case status.ExitStatus() == abi.BadTape:
		p.ended = &Failure{"the process found its tape malformed"}
	case status.ExitStatus() == abi.NoMemory:
		p.ended = errors.New("this machine refused a replayed process the memory that it had live; raise the limits (ulimit -v and -d, vm.overcommit_memory), or replay on a larger machine")
	case status.Exited():
		p.ended = &Failure{fmt.Sprintf("the process exited with code %d", status.ExitStatus())}
	case status.Signal() == unix.SIGSYS:
		p.ended = &Failure{"the process made a system call of its own, and the sandbox killed it"}
	case status.Signal() == unix.SIGKILL:
		// The sandbox lets it send no signal, so this says nothing about the recording.
		p.ended = fmt.Errorf("a replayed process (pid %d) was killed, most likely because memory ran out; replay fewer epochs at once, or on a larger machine", p.pid)
	default:
		p.ended = &Failure{"the process died of " + unix.SignalName(status.Signal())}
	}
	return p.ended
}
