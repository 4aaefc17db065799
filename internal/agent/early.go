package agent

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"reprise.dev/reprise/internal/fleettime"
	"reprise.dev/reprise/internal/hostdir"
)

// Services may run before their host has reached a recorder. The host folder shows since when, but a restart
// of the machine empties it, so the agent also notes that time in its data folder. The fleet's time may
// not be known yet, so the note is by the wall clock.

// earlyPoll is how often an agent that has yet to join looks for services.
const earlyPoll = 250 * time.Millisecond

func (a *agent) earlyFile() string { return filepath.Join(a.Dir, "early") }

// keepEarlyNote writes the note once a service runs, unless there is an older one.
func (a *agent) keepEarlyNote(ctx context.Context) {
	every(ctx, earlyPoll, func() {
		since, _ := hostdir.RunningSince(a.HostDir) // noteEarly reports a failure
		if since == 0 {
			return
		}
		if _, wall := a.earlyNote(); wall == 0 {
			wall = a.clock.Wall() - (a.clock.Monotonic() - since)
			a.troubles.note("noting that services run before the host has joined", a.writeEarlyNote(wall))
		}
	})
}

func (a *agent) writeEarlyNote(wall int64) error {
	if err := a.writeFile(a.earlyFile(), fmt.Sprintln(a.incarnation, wall)); err != nil {
		return err
	}
	folder, err := a.FS.OpenDir(a.Dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// earlyNote returns who wrote the note and its time, or zeros.
func (a *agent) earlyNote() (incarnation uint64, wall int64) {
	f, err := a.FS.Open(a.earlyFile())
	if err != nil {
		return 0, 0
	}
	defer f.Close()
	if _, err := fmt.Fscan(f, &incarnation, &wall); err != nil {
		return 0, 0
	}
	return incarnation, wall
}

// readEarlyNote returns the note in the fleet's time, or 0. If the host folder still shows services, a note
// of this boot adds nothing. The wall clock is taken to have been as wrong as it is now, give or take MaxAhead.
func (a *agent) readEarlyNote(shown bool) int64 {
	incarnation, wall := a.earlyNote()
	if wall == 0 || shown && incarnation == a.incarnation {
		return 0
	}
	early := a.clock.Now() - max(0, a.clock.Wall()-wall) - fleettime.MaxAhead.Microseconds()
	if last := a.sink.last(); last != nil {
		early = max(early, last.Time+1)
	}
	return max(early, 1)
}

// dropEarlyNote is for when the roster has what the note says.
func (a *agent) dropEarlyNote() {
	if _, wall := a.earlyNote(); wall != 0 {
		_ = a.FS.Remove(a.earlyFile()) // failing that, the next join tries again
	}
}
