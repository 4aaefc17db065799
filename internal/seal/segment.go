package seal

import (
	"container/heap"
	"fmt"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/format"
)

// linger is how long a segment that cannot be replayed stays in the way after each of its runs.
// Without it, the instants between its runs would be slivers of sealed time. With more, a process
// that is paused would spoil the whole of its pause. It is fixed in advance, because a later run
// may not unseal anything.
const linger = int64(5 * time.Second / time.Microsecond)

// Margin is how long after its horizon a verdict begins to hold. Until then, a run that it has not read may linger.
const Margin = linger + int64(time.Second/time.Microsecond)

// checkBatch is how many segments one goroutine checks.
const checkBatch = 128

// A segment is a checkpoint and the events after it.
type segment struct {
	log        *log
	checkpoint uint64
	epoch      int64
	runs       []run
	from       int64 // the time of its first known event

	needs, neededBy []need
	// spoiled holds, for Open and for Broken, from when the segment is at least that bad.
	spoiled [Broken + 1]spoilage
}

// A run is one of a segment's runs, and the quiet after it.
type run struct {
	*format.Run
	until int64 // the process is known to have done nothing more through this time
}

// A need says that, from some time on, one segment cannot be replayed without another.
type need struct {
	by, of *segment
	since  int64
	sure   bool // false if it would end with the arrival of an image
}

// A spoilage is the time from which a segment cannot be replayed, and the cause at the root of that.
type spoilage struct {
	since int64
	cause *obstacle
}

// findSegments groups a log's runs into segments.
func (v *Verdict) findSegments(l *log) {
	var s *segment
	for i := range l.parts {
		p := &l.parts[i]
		if p.run == nil || p.run.Segment == 0 {
			continue
		}
		if s == nil || s.checkpoint != p.run.Segment {
			s = &segment{log: l, checkpoint: p.run.Segment, epoch: p.run.Epoch, from: p.from}
			s.spoiled[Open].since, s.spoiled[Broken].since = never, never
			v.segments = append(v.segments, s)
		}
		r := run{p.run, p.run.To}
		if next := l.parts[i+1].from; next != never {
			r.until = max(r.until, next-1)
		}
		p.segment, s.runs = s, append(s.runs, r)
	}
}

// spoil finds what each segment lacks, passes that on to the segments that need it, and blocks
// the time that they ran for.
func (v *Verdict) spoil() {
	var disorder []obstacle
	for _, o := range v.obstacles {
		if o.disorders() {
			disorder = append(disorder, o)
		}
		if o.state == Open && !o.earlier {
			v.awaited = append(v.awaited, Stretch{From: o.from, To: o.to})
		}
	}
	v.awaited = v.awaited.With()
	// These checks are nearly all the work. Each writes only to its own segment, so they can share
	// the cores and still owe nothing to chance.
	var checks sync.WaitGroup
	for batch := range slices.Chunk(v.segments, checkBatch) {
		checks.Go(func() {
			for _, s := range batch {
				v.checkLog(s)
				v.checkStart(s)
				v.checkHeard(s)
				v.checkOrder(s, disorder)
			}
		})
	}
	checks.Wait()
	for _, s := range v.segments {
		for _, n := range s.needs {
			n.of.neededBy = append(n.of.neededBy, n)
		}
	}
	v.spread(Open)
	v.spread(Broken)
	for _, s := range v.segments {
		v.blockSpoiled(s)
		v.checkRemoved(s)
	}
}

// lacks notes that a segment cannot be replayed from some time on, because of o.
func (v *Verdict) lacks(s *segment, since int64, o obstacle) {
	for state := Open; state <= o.state; state++ {
		if since < s.spoiled[state].since {
			s.spoiled[state] = spoilage{since, &o}
		}
	}
	if o.earlier { // then there is a limit to how far back it is worth looking
		// What is lacking was stamped before the horizon, or no later than o.to if it was part of a backlog.
		limit, cause := max(v.horizon, o.to)+v.runUp, v.tooOld()
		if v.horizon <= v.Began {
			limit, cause = since, "it needs events that were never stored"
		}
		flaw := s.flaw(cause)
		flaw.unknown = o.unknown
		v.lacks(s, max(since, limit), flaw)
	}
}

// await is lacks for evidence that does not lengthen the run-up, and so sets no limit on how far back to look.
func (s *segment) await(since int64, o obstacle) {
	if since < s.spoiled[Open].since {
		s.spoiled[Open] = spoilage{since, &o}
	}
}

func (v *Verdict) tooOld() string {
	return fmt.Sprintf("a replay would have to start more than %v earlier", time.Duration(v.runUp)*time.Microsecond)
}

// flaw is a cause that lies with the segment itself. Its extent is filled in once that is known.
func (s *segment) flaw(cause string) obstacle { return s.log.lost(0, 0, never, never, cause) }

