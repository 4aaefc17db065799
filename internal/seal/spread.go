package seal

import (
	"cmp"
	"container/heap"
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/format"
)

// A grade says how badly a segment is spoiled. Each includes those before it.
type grade uint8

const (
	// A doubted segment replays. But it kept a payload whose write cannot yet be looked up, so the cut of
	// the whole fleet is not known to be closed.
	doubted grade = iota
	awaited       // it needs evidence that may still come
	lost          // it needs something that is lost
)

// An invalidation is the time from which a segment is of some grade, and the cause at the root of that.
type invalidation struct {
	since int64
	cause *obstacle
}

// invalidate notes that a segment is of at least some grade from some time on.
func (s *segment) invalidate(worst grade, since int64, o obstacle) {
	for g := doubted; g <= worst; g++ {
		if since < s.invalidFrom[g].since {
			s.invalidFrom[g] = invalidation{since, &o}
		}
	}
}

// spread passes invalidation on, earliest first. It never travels back in time, which is what stops
// the coarseness of runs from spoiling all of the past, run by run.
func (v *Verdict) spread(g grade) {
	var q queue
	for _, s := range v.segments {
		if s.invalidFrom[g].since != never {
			heap.Push(&q, queued{s, s.invalidFrom[g].since})
		}
	}
	for len(q) > 0 {
		next := heap.Pop(&q).(queued)
		from := next.invalidFrom[g]
		if from.since != next.since {
			continue
		}
		for _, n := range next.neededBy {
			if max(n.since, from.since) >= n.by.invalidFrom[g].since || !n.sure && g == lost {
				continue
			}
			if since := n.unmetFrom(from); since < n.by.invalidFrom[g].since {
				n.by.invalidFrom[g] = invalidation{since, from.cause}
				heap.Push(&q, queued{n.by, since})
			}
		}
	}
}

// unmetFrom returns when a need stops being met, given the invalidation of the segment that is needed. A reader is
// unharmed until it reads a write that may be in the spoiled part.
func (n need) unmetFrom(invalidFrom invalidation) int64 {
	earliest := max(n.since, invalidFrom.since)
	if n.runsOn || invalidFrom.cause.aged {
		return earliest
	}
	sent := n.of.runs
	i := slices.IndexFunc(sent, func(r run) bool { return r.To >= invalidFrom.since })
	if i < 0 {
		return never
	}
	first, last := sent[i].First, sent[len(sent)-1].Last
	for _, r := range n.by.runs {
		if r.To < earliest {
			continue
		}
		at, heard := slices.BinarySearchFunc(r.Heard, n.of.log.ID, func(h format.Heard, id format.ProcessID) int { return cmp.Compare(h.Sender, id) })
		if heard && r.Heard[at].LastNeeded >= first && r.Heard[at].FirstNeeded <= last {
			return max(earliest, r.From, sent[i].From)
		}
	}
	return never
}

// stretches returns the time for which a segment ran, from an instant on, with the events of each stretch.
func (s *segment) stretches(since int64) (stretches []format.Hole) {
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
	return stretches
}

// blockInvalid blocks the time for which a segment ran and is spoiled, each instant by its worst grade.
func (v *Verdict) blockInvalid(s *segment) {
	until := int64(never)
	for _, g := range []grade{lost, awaited, doubted} {
		stretches := s.stretches(s.invalidFrom[g].since)
		for _, h := range stretches {
			o := s.explain(g, *s.invalidFrom[g].cause, h)
			if o.state == Broken && o.unknown && v.unreadable != "" { // that cluster's summaries may name the sender
				o = obstacle{state: Open, unknown: true, unasked: true, wait: Wait{Cluster: v.unreadable, For: AwaitedManifest}}
			}
			if o.of, o.reach = s.log, reachSubject; g == doubted {
				o.reach = reachCut
			}
			if g == awaited && !o.earlier && o.wait.Host == s.log.Host && o.wait.Cluster == s.log.Cluster {
				v.blockUnlessAbsent(s.log, h.From, min(h.To, until), o)
			} else {
				v.block(h.From, min(h.To, until), o)
			}
		}
		if len(stretches) > 0 {
			until = stretches[0].From - 1
		}
	}
}

// blockUnlessAbsent is block for a process that is waiting for its own host. While that is fenced, nobody waits for it.
func (v *Verdict) blockUnlessAbsent(l *log, from, to int64, o obstacle) {
	first := len(v.obstacles)
	v.blockUnlessFenced(l.host, from, to, o)
	for i := first; i < len(v.obstacles); i++ {
		v.obstacles[i].of, v.obstacles[i].cause = l, o.describe()
	}
}

// explain turns the root cause of a segment's invalidation into an obstacle of the segment's own.
func (s *segment) explain(g grade, root obstacle, extent format.Hole) obstacle {
	owner := root.hole.Process
	if g < lost {
		if root.state == Broken { // it is reached only for want of an image
			return obstacle{state: Open, wait: Wait{Cluster: owner.Cluster, For: "a checkpoint, to get past a hole in " + owner.Name}}
		}
		return root
	}
	own := owner.ID == s.log.ID && root.hole.From == never
	switch extent.Cause = root.hole.Cause; {
	case root.disorders():
		extent.Cause = fmt.Sprintf("they may be stamped before their causes, since on %s %s", owner.Host, root.hole.Cause)
	case root.taints:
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
