package seal

import (
	"slices"

	"reprise.dev/reprise/internal/format"
)

// A process that takes no checkpoint keeps every payload from the end of its epoch on. So its replay needs only its own
// log, and those of that one epoch. A verdict on just those summaries is its origin, and a verdict on recent time takes
// the origin's word for that segment. Nothing else that happened in between can spoil it, except disorder, which
// the manifests list.

// JudgeOrigin is Judge, for a verdict that serves only as an origin. It closes no cut, and so seals no time.
func JudgeOrigin(e Evidence) *Verdict {
	v := gather(e, nil)
	v.judgeSegments()
	v.block(forever, never, obstacle{state: Open})
	return v
}

// An Overdue is a segment that began before a verdict's horizon, and that a replay of later time must run.
type Overdue struct {
	format.Process
	Checkpoint uint64
	Epoch      int64
}

// Overdue lists those that stand in the way from one time through another.
func (v *Verdict) Overdue(from, to int64) (all []Overdue) {
	var head *segment // the one from which a replay would run on into the present one, if that is overdue
	for _, s := range v.segments {
		missing := s.log.parts[s.log.find(s.checkpoint)].missing
		switch {
		case missing != nil && missing.earlier && s.level == format.LevelExact && s.origin == nil:
			head = s
		case head != nil && (head.log != s.log || !slices.ContainsFunc(s.needs, func(n need) bool { return n.runsOn })):
			head = nil
		}
		ran := func(h format.Hole) bool { return h.From <= to && h.To >= from }
		if head != nil && v.selection.Has(s.log.Name) && slices.ContainsFunc(s.stretches(forever), ran) {
			all, head = append(all, Overdue{head.log.Process, head.checkpoint, head.epoch}), nil
		}
	}
	return all
}

// Start returns when a replay of the segment would start, if some of its host's summaries reach back that far.
func (o Overdue) Start(summaries []*format.Summary) (start int64, found bool) {
	began, first := map[uint64]int64{}, uint64(0) // the latest checkpoint with an image, or else the process's Start
	for _, s := range summaries {
		i := slices.IndexFunc(s.Reports, func(r format.Report) bool { return r.ID == o.ID })
		if i < 0 {
			continue
		}
		for _, run := range s.Reports[i].Runs {
			if run.First == run.Segment {
				began[run.First] = run.From
			}
		}
		for _, image := range s.Reports[i].Images {
			if image.Lost == "" && image.Seq <= o.Checkpoint {
				first = max(first, image.Seq)
			}
		}
	}
	start, found = began[first]
	return start, found
}

// A Lack is why an origin cannot replay its segment.
type Lack struct {
	Host    string // if not empty, it awaits that host's summaries
	Earlier bool   // it awaits those before its horizon
}

// LackOf returns why a segment cannot be replayed through a time, or nil if it can.
func (v *Verdict) LackOf(o Overdue, through int64) *Lack {
	s := v.segmentAt(o.ID, o.Checkpoint)
	if s == nil {
		return &Lack{}
	}
	if invalidFrom := s.invalidFrom[awaited]; invalidFrom.since <= through {
		return &Lack{invalidFrom.cause.wait.Host, invalidFrom.cause.earlier}
	}
	return nil
}

// segmentAt returns the segment that begins at a checkpoint, or nil. The verdict may be nil too.
func (v *Verdict) segmentAt(process format.ProcessID, checkpoint uint64) *segment {
	if v == nil || len(v.logsOf[process]) != 1 {
		return nil
	}
	l := v.logsOf[process][0]
	return l.parts[l.find(checkpoint)].segment
}

// checkByOrigin stands in for all other checks of a segment, if its origin has judged every run. It reports whether so.
func (v *Verdict) checkByOrigin(s *segment, disorder []obstacle) bool {
	origin := v.evidence.Origins[s.log.ID].segmentAt(s.log.ID, s.checkpoint)
	if origin == nil || origin.from >= v.horizon || origin.runs[len(origin.runs)-1].Last < s.runs[len(s.runs)-1].Last || !v.isSoleLog(s.log) {
		return false
	}
	s.origin, s.carriedUntil = origin, min(origin.from+v.runUp, origin.invalidFrom[awaited].since)
	for _, g := range []grade{lost, awaited} {
		if invalidFrom := origin.invalidFrom[g]; invalidFrom.cause != nil {
			cause := *invalidFrom.cause
			cause.earlier = false // it has looked back as far as is of use
			s.invalidate(g, invalidFrom.since, cause)
		}
	}
	for _, run := range s.runs {
		for i := 0; run.From > v.horizon+Margin && i < len(run.Heard); i++ {
			v.checkCause(s, run, run.Heard[i])
		}
	}
	v.checkDisorder(s, disorder)
	for _, d := range v.noted {
		if v.hides(d.From-longestUnfollowed/10) && origin.ranDuring(d) { // only the summaries of that time can tell
			s.await(d.From, s.log.earlierLog())
		}
	}
	return true
}

// checkNoted gives up on a segment long after it ran in time that may be out of order, so that nobody need read back to that.
func (v *Verdict) checkNoted(s *segment) {
	for _, d := range v.noted {
		if s.ranDuring(d) {
			v.lacks(s, d.To+longestUnfollowed, s.flaw("it has taken no checkpoint since some clock was far out"))
		}
	}
}

func (s *segment) ranDuring(d Stretch) bool {
	return s.from <= d.To && slices.ContainsFunc(s.runs, func(r run) bool { return r.From <= d.To && r.To >= d.From })
}

// Disorder spans the time in which a summary says that events may be stamped before their causes, or is the zero value.
func Disorder(s *format.Summary) (d Stretch) {
	add := func(from, to int64) {
		to = min(to, s.Time+2*longestUnfollowed)
		if d == (Stretch{}) {
			d = Stretch{From: from, To: to}
		}
		d = Stretch{From: min(d.From, from), To: max(d.To, to)}
	}
	if s.LostCode.Disorders() { // it is of the gap before this promise, which the summary does not measure
		add(s.Since-longestUnfollowed, s.Since)
	}
	for _, u := range s.Unfollowed {
		add(u.From, u.Stamp)
	}
	for _, r := range s.Reports {
		if r.Gap != nil && r.Gap.Code.Disorders() {
			add(r.Gap.From, max(r.Gap.From, s.Time))
		}
		for _, run := range r.Runs {
			if run.Hole != nil && run.Hole.Code.Disorders() {
				add(run.Hole.From, run.Hole.To)
			}
		}
	}
	return d
}

// NoteDisorder adds to m's Disorder. Beyond a limit, the oldest stretches are joined.
func (m *Manifest) NoteDisorder(more ...Stretch) {
	const most = 64
	m.Disorder = m.Disorder.With(slices.DeleteFunc(slices.Clone(more), func(d Stretch) bool { return d == Stretch{} })...)
	if excess := len(m.Disorder) - most; excess > 0 {
		m.Disorder = m.Disorder.With(Stretch{From: m.Disorder[0].From, To: m.Disorder[excess].To})
	}
}