// checkLog looks for events that are missing between a segment's checkpoint and its last run. They
// spoil it only from the run after them, since what came before may have been sealed by then.
func (v *Verdict) checkLog(s *segment) {
	l := s.log
	var missing *obstacle
	for _, p := range l.parts[l.find(s.checkpoint) : l.find(s.runs[len(s.runs)-1].Last)+1] {
		if p.missing != nil {
			missing = p.missing
		} else if missing != nil {
			v.lacks(s, p.from, *missing)
			missing = nil
		}
	}
	v.lacks(s, s.from+v.runUp, s.flaw(v.tooOld()))
	if l.rival != nil {
		v.lacks(s, s.from, s.flaw(fmt.Sprintf("host %s reports a process with the same id", l.rival.name)))
	}
}

// checkStart finds where a replay of the segment can start.
func (v *Verdict) checkStart(s *segment) {
	l := s.log
	state, cause := l.image(s.checkpoint)
	if state == Sealed || l.parts[l.find(s.checkpoint)].missing != nil || cause == format.Stillborn {
		return
	}
	before := l.parts[l.find(s.checkpoint-1)]
	switch {
	case v.hidesFate(l, s.checkpoint):
		s.await(s.from, l.earlierLog())
	case before.segment != nil:
		s.need(before.segment, s.from, state == Broken)
	case before.missing != nil && before.missing.earlier && state == Broken:
		v.lacks(s, s.from, *before.missing)
	case state == Broken:
		v.lacks(s, s.from, s.flaw("its checkpoint was lost, with nothing before it to replay from: "+cause))
	default:
		v.lacks(s, s.from, obstacle{state: Open, earlier: before.missing != nil && before.missing.earlier,
			wait: Wait{Cluster: l.Cluster, Host: l.Host, Process: l.Name, For: "its checkpoint"}})
	}
}

// checkHeard finds the writes that a replay of the segment must regenerate.
func (v *Verdict) checkHeard(s *segment) {
	for _, run := range s.runs {
		for _, h := range run.Heard {
			v.checkCause(s, run, h)
			if h.LastNeeded == 0 {
				continue
			}
			sender := v.sender(h.Sender, run.From-v.runUp)
			if sender == nil && v.onlyFenced(run.From-v.runUp, run.To) {
				s.await(run.From, unknownSender(h.Sender, v.hides(run.From-v.runUp)))
				continue
			}
			if sender == nil { // it was born too lately to be known, or died too long ago
				v.lacks(s, run.From, unknownSender(h.Sender, !v.awaits(run.From-v.runUp, run.To)))
				continue
			}
			first, last := sender.find(h.FirstNeeded), sender.find(h.LastNeeded)
			for i := min(first, last); i <= last; i++ {
				// A read is later than its write, so the need begins no sooner than the part does.
				switch p, hole := &sender.parts[i], sender.holeAt(i); {
				case hole != nil && hole.From < run.To && (i == first || i == last):
					v.lacks(s, max(run.From, hole.From), sender.lost(hole.First, hole.Last, hole.From, hole.To, hole.Cause))
				case p.from >= run.To, p.run != nil && p.segment == nil && (i == first || i == last):
					v.lacks(s, run.From, s.flaw(sender.denial()))
				case p.missing != nil:
					v.lacks(s, max(run.From, p.from), *p.missing)
				case p.segment != nil:
					s.need(p.segment, max(run.From, p.from), true)
				}
			}
		}
	}
}

// checkCause verifies by event numbers that the last write that a run read of one sender came before
// the run ended. This applies to a payload that was kept, too.
func (v *Verdict) checkCause(s *segment, run run, h format.Heard) {
	if h.Highest == h.LastNeeded {
		return
	}
	// While the run's end is awaited, a sender that the segment's own time does not name may just have been
	// born. That is common, and is not worth a search.
	if v.sender(h.Sender, s.from) == nil && v.awaitsAllAfter(run.To) {
		s.await(run.From, unknownSender(h.Sender, false))
	}
	sender := v.sender(h.Sender, v.recall(run))
	if sender == nil {
		if v.hides(v.recall(run)) {
			s.await(run.From, unknownSender(h.Sender, true))
		}
		return
	}
	switch i := sender.find(h.Highest); {
	case sender.parts[i].from < run.To || sender.holeAt(i) != nil:
	case i > 0 && sender.parts[i].from == never && sender.parts[i-1].missing != nil && sender.parts[i-1].missing.earlier:
		s.await(run.From, sender.earlierLog()) // which says whether it ended in a hole
	default:
		v.lacks(s, run.From, s.flaw(sender.denial()))
	}
}

func (l *log) denial() string { return fmt.Sprintf("it read writes of %s that its log denies", l.Name) }

