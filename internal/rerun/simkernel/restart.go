package simkernel

import (
	"cmp"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/window"
)

// restart is a life's place among those of its name. The supervisor is not recorded: it is taken to have
// started a life because the one before had ended, if it had.
type restart struct {
	omitted         bool     // it never starts
	outlivedRestart bool     // it was running when its next life was due, so that was omitted
	awaited         *process // the life that must end before this one does anything
	successor       *process // the life that awaits this one
	instructed      uint64   // the recorded event whose answer from the processor was last given again
}

// succeed decides how a life starts, given what has become of the one before.
func (p *process) succeed(now int64) {
	for p.before.omitted {
		p.PathsKnown = p.PathsKnown && !p.before.ChangesNames() // what that life did live is not undone
		p.before = p.before.before
	}
	before := p.before
	p.PathsKnown = p.PathsKnown && before.PathsKnown
	stopped := slices.ContainsFunc(before.Fates, func(r abi.Record) bool {
		return r.Kind == abi.Signal && slices.Contains([]unix.Signal{unix.SIGTERM, unix.SIGINT, unix.SIGHUP, unix.SIGQUIT}, unix.Signal(r.Result))
	})
	switch {
	case p.Replaces != nil && !before.dead:
		p.awaited, before.successor = before, p
	case p.Replaces != nil:
	case before.dead || !before.leftLog || !before.Ends || before.LastAt > now || before.killedAsRecorded():
		p.inheritDisk()
	case stopped && before.successor == nil:
		p.awaited, before.successor = before, p
		p.approximate("its supervisor", "the restart was taken to wait for the last life, which had been told to stop and was slower to do so")
	default:
		p.omitted, p.dead, p.leftLog, before.outlivedRestart = true, true, true, true
		p.departure = Departure{p.Process.Name, p.Process.Event(p.seq), window.Time(now), "it was not restarted", p.Process.ID}
		p.world.network.withdrawDials(p)
		before.approximate("its supervisor", "a recorded restart was left out, with what outside clients asked of the next life, since this life had not ended")
	}
}

// releaseSuccessor lets the life that awaits p go on, as long after p's end as it started in the recording.
func (p *process) releaseSuccessor() {
	next := p.successor
	if next == nil {
		return
	}
	start := p.last.Time + next.Segments[0].From - p.LastAt
	if next.Replaces != nil {
		start = p.last.Time + 1
	}
	p.turnEnd.deferredOps = append(p.turnEnd.deferredOps, deferredOp{p.last.Time, next.index, 0, func() {
		next.awaited = nil
		next.inheritDisk()
		if next.leftLog {
			next.last.Time = max(next.last.Time, start)
			p.world.agenda[next.index] = slot{due: next.last.Time}
		}
	}})
}

// inheritDisk gives a life the files that the one before wrote. Each is what the rerun wrote, over what the next life
// read in the recording. That is true only where the live run did not go on to write other things; otherwise the file is lost.
func (p *process) inheritDisk() {
	before, disk := p.before, p.disk
	if p.Replaces != nil { // it has this machine's files
		return
	}
	if disk.stale = before.leavesOtherFiles(); !disk.stale || !before.dead {
		return
	}
	overwritten := map[abi.FileID]bool{}
	overwrite := func(id abi.FileID) {
		overwritten[id], disk.held[id] = true, &file{name: unnamed, size: -1, under: never, id: id, inherited: true, lost: true}
	}
	for _, o := range before.Openings {
		if o.File != 0 && before.leftLog && o.LastOverwrite >= before.leftAt {
			overwrite(o.File)
		}
	}
	for id, last := range before.LastStores {
		if before.leftLog && last >= before.leftAt {
			overwrite(id)
		}
	}
	inherits := func(f *file) bool {
		exact := f.known() || f.size >= 0 && !f.overwritten && !overwritten[f.id]
		f.lost = f.lost || !exact && (f.altered || overwritten[f.id])
		f.inherited = !ofTheKernel(f.name) && (f.touched && exact || f.lost)
		return f.inherited
	}
	for name, f := range before.disk.files {
		if !inherits(f) {
			continue
		}
		disk.files[name] = f
		if f.origin != nil && before.disk.viewed[f.id] == f {
			disk.held[f.id] = f
		}
	}
	for id, f := range before.disk.held {
		if inherits(f) {
			disk.held[id] = f
		}
	}
	p.inheritNames()
}

// inheritedFile is the file of an earlier life that a call on a path is about, or nil. The id is that of the file which the recorded call found, or 0.
func (p *process) inheritedFile(q *Question, id abi.FileID) *file {
	if q == nil || !p.disk.stale {
		return nil
	}
	if q = atForm(q); !isPathCall(q) {
		return nil
	}
	name := p.pathOf(q, 0, 0)
	if f := cmp.Or(p.disk.files[name], p.disk.held[id]); f != nil && f.inherited {
		return f
	} else if !f.known() {
		return p.disk.movedAbove(name)
	}
	return nil
}

// endsRun ends the rerun if q opens a lost file to read it, and reports whether it does. As recorded, the file would disagree with
// what the other processes know of the last life; with the rerun's writes laid over it, it would be corrupt.
func (p *process) endsRun(q *Question, now int64) bool {
	stats := atForm(q).Op == kernel.SysFstatat
	if !baseline.IsOpen(q.Op) && !stats || !p.disk.stale {
		return false
	}
	recorded, _ := p.Answer(q.Op, q.Digest, now)
	f, flags := p.inheritedFile(q, p.opened[recorded.Seq].IfOpenedBy(q.Digest).FileID()), atForm(q).Args[2]
	if f != nil && f.origin != nil && f.size >= 0 && !f.replaced { // it was mapped, so each page is known or not by itself
		return false
	}
	if f == nil || !f.lost || stats && !f.replaced || !stats && (flags&unix.O_ACCMODE == unix.O_WRONLY || flags&unix.O_TRUNC != 0) {
		return false
	}
	name := p.pathOf(atForm(q), 0, 0)
	p.cannotAnswer(name, "the rerun ends where a restarted process opens this file, since the live run had overwritten or removed what it held, which is not recorded")
	p.endRun(now, fmt.Sprintf("%s restarts, and what it would find in %s is not known", p.Process.Name, name))
	return true
}

// endRun ends the rerun at a question of p that cannot be answered.
func (p *process) endRun(now int64, why string) {
	w := p.world
	p.awaited = p // for ever
	p.deferredOp(now, func() {
		if w.outcome.Ended == "" {
			w.outcome.Ended, w.until = why, now
			for _, other := range w.processes {
				w.until = max(w.until, other.last.Time)
			}
		}
	})
}

// instruct answers for the processor, to a process that left its log as it started. Its packages ask in a fixed order.
func (p *process) instruct(q *Question, r *abi.Record) {
	i := slices.IndexFunc(p.Instructions, func(r abi.Record) bool { return r.Seq >= p.leftAt && r.Seq > p.instructed })
	if p.Replaces != nil {
		p.instructAfresh(q, r)
		return
	} else if i < 0 {
		p.recall(q, r)
		return
	}
	p.instructed, r.Data = p.Instructions[i].Seq, p.Instructions[i].Data
}
