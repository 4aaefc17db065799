package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/roster"
)

// enrol waits until the host may record: it knows the fleet's time, and its incarnation is on a quorum's roster
// from before now. If the host is new, or had left and has restarted, enrol says when it joined.
func (a *agent) enrol(ctx context.Context) (joined int64, ok bool) {
	a.Log.Info("learning the fleet's time")
	select {
	case <-a.clock.Known():
	case <-ctx.Done():
		return 0, false
	}
	last := a.sink.last()
	if last != nil && !last.Farewell && last.Incarnation == a.incarnation {
		a.noteIncarnations() // an earlier release may have noted no hardware
		return 0, true       // only an enrolled incarnation makes a summary
	}
	var r roster.Roster
	if !a.retry(ctx, func(ctx context.Context) (err error) {
		if r, err = a.cluster.Roster(ctx, 0); err != nil || last != nil {
			return err
		}
		return a.markIfNew(r)
	}) {
		return 0, false
	}
	var farewell int64
	if last != nil && last.Farewell {
		farewell = last.Time
	}
	a.findPredecessors(r)
	if !a.retry(ctx, func(ctx context.Context) (err error) {
		r, err = a.join(ctx, farewell)
		return err
	}) {
		return 0, false
	}
	latest, _ := r.Latest(a.Host)
	own := r.IncarnationsOf(a.Host)
	since := own[slices.IndexFunc(own, func(in roster.Incarnation) bool { return in.ID == a.incarnation })].Since
	client.Sleep(ctx, time.Duration(max(latest.Since, since)+1-a.clock.Now())*time.Microsecond)
	switch {
	case last == nil && hostdir.Unused(a.HostDir):
		joined = r.Members[slices.IndexFunc(r.Members, a.joinedAs)].Since
	case farewell != 0 && latest.Since > farewell && since == latest.Since: // no other folder has been in use since it left
		joined = since
	}
	return joined, ctx.Err() == nil
}

// retry repeats a step of enrolment until it succeeds, and reports false if ctx ends first.
func (a *agent) retry(ctx context.Context, step func(context.Context) error) bool {
	for ; ctx.Err() == nil; client.Pause(ctx) {
		err := step(ctx)
		a.failureLog.note("joining the roster", err)
		if err == nil {
			return true
		}
	}
	return false
}

// markIfNew is for an agent with no past. If its host is on the roster already, it has lost its data, and cannot say
// that it ran nothing; unless its folder shows that the last agent died between joining and opening it.
func (a *agent) markIfNew(r roster.Roster) error {
	if slices.ContainsFunc(r.Members, a.joinedAs) {
		return nil
	}
	return hostdir.MarkUnused(a.HostDir)
}

// joinedAs reports whether a membership is one that an agent of this host asked for.
func (a *agent) joinedAs(m roster.Member) bool { return m.Host == a.Host && !m.Declared }

// join puts the host and its incarnation on the roster. Farewell is as in a roster.Applicant.
func (a *agent) join(ctx context.Context, farewell int64) (roster.Roster, error) {
	r, err := a.cluster.Apply(ctx, roster.Applicant{
		Host: a.Host, Incarnation: a.incarnation, Asked: a.clock.Now(), Peers: a.readPeers(),
		Addresses: a.addresses(), Farewell: farewell, Predecessors: a.predecessors,
	})
	if err == nil && !slices.Contains(r.Present(), roster.Key(a.Host, a.incarnation)) {
		err = errors.New("another agent has just joined under this host's name")
	}
	if err == nil && a.predecessors != nil {
		a.predecessors = nil
		a.noteIncarnations()
	}
	return r, err
}

// A machine that restarts without a farewell ends its earlier incarnations by naming them as it enrols. The file
// "incarnations" has the machine's identity on its first line, and then those that may still be on the roster.

// maxPredecessors bounds that list, for a machine that keeps restarting while it is cut off.
const maxPredecessors = 64

func (a *agent) incarnationsFile() string { return filepath.Join(a.Dir, "incarnations") }

// findPredecessors sets the predecessors, and adds this incarnation to the file BEFORE it can be on the roster.
// A data folder that may have been copied from another machine, or from an agent that still runs, names none.
// An incarnation of this very kernel needs no file: its agent's lock shows whether it runs, and its services' claims
// keep them missing for as long as they do.
func (a *agent) findPredecessors(r roster.Roster) {
	var text []byte
	if f, err := a.FS.Open(a.incarnationsFile()); err == nil {
		text, _ = io.ReadAll(f) // an incarnation that is not named stays awaited
		_ = f.Close()           // it was only read
	}
	noted, rest, _ := strings.Cut(string(text), "\n")
	var earlier []uint64
	if last := a.sink.last(); last != nil { // the file may not have been written in that boot
		earlier = append(earlier, last.Incarnation)
	}
	for field := range strings.FieldsSeq(rest) {
		if id, err := strconv.ParseUint(field, 10, 64); err == nil && !slices.Contains(earlier, id) {
			earlier = append(earlier, id)
		}
	}
	if a.hardware().differs(strings.Fields(noted)) {
		earlier = nil
	}
	for _, in := range r.IncarnationsOf(a.Host) {
		if in.Until == 0 && a.Config.Network == nil && hostdir.ShareAKernel(in.ID, a.incarnation) { // a simulation has one kernel
			earlier = append(earlier, in.ID)
		}
	}
	earlier = slices.DeleteFunc(earlier, func(id uint64) bool { return id == a.incarnation || hostdir.IncarnationRuns(id) })
	a.predecessors = earlier[:min(len(earlier), maxPredecessors)]
	a.noteIncarnations()
}

func (a *agent) noteIncarnations() {
	text := strings.Join(a.hardware(), " ") + "\n"
	for _, id := range append(slices.Clip(a.predecessors), a.incarnation) {
		text += fmt.Sprintln(id)
	}
	if err := a.writeFile(a.incarnationsFile(), text); err != nil {
		a.Log.Warn("cannot note this boot in the data folder; if the machine restarts before it has recorded, run `reprise hosts remove`", "error", err)
	}
}
