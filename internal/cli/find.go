package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/inspect"
)

func findCommand(a *app) *cobra.Command {
	var q inspect.Search
	var times func() (from, to int64)
	cmd := &cobra.Command{
		Use:   "find WINDOW TEXT",
		Short: "List the messages and outputs that hold some text",
		Long: `Find replays a window, and lists each message and output that holds TEXT, in the stored order.
Bodies are shown as the application saw them, above TLS. Protobuf is decoded by the descriptors
in the service's own binary. Each message names its other end, and its reply or request.
TEXT may also be one of the services' own trace ids, as OpenTelemetry writes them.`,
		Args: cobra.ExactArgs(2),
		RunE: withInspector(func(cmd *cobra.Command, in *inspect.Inspector, args []string) error {
			if q.Text, q.Progress = args[0], a.replayProgress(); q.Text == "" {
				return &exit{code: exitUsage, err: errors.New("the text to find is empty; `reprise events` lists everything")}
			}
			a.label(in.Manifest)
			q.From, q.To = times()
			out, found := bufio.NewWriter(a.stdout), 0
			lines := json.NewEncoder(out)
			err := in.FindEach(cmd.Context(), q, func(some []inspect.Message) error {
				for _, m := range some {
					if found++; !a.json {
						printMessage(out, m, q.Text)
					} else if err := lines.Encode(m); err != nil {
						return err
					}
				}
				return out.Flush()
			})
			if err == nil && found == 0 {
				fmt.Fprintf(a.stderr, "Nothing holds %q. If it is not a string in its message, try --decoded.\n", q.Text)
			}
			return err
		}),
	}
	cmd.Flags().StringSliceVar(&q.Processes, "process", nil, "only the processes with these names, in which * matches anything")
	cmd.Flags().BoolVar(&q.Decoded, "decoded", false, "also search protobuf as it is shown, with field names and enums (slower)")
	times = timeFlags(cmd)
	return cmd
}

// printMessage writes an event, the part of its body around some text, and its links.
func printMessage(w io.Writer, m inspect.Message, around string) {
	fmt.Fprintln(w, showEvent(m.Event))
	if m.Body != nil && m.Text == nil {
		fmt.Fprintln(w, "   ", excerpt(*m.Body, around))
	}
	var links []string
	for i, id := range []*format.EventID{m.SentAt, m.DeliveredAt, m.RepliedAt, m.RequestedAt} {
		if id != nil {
			links = append(links, fmt.Sprint([]string{"sent", "delivered", "replied", "requested"}[i], " at ", id))
		}
	}
	if links != nil {
		fmt.Fprintln(w, "   ", strings.Join(links, ", "))
	}
}

// excerpt fits a body on a few lines, with nothing in it that a terminal would act on.
func excerpt(body, around string) string {
	const most = 300
	if from := strings.Index(body, around) - most/2; from > 0 && len(body) > most {
		body = "..." + body[from:]
	}
	if len(body) > most {
		body = body[:most] + "..."
	}
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return ' '
	}, body)
}
