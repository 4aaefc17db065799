package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/inspect"
	"reprise.dev/reprise/internal/window"
)

func eventsCommand(a *app) *cobra.Command {
	var (
		q     inspect.Query
		kinds []string
		all   bool
		times func() (from, to int64)
	)
	cmd := &cobra.Command{
		Use:   "events WINDOW",
		Short: "List a window's events in the stored order, which respects causes",
		Long: `List a window's events, its run-up included, in the stored order. If one event happened before
another, it is listed first, whatever the hosts' clocks said.

What a process printed is not stored. To show it, the process is replayed.`,
		Args: cobra.ExactArgs(1),
		RunE: withInspector(func(cmd *cobra.Command, in *inspect.Inspector, _ []string) error {
			for _, name := range kinds {
				kind, err := inspect.ParseKind(name)
				if err != nil {
					return &exit{code: exitUsage, err: err}
				}
				q.Kinds = append(q.Kinds, kind)
			}
			if len(kinds) == 0 && !all {
				q.Kinds = inspect.UsualKinds
			}
			q.From, q.To = times()
			q.Progress = a.replayProgress()
			a.label(in.Manifest)

			out := bufio.NewWriter(a.stdout)
			lines := json.NewEncoder(out)
			err := in.Events(cmd.Context(), q, func(e inspect.Event) error {
				if a.json {
					return lines.Encode(e)
				}
				_, err := fmt.Fprintln(out, showEvent(e))
				return err
			})
			return cmp.Or(err, out.Flush())
		}),
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&kinds, "kind", nil, "only these kinds (default "+strings.Trim(fmt.Sprint(inspect.UsualKinds), "[]")+")")
	flags.BoolVar(&all, "all", false, "every kind: clock readings, system calls and the rest")
	flags.StringSliceVar(&q.Processes, "process", nil, "only the processes with these names, in which * matches anything")
	times = timeFlags(cmd)
	flags.BoolVar(&q.NoText, "no-text", false, "leave out what was printed, and so replay nothing")
	cmd.MarkFlagsMutuallyExclusive("kind", "all")
	return cmd
}

// timeFlags declares --from and --to, and returns a function that reads them. One that is not given is 0.
func timeFlags(cmd *cobra.Command) func() (from, to int64) {
	var times [2]time.Time
	cmd.Flags().Var((*instant)(&times[0]), "from", "only from this time on")
	cmd.Flags().Var((*instant)(&times[1]), "to", "only up to this time")
	return func() (from, to int64) { return max(times[0].UnixMicro(), 0), max(times[1].UnixMicro(), 0) }
}

// withInspector runs a command on the window that is its first argument, and passes on the rest.
func withInspector(run func(*cobra.Command, *inspect.Inspector, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		w, err := window.Open(args[0])
		if err != nil {
			return err
		}
		return run(cmd, inspect.New(w), args[1:])
	}
}

// label warns of a window that is not the whole of what happened.
func (a *app) label(m *window.Manifest) {
	if m.Derived != "" {
		fmt.Fprintln(a.stderr, "This window is derived, and is not what happened live:", m.Derived)
	}
	if len(m.Absent) > 0 {
		fmt.Fprintln(a.stderr, "This window is partial. It lacks whatever ran on", strings.Join(m.Absent, ", "))
	}
}

// showEvent writes an event on one line.
func showEvent(e inspect.Event) string {
	var gist []string
	if e.Kind == inspect.Fault && e.Method != nil {
		gist, e.Detail = append(gist, e.Detail), ""
	}
	if e.Peer != "" {
		direction := "to"
		if e.Kind == inspect.Deliver || e.Kind == inspect.Fault || e.Kind == "read" {
			direction = "from"
		}
		gist = append(gist, direction, e.Peer)
	}
	switch {
	case e.Text != nil:
		gist = append(gist, fmt.Sprintf("%q", strings.TrimSuffix(*e.Text, "\n")))
	case e.Reply:
		gist = append(gist, "reply to", *e.Method)
	case e.Method != nil && *e.Method != "":
		gist = append(gist, *e.Method)
	case e.Bytes > 0:
		gist = append(gist, fmt.Sprintf("(%d bytes)", e.Bytes))
	default:
		gist = append(gist, e.Detail)
	}
	if e.Unconfirmed {
		gist = append(gist, "[killed or stopped just then: perhaps never written]")
	}
	return strings.TrimSpace(fmt.Sprintf("%s  %-32v %-10s %s", e.Time.Format("15:04:05.000000"), e.ID, e.Kind, strings.Join(gist, " ")))
}
