package scope

import (
	"cmp"
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/window"
)

// A scope's window knows of the other processes only that they are missing. This file has what the plan says of them.

func gapOf(p *window.Process, gaps []window.Gap) *window.Gap {
	if i := slices.IndexFunc(gaps, func(g window.Gap) bool { return g.Of(p.Process) }); i >= 0 {
		return &gaps[i]
	}
	return nil
}

// whyInexact says why a process cannot be run for all of a selection's time, which has some gaps. It returns "" if it can.
func whyInexact(p *window.Process, of rerun.Selection, gaps []window.Gap) string {
	isInexact := func(s *window.Segment) bool { return s.From <= of.To && s.To >= of.From && !s.IsExact() }
	switch gap := gapOf(p, gaps); {
	case gap != nil:
		return "the recording lacks " + gap.String()
	case p.Vanished != 0 && p.Vanished < of.To:
		return fmt.Sprintf("it was lost with %s at %s", p.Host, window.Time(p.Vanished).Format("15:04:05.000"))
	case slices.ContainsFunc(p.Segments, isInexact):
		return "it was at the messages level"
	}
	return ""
}

// exactUntil returns the last instant of a selection's time up to which a process can be run. It may be before that time.
func exactUntil(plan *window.Manifest, p *window.Process, of rerun.Selection) int64 {
	end := min(of.To, cmp.Or(p.Vanished, of.To))
	for _, g := range plan.Gaps(of.From, of.To) {
		if g.Of(p.Process) {
			end = min(end, g.From.UnixMicro()-1)
		}
	}
	for _, s := range p.Segments {
		if s.To >= of.From && !s.IsExact() {
			end = min(end, s.From-1)
		}
	}
	return end
}

// lacked returns a verdict.Rerunner's Lacked.
func lacked(plan *window.Manifest, chosen rerun.Selection) func(format.ProcessID) verdict.Lacked {
	return func(id format.ProcessID) verdict.Lacked {
		i := slices.IndexFunc(plan.Processes, func(p *window.Process) bool { return p.ID == id })
		if i < 0 {
			return verdict.Lacked{Name: "process " + plan.NameOfMissing(id), Why: "the recording has none of its events of that time"}
		}
		p := plan.Processes[i]
		l := verdict.Lacked{Name: p.Life(), Why: whyInexact(p, chosen, plan.Gaps(chosen.From, chosen.To))}
		if l.Why != "" {
			l.ExactUntil = exactUntil(plan, p, chosen)
		} else if chosen.Processes[id] {
			l.Why = "it had ended"
		}
		return l
	}
}

// ended returns the processes of a plan that had begun, and that a selection's window neither has nor lists as missing.
// Any that may have run in its time is one or the other, even if a whole host is missing then.
func ended(plan, w *window.Manifest) (all []format.ProcessID) {
	listed := map[format.ProcessID]bool{}
	for _, g := range w.Missing {
		listed[g.ID] = true
	}
	for _, p := range w.Processes {
		listed[p.ID] = true
	}
	for _, p := range plan.Processes {
		if !listed[p.ID] && p.Segments[0].From <= w.From {
			all = append(all, p.ID)
		}
	}
	return all
}
