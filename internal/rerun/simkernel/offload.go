package simkernel

import (
	"encoding/binary"
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// The model cannot know how long an offloaded goroutine will compute until it has. So one Poll has the stretch run, and
// a later one lets its goroutine go on, once its checks have had the time that they took in the recording.

// offloading is the state of a process's compute threads, once it has left its log.
type offloading struct {
	stretches [abi.MaxStretches]baseline.Stretch // To is 0 until it is known
	resumed   abi.Offload                        // a setting that the process has yet to be told
}

// longestStretch is about how long a stretch runs before it is stopped, in µs. A collection may have to wait for that.
const longestStretch = 1000

func (p *process) resumeOffloading() {
	p.resumed = p.Offloading.Resumed(p.last.Time, p.seq)
	for _, s := range p.Offloading.UnderWay(p.last.Time, p.seq) {
		p.stretches[s.Slot] = s
	}
}

// stretchesOf decodes the input of a wait or a preemption.
func stretchesOf(q *Question) (all abi.Stretches) {
	if input := q.Input(0); len(input) > 0 {
		_, _ = binary.Decode(input, binary.LittleEndian, &all) // a short one tells of no stretch
	}
	return all
}

// stretchDue is when a slot gets the Wakeup that it awaits.
func (p *process) stretchDue(slot int, awaits abi.OffloadStep, checks uint32) int64 {
	s := &p.stretches[slot]
	switch {
	case awaits == abi.StretchRan:
		return 0
	case awaits != abi.StretchRejoins:
		return never
	case s.To == 0:
		s.To = p.Offloading.Ends(slot, s.From, int64(checks+1))
	}
	return s.To
}

// nextStretchDue is the earliest of those times.
func (p *process) nextStretchDue(q *Question) int64 {
	due := int64(never)
	for slot, s := range stretchesOf(q) {
		due = min(due, p.stretchDue(slot, abi.OffloadStep(s.Awaits), s.Checks))
	}
	return due
}

// addStretches adds to the Data of a Poll the Wakeups of compute threads that are due, as far as there is room.
func (p *process) addStretches(data []byte, q *Question, now int64) []byte {
	add := func(w abi.Wakeup) { data = binary.LittleEndian.AppendUint32(data, uint32(w)) }
	if p.resumed != abi.NeverOffload && len(data) < 4*abi.MaxWakeups {
		add(abi.OffloadSet.Wakeup(0, uint64(p.resumed)))
		p.resumed = abi.NeverOffload
	}
	for slot, asked := range stretchesOf(q) {
		s, step := &p.stretches[slot], abi.OffloadStep(asked.Awaits)
		switch {
		case len(data) == 4*abi.MaxWakeups || p.stretchDue(slot, step, asked.Checks) > now:
		case step == abi.StretchRejoins:
			add(step.Wakeup(slot, abi.RejoinValue(now-s.From, now-s.From)))
			*s = baseline.Stretch{}
		case s.Limit != 0:
			add(step.Wakeup(slot, s.Limit))
		default:
			p.approximate("its speed", "its offloaded goroutines were taken to compute, and to wait for a core, as those at that time in the recording did")
			time, checks := p.Offloading.Rate(now)
			add(step.Wakeup(slot, uint64(max(longestStretch*checks/time, 1))))
			*s = baseline.Stretch{From: now}
		}
	}
	return data
}

// keepPart answers OpBody. A rerun's stretches cannot race, so the process need not ask again until its next one.
func keepPart(q *Question, r *abi.Record) {
	r.Kind, r.Flags = abi.Part, r.Flags|abi.Kept|abi.Offloaded|abi.Dry
	r.Result, r.Peer, r.Conn, r.Data = q.Result, q.Peer, q.Conn, pieces(q.Input(0), q.Input(1))
}

// doubtMemory lists a process that may have begun the rerun with other memory than it had live, since it had offloaded in that segment.
//
// The segment has been replayed to its end, one stretch at a time, which is a legal execution of the program. If that agrees with every
// event and with the next image, the recording is of that execution as much as of the live one. The rerun and its controls all go on
// from it, as they go on with one legal schedule of many. So only a divergence is a guess. See journal/offload-by-default.md.
func (p *process) doubtMemory() {
	isUnproved := func(first uint64) bool { return first < p.leftAt && p.leftAt-1 <= p.Process.Segment(first).Last }
	switch {
	case !p.leftLog:
	case p.Diverges != 0:
		d := p.doubt(p.leftAt, "its memory", fmt.Sprintf("it had offloaded a goroutine, and its replay diverges at %v, so a data race may have left it other memory than it had live", p.Process.Event(p.Diverges)))
		d.Time, d.Remedy = p.departure.Time, "fix the data race, or record with no offload"
	case slices.ContainsFunc(p.Offloading.Firsts, isUnproved):
		d := p.list(p.leftAt, "its memory", "it had computed on several cores since its checkpoint, so it began from a serial run that agrees with the recording; a data race that changed nothing recorded is not in that run")
		d.Time = p.departure.Time
		p.world.presumeOf(p, "no process that computed on several cores had a data race which changed nothing recorded")
	}
}
