package world

import (
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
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
		p.before = p.before.before
	}
	before := p.before
	stopped := slices.ContainsFunc(before.Fates, func(r abi.Record) bool { return r.Kind == abi.Signal })
	switch {
	case before.dead || !before.left || !before.Ends || before.LastAt > now || before.killedAsRecorded():
		p.inheritDisk()
	case stopped && before.successor == nil:
		p.awaited, before.successor = before, p
		p.assume("its supervisor", "the restart was taken to wait for the last life, which had been told to stop and was slower to do so")
	default:
		p.omitted, p.dead, p.left, before.outlivedRestart = true, true, true, true
		p.departure = Departure{p.Process.Name, p.Process.Event(p.seq), window.Time(now), "it was not restarted"}
		before.assume("its supervisor", "a recorded restart was left out, with what outside clients asked of the next life, since this life had not ended")
	}
}

// releaseSuccessor lets the life that awaits p go on, as long after p's end as it started in the recording.
func (p *process) releaseSuccessor() {
	next := p.successor
	if next == nil {
		return
	}
	start := p.last.Time + next.Segments[0].From - p.LastAt
	p.turnEnd.errands = append(p.turnEnd.errands, errand{p.last.Time, next.index, 0, func() {
		next.awaited = nil
		next.inheritDisk()
		if next.left {
			next.last.Time = max(next.last.Time, start)
			p.world.agenda[next.index] = slot{due: next.last.Time}
		}
	}})
}

// inheritDisk gives a life the files that the one before wrote in the rerun, if all of them are known. Otherwise it finds
// them all as it did in the recording: a mix of the two would be a state that never was, which a database calls corrupt.
func (p *process) inheritDisk() {
	before, disk := p.before, p.disk
	if disk.stale = before.leavesOtherFiles(); !disk.stale || !before.dead {
		return
	}
	for f := range before.disk.all() {
		appended := f.size >= 0 && !f.overwritten && before.LastOverwrite < before.leftAt
		if f.touched && !f.known() && !appended {
			return
		}
	}
	for name, f := range before.disk.files {
		if f.touched {
			disk.files[name], f.inherited = f, true
		}
	}
	for id, f := range before.disk.held {
		if f.touched {
			disk.held[id], f.inherited = f, true
		}
	}
}

// instruct answers for the processor, to a process that left its log as it started. Its packages ask in a fixed order.
func (p *process) instruct(q *Question, r *abi.Record) {
	i := slices.IndexFunc(p.Instructions, func(r abi.Record) bool { return r.Seq >= p.leftAt && r.Seq > p.instructed })
	if i < 0 {
		p.recall(q, r)
		return
	}
	p.instructed, r.Data = p.Instructions[i].Seq, p.Instructions[i].Data
}

// meetsInheritedFile reports whether a recorded call is about a file that an earlier life left otherwise.
func (p *process) meetsInheritedFile(r *abi.Record, q *Question) bool {
	if q == nil || !p.disk.stale {
		return false
	}
	if q = atForm(q); !isPathCall(q) {
		return false
	}
	f := p.disk.files[p.pathOf(q, 0, 0)]
	if o := p.opened[r.Seq]; f == nil && o != nil {
		f = p.disk.held[identity(o.Stat)]
	}
	return f != nil && f.inherited
}
