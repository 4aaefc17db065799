package agent

import (
	"context"
	"time"
)

// A host waits this long for its recorders before it lets its services begin their rings without
// them. Time is sealed without a host that is not on the roster, so such a host holds its services
// back for nearly as long as they would wait for the folder.
const (
	memberPatience   = 3 * time.Second
	newcomerPatience = 8 * time.Second
)

// enlistOrAdmit is enlist, but makes the host folder meanwhile if the recorders are slow to answer.
// Otherwise the host's services would start unrecorded, and be a hole for as long as they ran. The
// folder's clock is then a guess, so the collector passes over all that was stamped by it.
func (a *agent) enlistOrAdmit(ctx context.Context) (joined int64, ok bool) {
	patience := memberPatience
	if last := a.sink.last(); last == nil || last.Farewell {
		patience = newcomerPatience
	}
	admitted := make(chan struct{})
	admit := time.AfterFunc(patience, func() {
		defer close(admitted)
		dir, err := a.openHostDir(true)
		if err == nil {
			err = dir.Close()
		}
		if err != nil { // it is opened again once the host is on the roster
			a.Log.Warn("cannot make the host folder", "error", err)
		}
	})
	stopNoting := together(ctx, a.keepEarlyNote)
	joined, ok = a.enlist(ctx)
	stopNoting()
	if !admit.Stop() {
		<-admitted
	}
	if ok {
		a.noteEarly() // a service may have begun during the join, which stayOnRoster repeats
	}
	return joined, ok
}
