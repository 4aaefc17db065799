// Package report writes one story as a self-contained HTML file, for a post-mortem.
//
// A report is passed around, so what the services wrote reaches it only through export.Excerpts. It has no script.
package report

import (
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/explain"
	"reprise.dev/reprise/internal/query/export"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/query/verdict"
)

// A Report is all that goes into one.
type Report struct {
	History  *inspect.History // with at least one event
	Traces   []*trace.Trace
	Excerpts map[format.EventID]*export.Excerpt // of each event
	Values   []Value

	Explanation *explain.Explanation // nil if none was sought
	Symptom     string               // as it was given
	Proofs      []string             // for each cause, the command that repeats its proof

	// Raw admits the sentences of the explanation and of the traces, which quote paths and statements.
	Raw bool
}

// A Value is an expression's value at an event.
type Value struct {
	Event            format.EventID
	Expression, Text string
	Doubt            string // why it may not be what the request saw, if it may not
}

//go:embed report.html
var source string

var layout = template.Must(template.New("report").Funcs(template.FuncMap{
	"clock":   func(t time.Time) string { return t.UTC().Format("15:04:05.000000") },
	"percent": percent,
	"instant": func(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) },
	"date":    func(t time.Time) string { return t.UTC().Format("2006-01-02 15:04:05") },
}).Parse(source))

// A row is one event of the story.
type row struct {
	*export.Excerpt
	ID                   format.EventID
	Process, Title       string
	Time                 time.Time
	IsUncertain, IsReply bool
	Role                 string // "symptom", "cause", "rival" or ""
}

// A cause is an explain.Cause, with its events in words.
type cause struct {
	explain.Cause
	Delayed, Overtaken *row
	Proof              string
	Longest            time.Duration // of the delays tried
	Outcomes           []outcome
}

// An outcome is a row of the plot: the delays that gave one verdict.
type outcome struct {
	Verdict verdict.Verdict
	Delays  []time.Duration
}

func newCause(c explain.Cause, proof string) cause {
	shown := cause{Cause: c, Proof: proof, Outcomes: []outcome{{verdict.Persists, []time.Duration{0}}}} // the recording itself
	for _, t := range c.Trials {
		i := slices.IndexFunc(shown.Outcomes, func(o outcome) bool { return o.Verdict == t.Verdict })
		if i < 0 {
			i, shown.Outcomes = len(shown.Outcomes), append(shown.Outcomes, outcome{Verdict: t.Verdict})
		}
		shown.Outcomes[i].Delays, shown.Longest = append(shown.Outcomes[i].Delays, t.By), max(shown.Longest, t.By)
	}
	return shown
}

func percent(part, whole time.Duration) string {
	return fmt.Sprintf("%.2f%%", 100*part.Seconds()/max(whole, time.Microsecond).Seconds())
}

// A page is what the template is given.
type page struct {
	*Report
	Rows       []*row
	ByID       map[format.EventID]*row
	Causes     []cause
	Caveats    []string
	Diagram    *diagram
	Waterfalls []waterfall
}

// Write writes the file.
func (r *Report) Write(w io.Writer) error {
	rows := map[format.EventID]*row{}
	p := &page{Report: r, Caveats: r.caveats(), ByID: rows}
	for i := range r.History.Events {
		e := &r.History.Events[i]
		x := r.Excerpts[e.ID]
		rows[e.ID] = &row{Excerpt: x, ID: e.ID, Process: e.Process, Title: title(e, x), Time: e.Time, IsUncertain: e.OrderUncertain, IsReply: isReply(e, x)}
		p.Rows = append(p.Rows, rows[e.ID])
	}
	if x := r.Explanation; x != nil {
		mark := func(id format.EventID, role string) *row {
			found := cmp.Or(rows[id], &row{ID: id, Title: "an event outside this story"})
			found.Role = cmp.Or(found.Role, role)
			return found
		}
		mark(x.Symptom, "symptom")
		for i, c := range x.Causes {
			shown := newCause(c, r.Proofs[i])
			shown.Delayed = mark(c.Message, "cause")
			if c.Rival != nil {
				shown.Overtaken = mark(*c.Rival, "rival")
			}
			p.Causes = append(p.Causes, shown)
		}
	}
	p.Diagram = newDiagram(r.History.Events, p.Rows)
	p.Waterfalls = r.waterfalls()
	return layout.Execute(w, p)
}

func title(e *inspect.Message, x *export.Excerpt) string {
	what, peer := cmp.Or(x.Method, "bytes"), nameOf(e.Peer, e.Protocol)
	if isReply(e, x) {
		what = "the reply to " + what
	}
	switch e.Kind {
	case inspect.Send:
		return fmt.Sprintf("sends %s to %s", what, peer)
	case inspect.Deliver:
		return fmt.Sprintf("gets %s from %s", what, peer)
	case inspect.Output:
		return "prints a line"
	}
	return strings.TrimSpace(fmt.Sprint(e.Kind, " ", x.Detail))
}

// isReply counts a store's answers too, but not the records that a queue sends unasked.
func isReply(e *inspect.Message, x *export.Excerpt) bool {
	return e.Reply || e.Protocol != "" && e.Kind == inspect.Deliver && !strings.HasPrefix(x.Method, "MSG")
}

// nameOf calls an outside store by its protocol, if it has no other name.
func nameOf(peer string, protocol protocols.Protocol) string {
	if peer == inspect.Outside {
		return cmp.Or(string(protocol), peer)
	}
	return peer
}

// caveats says how the story may fall short of all that happened.
func (r *Report) caveats() (all []string) {
	h := r.History
	if h.Derived != "" {
		all = append(all, "This is a rerun, and not what happened.")
	}
	lacked := slices.Clone(h.Absent)
	for _, gap := range h.Missing {
		lacked = append(lacked, fmt.Sprintf("%s (%v)", cmp.Or(gap.Process, gap.Host, gap.Cluster), gap.Level))
	}
	slices.Sort(lacked)
	if len(lacked) > 0 {
		all = append(all, "The window is partial. It has gaps in "+strings.Join(slices.Compact(lacked), ", ")+".")
	}
	for _, why := range h.Unfinished {
		all = append(all, "There may be more "+why)
	}
	for _, what := range h.Unsearched {
		all = append(all, "Not searched: "+what)
	}
	return all
}
