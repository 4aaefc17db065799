package task

import (
	"context"
	"syscall"
	"time"
)

// A task need not report its progress to be left alone. One that says nothing cannot be told from one that hangs, but a process
// that uses no CPU is doing no work for it. So a worker vouches for its silent tasks for as long as it computes, up to a limit.

const (
	// vouchEvery is how often that is looked at, and leastBusy the CPU time in it that counts as work.
	vouchEvery, leastBusy = stuckAfter / 4, time.Second
	// longestSilence is when a task is no longer vouched for, since the work may be all another's.
	longestSilence = 10 * time.Minute
)

// spentHere returns the CPU time of this process, and of its children that have ended.
func spentHere() (spent time.Duration) {
	for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
		var usage syscall.Rusage
		_ = syscall.Getrusage(who, &usage) // it fails only for a wrong argument
		spent += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	return spent
}

// vouch calls alive now and then while the site works, until ctx ends. It also does while the task waits for tasks that it has dealt onward.
// Their signs of life count as its own, so it is given up if one of them hangs in this process, where no other attempt can be made.
func (e *Env) vouch(ctx context.Context, alive func()) {
	s, moves := e.site, e.moves.Load
	spent, moved, silentSince := s.spent(), moves(), time.Now()
	for {
		select {
		case <-time.After(vouchEvery):
		case <-ctx.Done():
			return
		}
		before, movedBefore := spent, moved
		if spent, moved = s.spent(), moves(); moved != movedBefore {
			silentSince = time.Now()
		}
		if (spent-before >= leastBusy || e.dealing.Load() > 0) && time.Since(silentSince) < longestSilence {
			alive()
		}
	}
}