// disorders reports whether any event in o's time, whoever's it is, may be stamped before a cause.
func (o *obstacle) disorders() bool { return o.hole.Code.Disorders() }

// checkOrder keeps such events out of the run-up of any later window.
func (v *Verdict) checkOrder(s *segment, disorder []obstacle) {
	// A host that promised nothing for a while hands over old events under a late promise. Whether
	// any clock was wrong at their own time shows only in the evidence of that time.
	if s.from < v.horizon && v.horizon > v.Began {
		v.lacks(s, s.from, s.log.earlierLog())
	}
	// A hole for a far tag can end after the horizon and yet be reported before it.
	if s.from <= v.unread.to && v.horizon > v.Began {
		s.await(s.from, v.unread)
	}
	for _, o := range disorder {
		if i := slices.IndexFunc(s.runs, func(r run) bool { return r.To >= o.from }); i >= 0 && s.runs[i].From <= o.to {
			v.lacks(s, max(s.runs[i].From, o.from), o)
		}
	}
}

// need notes a need, unless it is known already. Runs are taken in order, so the first is the earliest.
func (s *segment) need(of *segment, since int64, sure bool) {
	if of == s || slices.ContainsFunc(s.needs, func(n need) bool { return n.of == of && (n.sure || !sure) }) {
		return
	}
	s.needs = append(s.needs, need{by: s, of: of, since: since, sure: sure})
}

// spread passes spoilage on, earliest first. It never travels back in time, which is what stops
// the coarseness of runs from spoiling all of the past, run by run.
func (v *Verdict) spread(state State) {
	var q queue
	for _, s := range v.segments {
		heap.Push(&q, queued{s, s.spoiled[state].since})
	}
	for len(q) > 0 {
		next := heap.Pop(&q).(queued)
		from := next.spoiled[state]
		if from.since != next.since {
			continue
		}
		for _, n := range next.neededBy {
			if since := max(n.since, from.since); since < n.by.spoiled[state].since && (n.sure || state == Open) {
				n.by.spoiled[state] = spoilage{since, from.cause}
				heap.Push(&q, queued{n.by, since})
			}
		}
	}
}

// blockSpoiled blocks the time for which a segment ran and cannot be replayed.
func (v *Verdict) blockSpoiled(s *segment) {
	until := int64(never)
	for state := Broken; state >= Open; state-- {
		since, cause := s.spoiled[state].since, s.spoiled[state].cause
		var stretches []format.Hole
		for _, run := range s.runs {
			if run.To < since {
				continue
			}
			h := format.Hole{First: run.First, Last: run.Last, From: max(run.From, since), To: min(run.To+linger, run.until)}
			if n := len(stretches); n > 0 && h.From <= stretches[n-1].To+1 {
				h.First, h.From, stretches = stretches[n-1].First, stretches[n-1].From, stretches[:n-1]
			}
			stretches = append(stretches, h)
		}
		for _, h := range stretches {
			o := s.explain(state, *cause, h)
			if o.state == Broken && o.unknown && v.unreadable != "" { // that cluster's summaries may name the sender
				o = obstacle{state: Open, unknown: true, unasked: true, wait: Wait{Cluster: v.unreadable, For: "its manifest"}}
			}
			v.block(h.From, min(h.To, until), o)
		}
		if len(stretches) > 0 {
			until = stretches[0].From - 1
		}
	}
}

// explain turns the root cause of a segment's spoilage into an obstacle of the segment's own.
func (s *segment) explain(state State, root obstacle, extent format.Hole) obstacle {
	owner := root.hole.Process
	if state == Open {
		if root.state == Broken { // it is reached only for want of an image
			return obstacle{state: Open, wait: Wait{Cluster: owner.Cluster, For: "a checkpoint, to get past a hole in " + owner.Name}}
		}
		return root
	}
	own := owner.ID == s.log.ID && root.hole.From == never
	switch extent.Cause = root.hole.Cause; {
	case root.disorders():
		extent.Cause = fmt.Sprintf("they may be stamped before their causes, since on %s %s", owner.Host, root.hole.Cause)
	case root.hole.From != never:
		extent.Cause = fmt.Sprintf("they depend on events of %s, from %d on, that are lost: %s", owner.Name, root.hole.First, root.hole.Cause)
	case !own:
		extent.Cause = fmt.Sprintf("they depend on %s, which cannot be replayed: %s", owner.Name, root.hole.Cause)
	}
	return obstacle{state: Broken, unknown: root.unknown, hole: Hole{Process: s.log.Process, Hole: extent, KnockOn: !own}}
}

// A queue yields segments in the order that they are spoiled.
type (
	queue  []queued
	queued struct {
		*segment
		since int64
	}
)

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].since < q[j].since }
func (q queue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *queue) Push(x any)        { *q = append(*q, x.(queued)) }
func (q *queue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
