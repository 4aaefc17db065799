package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/export"
	"reprise.dev/reprise/internal/query/trace"
)

// A waterfall is the requests that overlap, on one axis at true scale.
type waterfall struct {
	Start, End time.Time
	Requests   int
	Bars       []bar
	Caveats    []string
}

type bar struct {
	Event         format.EventID
	Method, Where string
	Depth         int
	Offset, Took  time.Duration
	Tone          string
}

func (w waterfall) Length() time.Duration { return w.End.Sub(w.Start) }

func (r *Report) waterfalls() (all []waterfall) {
	for _, t := range slices.SortedStableFunc(slices.Values(r.Traces), func(a, b *trace.Trace) int { return a.Spans[0].From.Compare(b.Spans[0].From) }) {
		if start := t.Spans[0].From; len(all) == 0 || start.After(all[len(all)-1].End) {
			all = append(all, waterfall{Start: start})
		}
		r.addTrace(&all[len(all)-1], t)
	}
	return all
}

func (r *Report) addTrace(w *waterfall, t *trace.Trace) {
	w.Requests++
	depths := map[string]int{}
	for _, s := range t.Spans {
		if s.Parent != nil {
			depths[s.ID] = depths[*s.Parent] + 1
		}
		if s.To.After(w.End) {
			w.End = s.To
		}
		first := cmp.Or(r.Excerpts[s.Events[0]], new(export.Excerpt))
		b := bar{
			Event: s.Events[0], Method: cmp.Or(s.Verb, first.Method, "bytes"), Where: "to " + nameOf(s.Peer, s.Protocol), Depth: depths[s.ID],
			Took: s.To.Sub(s.From).Round(10 * time.Microsecond), Offset: s.From.Sub(w.Start),
		}
		if s.Kind == trace.Server || s.Kind == trace.Consumer {
			b.Where, b.Tone = "in "+s.Process, "handled"
		}
		if s.Uncertain != "" {
			b.Where += ", uncertain: " + s.Uncertain.Brief()
		}
		if s.Failed || s.Unanswered {
			b.Tone = "failed"
		}
		w.Bars = append(w.Bars, b)
	}
	caveats := slices.DeleteFunc(slices.Concat(t.Missing, t.Uncertain), func(c trace.Caveat) bool { return c.Drawn })
	if !r.Raw && len(caveats) > 0 {
		w.Caveats = append(w.Caveats, fmt.Sprintf("This may be incomplete; `reprise trace` of %s says why.", t.Spans[0].ID))
		return
	}
	for _, c := range caveats {
		w.Caveats = append(w.Caveats, c.Why)
	}
}
