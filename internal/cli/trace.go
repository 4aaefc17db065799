package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/trace"
	"reprise.dev/reprise/internal/window"
)

func traceCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "trace WINDOW EVENT",
		Short: "Show the whole request that an event belongs to, as a tree",
		Long: `Trace shows all that one request did: its calls, statements, timers and output, in every recorded
process that it reached. It follows the request into other goroutines, over channels and through proxies,
so the services need pass no id along. EVENT may be any of the request's messages, timers or outputs.

A call is certain only if the request's own handler made it, or a link, a traceparent or a record's id joins it.
Any other that is likely to be the request's is drawn in place with a ?, and those that only may be are named after the tree.`,
		Args: cobra.ExactArgs(2),
		RunE: a.onWorkerIfOpened(a.withLogs(func(cmd *cobra.Command, in *inspect.Inspector, args []string) error {
			id, err := parseEventID(args[0])
			if err != nil {
				return err
			}
			w, err := a.holding(cmd.Context(), in.Window, id)
			if err != nil {
				return err
			}
			var t *trace.Trace
			_, err = a.tracing().Ask(cmd.Context(), in.Window, w, func(trace.Need) bool { return true }, func(tracer *trace.Tracer) (err error) {
				t, err = tracer.Trace(cmd.Context(), id)
				return err
			})
			if err != nil {
				return err
			}
			gaps := slices.DeleteFunc(slices.Clone(in.Missing), func(g window.Gap) bool { return g.Cause == window.NotFetched && !a.offline })
			a.label(&window.Manifest{Derived: in.Derived, Absent: in.Absent, Missing: gaps})
			if a.json {
				return a.printJSON(t)
			}
			printTrace(a.stdout, t)
			printLimit(a.stdout, t)
			return nil
		})),
	}
}

// A traceLine is a span or a mark, with what is beneath it.
type traceLine struct {
	at       time.Time
	took     string
	text, id string
	basis    trace.Basis
	children []*traceLine
}

func printTrace(w io.Writer, t *trace.Trace) {
	root := t.Spans[0]
	fmt.Fprintf(w, "%s at %s", cmp.Or(root.Method, "A message"), root.From.Format(time.RFC3339Nano))
	if t.TraceID != "" {
		fmt.Fprint(w, ", trace ", t.TraceID)
	}
	fmt.Fprintf(w, "\n%9s %9s\n", "at ms", "took ms")
	traceLines(t).print(w, root.From, "", "")
	for _, c := range t.Missing {
		fmt.Fprintf(w, "Missing: %s.\n", c.Why)
	}
	for _, c := range t.Uncertain {
		if c.Drawn {
			continue
		}
		const most = 8
		events := strings.Trim(fmt.Sprint(c.Events[:min(len(c.Events), most)]), "[]")
		if len(c.Events) > most {
			events += fmt.Sprintf(", and %d more that --json has", len(c.Events)-most)
		}
		fmt.Fprintf(w, "Uncertain, in %s: %s: %s\n", c.Span, c.Why, events)
	}
}

// printLimit says how far the processes of some traces of one window were followed.
func printLimit(w io.Writer, traces ...*trace.Trace) {
	if len(traces) > 0 && traces[0].Limit != "" {
		fmt.Fprintf(w, "Not followed further: %s.\n", traces[0].Limit)
	}
}

func traceLines(t *trace.Trace) *traceLine {
	lines := map[string]*traceLine{}
	for _, s := range t.Spans {
		line := &traceLine{at: s.From, took: inMilliseconds(s.To.Sub(s.From)), text: describeSpan(&s), id: s.Events[0].String(), basis: s.Uncertain}
		var below trace.Basis
		if s.Uncertain != "" {
			below = trace.Parent
		}
		for _, m := range s.Marks {
			line.add(&traceLine{at: m.Time, text: strings.TrimSpace(string(m.Kind) + " " + oneLine(m.Text, 100)), id: m.ID.String(), basis: cmp.Or(m.Uncertain, below)})
		}
		if lines[s.ID] = line; s.Parent != nil {
			lines[*s.Parent].add(line)
		}
	}
	return lines[t.Spans[0].ID]
}

// add keeps the children in order of time.
func (l *traceLine) add(child *traceLine) {
	l.children = append(l.children, child)
	for i := len(l.children) - 1; i > 0 && child.at.Before(l.children[i-1].at); i-- {
		l.children[i], l.children[i-1] = l.children[i-1], child
	}
}

func (l *traceLine) print(w io.Writer, start time.Time, branch, indent string) {
	text := l.text
	if l.basis != "" {
		text = "? " + text
	}
	if l.basis != "" && l.basis != trace.Parent {
		text += " (uncertain: " + l.basis.Brief() + ")"
	}
	fmt.Fprintf(w, "%9s %9s  %s%s  [%s]\n", inMilliseconds(l.at.Sub(start)), l.took, branch, text, l.id)
	for i, child := range l.children {
		if i == len(l.children)-1 {
			child.print(w, start, indent+"└ ", indent+"  ")
		} else {
			child.print(w, start, indent+"├ ", indent+"│ ")
		}
	}
}

func describeSpan(s *trace.Span) string {
	peer, what := cmp.Or(s.Address, s.Peer), oneLine(cmp.Or(s.Statement, s.Method, "bytes"), 140)
	if s.Peer != inspect.Outside {
		peer = s.Peer
	} else if s.Protocol != "" {
		peer = string(s.Protocol) + " " + peer
	}
	if s.Kind == trace.Consumer && s.Answer != "" {
		return s.Process + " gets " + oneLine(s.Answer, 140)
	}
	if s.Method == "PREPARE" {
		what = "prepare " + what
	}
	text := "to " + peer + ": " + what
	if s.Kind == trace.Server || s.Kind == trace.Consumer {
		text = s.Process + " gets " + what
		if s.Parent == nil {
			text += " from " + peer
		}
	}
	if s.Unanswered {
		text += " → no reply"
	} else if s.Outcome != "" {
		text += " → " + oneLine(s.Outcome, 80)
	}
	if s.Shared {
		text += " (shared with other requests)"
	}
	return text
}

func inMilliseconds(d time.Duration) string { return fmt.Sprintf("%.2f", d.Seconds()*1000) }

// oneLine cuts text to a length, and leaves out what would control a terminal.
func oneLine(text string, most int) string {
	runes := []rune(strings.Join(strings.Fields(printable(text)), " "))
	if len(runes) > most {
		return string(runes[:most]) + "..."
	}
	return string(runes)
}
