package agent

import (
	"context"
	"time"

	"reprise.dev/reprise/internal/fleettime"
)

// clockPatience is how long a host waits for the fleet's time before it lets its services record
// without it. It is well within the time that a service waits for the host folder.
const clockPatience = 3 * time.Second

// admitServices makes the host folder of a host that has restarted and can reach no recorder.
// Otherwise its services would start unrecorded, and be a hole for as long as they ran.
//
// The folder's clock carries on from the host's last promise, so it is behind, and steps forward once
// the time is known. All that is stamped before then lies in the hole that the restart makes. The
// wall clock would not do: if it were ahead, those stamps would fall in time that is yet to be sealed.
func (a *agent) admitServices(ctx context.Context) error {
	last := a.sink.last()
	if last == nil { // a new host may not record before it is on the roster
		return nil
	}
	select {
	case <-a.clock.Known():
		return nil
	case <-ctx.Done():
		return nil
	case <-time.After(clockPatience):
	}
	monotonic := a.Monotonic
	if monotonic == nil {
		monotonic = fleettime.Monotonic
	}
	dir, err := a.openHostDir(last.Time + 1 - monotonic())
	if err != nil {
		return err
	}
	return dir.Close()
}
