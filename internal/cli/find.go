package cli

import (
	"bufio"
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/query/inspect"
)

var errNoText = misuse("the text to find is empty; `reprise events` lists everything")

func findCommand(a *app) *cobra.Command {
	var q inspect.Search
	var times *timeRange
	reads := func() reading {
		return reading{lists: true, replays: true, searches: true, processes: q.Processes, times: times}
	}
	cmd := &cobra.Command{
		Use:   "find WINDOW TEXT",
		Short: "List the messages and outputs that hold some text",
		Long: `Find replays a window, and lists each message and output that holds TEXT, in the stored order.
Bodies are shown as the application saw them, above TLS. Protobuf is decoded by the descriptors
in the service's own binary. Each message names its other end, and its reply or request.
A later part of a streamed body is listed at the write or read by which it passed. TEXT is also found
beneath escapes, base64 and compression. Bytes that could not be shown to be plain are named on stderr.
TEXT may also be one of the services' own trace ids, as OpenTelemetry writes them.`,
		Args: cobra.ExactArgs(2),
		RunE: a.inPart(nil, a.whole, reads, func(cmd *cobra.Command, in *inspect.Inspector, args []string) error {
			q.Text, q.Progress = args[0], a.replayProgress()
			if q.Text == "" {
				return errNoText
			}
			a.label(in.Manifest)
			a.searchApart(&q)
			var err error
			if q.From, q.To, err = times.within(in.Manifest); err != nil {
				return err
			}
			out, found := bufio.NewWriter(a.stdout), 0
			var note orderNote
			defer note.print(a)
			lines := json.NewEncoder(out)
			coverage, err := in.Find(cmd.Context(), q, func(some []inspect.Message) error {
				for _, m := range some {
					note.see(&m.Event)
					found++
					if !a.json {
						printMessage(out, m, q.Text)
					} else if err := lines.Encode(m); err != nil {
						return err
					}
				}
				return out.Flush()
			})
			printUnsearched(a.stderr, coverage.List())
			const advice = "If it is not a string in its message, try --decoded. Files and pipes are not searched."
			switch {
			case err != nil || found > 0:
			case len(coverage) > 0:
				fmt.Fprintf(a.stderr, "%q was not found, but may be in what was not searched. %s\n", q.Text, advice)
			default:
				fmt.Fprintf(a.stderr, "Nothing holds %q. %s\n", q.Text, advice)
			}
			return err
		}),
	}
	processFlag(cmd, &q.Processes)
	decodedFlag(cmd, &q.Decoded)
	times = a.timeFlags(cmd)
	return cmd
}
