package threads

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// Agents and recorders share cores with the services that they record, and a request should not wait for them.
// They must not starve either, or a busy neighbour would stop all sealing. See journal/yielding.md.
const (
	// niceness leaves a thread a tenth of a core that a service wants too. SCHED_IDLE would leave it 0.3%.
	niceness = 10
	// slice is a little over Linux's default, so that from 6.12 on a service that wakes takes the core at once.
	slice = 4 * time.Millisecond
	// lowestBestEffort is an I/O priority. In the idle class, a sync could wait without limit.
	lowestBestEffort = 2<<13 | 7
)

// Yield puts the process below those that run at its present priority, for the CPU and the disk. Its children inherit that.
func Yield() error {
	attr, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return fmt.Errorf("reading the process's priority: %w", err)
	}
	return yield(attr, niceness)
}

// yield puts the process so many nice values below some settings.
func yield(attr *unix.SchedAttr, niceness int32) error {
	if attr.Policy != unix.SCHED_NORMAL && attr.Policy != unix.SCHED_BATCH {
		return nil // the operator has chosen a class
	}
	lower := unix.SchedAttr{Policy: unix.SCHED_BATCH, Flags: attr.Flags, Nice: min(attr.Nice+niceness, 19), Runtime: uint64(slice)}
	return Each(func(thread int) error {
		const ofThread = 1
		_, _, _ = unix.Syscall(unix.SYS_IOPRIO_SET, ofThread, uintptr(thread), lowestBestEffort) // failing that, Linux goes by the nice value
		return unix.SchedSetAttr(thread, &lower, 0)
	})
}

// Each changes a setting of every thread of the process.
func Each(set func(thread int) error) error {
	// A thread that begins meanwhile may inherit the old setting.
	for done, found := map[string]bool{}, true; found; {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		found = false
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name()) // the kernel names them
			if err := set(id); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("lowering the process's priority: %w", err)
			}
			found = found || !done[thread.Name()]
			done[thread.Name()] = true
		}
	}
	return nil
}
