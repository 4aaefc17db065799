package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/query/inspect"
)

func eventsCommand(a *app) *cobra.Command {
	var (
		q     inspect.Query
		kinds []string
		all   bool
		times *timeRange
	)
	reads := func() reading { return reading{lists: true, replays: !q.NoText, processes: q.Processes, times: times} }
	cmd := &cobra.Command{
		Use:   "events WINDOW",
		Short: "List a window's events in the stored order, which respects recorded causes",
		Long: `List a window's events, its run-up included, in the stored order. If recorded messages lead from
one event to another, it is listed first, whatever the hosts' clocks said. A cause that passed outside
the record, as through a client or a database, is placed by the hosts' measured clocks, which is exact
only on one machine. An event that is not proved to follow every such cause has ~ after its time, and
order_uncertain in JSON.

What an exact process printed is usually not in its log. To show it, the process is replayed.`,
		Args: cobra.ExactArgs(1),
		RunE: a.inPart(nil, a.whole, reads, func(cmd *cobra.Command, in *inspect.Inspector, _ []string) error {
			for _, name := range kinds {
				kind, err := inspect.ParseKind(name)
				if err != nil {
					return misuse("%w", err)
				}
				q.Kinds = append(q.Kinds, kind)
			}
			if len(kinds) == 0 && !all {
				q.Kinds = inspect.UsualKinds
			}
			var err error
			if q.From, q.To, err = times.within(in.Manifest); err != nil {
				return err
			}
			q.Progress = a.replayProgress()
			a.label(in.Manifest)

			var note orderNote
			defer note.print(a)
			return in.EventBatches(cmd.Context(), q, func(batch []inspect.Event) error {
				for i := range batch {
					note.see(&batch[i])
				}
				return a.printEvents(batch)
			})
		}),
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&kinds, "kind", nil, "only these kinds (default "+strings.Trim(fmt.Sprint(inspect.UsualKinds), "[]")+")")
	// This shows what a process read from the kernel. It is off because those events bury the messages; use it to
	// study one process. It has no gain to measure. journal/log-format.md describes the events.
	flags.BoolVar(&all, "all", false, "every kind: clock readings, system calls and the rest")
	processFlag(cmd, &q.Processes)
	times = a.timeFlags(cmd)
	// This saves the replay that regenerates output; the time saved was not measured. It is off because printed
	// lines then have no text. Use it when only the order of events is wanted, or the window cannot be replayed
	// here. See journal/replay.md.
	flags.BoolVar(&q.NoText, "no-text", false, "leave out what was printed, and so replay nothing")
	cmd.MarkFlagsMutuallyExclusive("kind", "all")
	return cmd
}

// printEvents formats some events on all cores, and prints them in order.
func (a *app) printEvents(events []inspect.Event) error {
	const partLength, usualLine = 256, 320
	parts := slices.Collect(slices.Chunk(events, partLength))
	texts, errs := make([]bytes.Buffer, len(parts)), make([]error, len(parts))
	parallel.For(len(parts), func(i int) {
		texts[i].Grow(len(parts[i]) * usualLine)
		lines := json.NewEncoder(&texts[i])
		for j := 0; j < len(parts[i]) && errs[i] == nil; j++ {
			if a.json {
				errs[i] = lines.Encode(&parts[i][j])
			} else {
				fmt.Fprintln(&texts[i], showEvent(parts[i][j]))
			}
		}
	})
	for i := range texts {
		if _, err := texts[i].WriteTo(a.stdout); err != nil || errs[i] != nil {
			return cmp.Or(err, errs[i])
		}
	}
	return nil
}
