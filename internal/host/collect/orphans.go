package collect

import (
	"cmp"
	"context"
	"fmt"

	"reprise.dev/reprise/internal/beat"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir"
)

// A process that was told to record and has no ring is missing. Each summary of its time says so, and still promises
// the events of the other processes.

// watch checks for unrecorded processes until ctx ends, so that one which comes and goes between two
// flushes is seen too. It does not wait for the sink, as a flush may.
func (c *Collector) watch(ctx context.Context) {
	for beat.Next(ctx, fillCheckInterval) {
		_ = c.dir.CheckClaims(hostdir.Unrecorded) // the next flush checks too, and reports the error
	}
}

// readTime fixes the time to be promised, between two checks for orphans. So an orphan that lived
// at that time is seen, and one that is not seen had either gone by then or not begun.
func (f *flush) readTime() error {
	// Two folders with one host's name may both be in use on a machine. The processes of another
	// folder are this one's concern only if they were running when it began.
	scope := hostdir.ThisFolder
	if f.saved.Orphan != "" {
		scope = hostdir.ThisHost
	}
	if err := f.dir.CheckClaims(scope); err != nil {
		return err
	}
	f.time = max(f.dir.Now(), f.saved.Promised)
	if err := f.dir.CheckClaims(scope); err != nil {
		return err
	}
	f.sighting = f.dir.Sighting()
	f.orphan = f.orphanCause(f.sighting, f.saved.Sighting)
	return nil
}

// orphanCause returns the cause of the hole that an orphan makes, or "" if none has been seen since before.
func (c *Collector) orphanCause(latest, before hostdir.Sighting) string {
	if latest == before {
		return ""
	}
	who := "a process"
	if latest.Pid() != 0 {
		who = fmt.Sprint("the process with pid ", latest.Pid())
	}
	if user, ok := c.dir.SightedUser(); ok {
		who += fmt.Sprint(" of user ", user)
	}
	return who + " could not use the host folder, had its ring deleted, or took over from a recorded parent, and must be restarted"
}

// reportOrphan marks s if an orphan may have lived during its promise. It returns the next
// bookmark's Orphan, which is empty once a promise has passed the last one's death.
func (f *flush) reportOrphan(s *format.Summary) string {
	cause := cmp.Or(f.orphan, f.saved.Orphan)
	if cause == "" {
		return ""
	}
	s.Unrecorded = cause
	if s.Time < f.time {
		return cause
	}
	return f.orphan
}
