// Package threads suits Go's scheduler to a node that wakes often, and each time does little.
//
// By default, a third of such a node's CPU goes to waking threads that then find no work. Each goroutine that becomes
// runnable wakes one, if GOMAXPROCS allows. And the runtime's monitor thread wakes every 70 µs while any goroutine runs.
// See journal/node-costs.md.
package threads

import (
	"context"
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/beat"
)

const (
	// timerSlack is how late the kernel may end a thread's sleep. A goroutine that blocks in a system call
	// keeps others from its thread for twice as long at most.
	timerSlack = time.Millisecond
	// period is how often the use of CPU is measured.
	period = 500 * time.Millisecond
	// calmPeriods is how many in a row must have had threads to spare before any is given up.
	calmPeriods = 6
)

// Scale keeps GOMAXPROCS between 1 and most, by the CPU that the process uses, until ctx ends.
// It does nothing if the operator has set GOMAXPROCS.
func Scale(ctx context.Context, most int) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	// This fails in a binary that uses cgo, which then only costs more. New threads inherit the setting.
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
	defer runtime.SetDefaultGOMAXPROCS()
	most = min(most, runtime.GOMAXPROCS(0))
	s := scaler{threads: most, most: most}
	for at, used := time.Now(), cpuTime(); ; {
		runtime.GOMAXPROCS(s.threads) // it returns at once if that is no change
		if !beat.Next(ctx, period) {
			return
		}
		now, total := time.Now(), cpuTime()
		s.observe(now.Sub(at), total-used)
		at, used = now, total
	}
}

// A scaler adds threads at once, and gives them up slowly.
type scaler struct {
	threads, most int
	calm          int // periods in a row
}

// observe takes how long the last period really was, and the CPU that was used in it. A period that ends late shows
// that goroutines wait, though little CPU is used: threads are blocked in the kernel, or the machine has no core for them.
func (s *scaler) observe(elapsed, used time.Duration) {
	const busy, idle = 0.4, 0.125 // shares of each thread's time
	const late = 25 * time.Millisecond
	switch share := float64(used) / float64(elapsed) / float64(s.threads); {
	case share > busy || elapsed > period+late:
		s.threads, s.calm = min(4*s.threads, s.most), 0
	case share > idle:
		s.calm = 0
	case s.calm < calmPeriods:
		s.calm++
	default:
		s.threads = (s.threads + 1) / 2
	}
}

func cpuTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t) // this clock cannot fail
	return time.Duration(t.Nano())
}
