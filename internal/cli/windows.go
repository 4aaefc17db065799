package cli

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/catalog"
	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/window"
)

func windowsCommand(a *app) *cobra.Command {
	var last time.Duration
	cmd := &cobra.Command{
		Use:   "windows",
		Short: "List the spans of time that are sealed, open, broken or partial",
		Args:  cobra.NoArgs,
		RunE: a.withCatalog(func(cmd *cobra.Command, c *catalog.Catalog) error {
			spans, err := c.Spans(cmd.Context(), last)
			if err != nil {
				return err
			}
			if a.json {
				for _, s := range spans {
					if err := a.printJSON(reportSpan(s)); err != nil {
						return err
					}
				}
				return nil
			}
			table := tabwriter.NewWriter(a.stdout, 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "FROM\tTO\tLENGTH\tSTATE\tWHY")
			for _, s := range spans {
				fmt.Fprintf(table, "%s\t%s\t%v\t%v\t%s\n", showTime(s.From), showTime(s.To), showLength(s.To-s.From), s.State,
					strings.Join(reportSpan(s).reasons(1), "; "))
			}
			return table.Flush()
		}),
	}
	cmd.Flags().DurationVar(&last, "last", 24*time.Hour, "how far back to list")
	return cmd
}

// withCatalog runs a command against the fleet that the config describes.
func (a *app) withCatalog(run func(*cobra.Command, *catalog.Catalog) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, _ []string) error {
		cfg, err := config.Load(a.config)
		if err != nil {
			return err
		}
		c, err := catalog.Open(cfg)
		if err != nil {
			return err
		}
		defer c.Close()
		return run(cmd, c)
	}
}

// A spanReport is a span as scripts see it. Both ends are inclusive, and no list is null.
type spanReport struct {
	From       time.Time    `json:"from"`
	To         time.Time    `json:"to"`
	State      seal.State   `json:"state"`
	Holes      []holeReport `json:"holes"`
	Absent     []string     `json:"absent"`
	WaitingFor []seal.Wait  `json:"waiting_for"`
}

type holeReport struct {
	window.Hole
	Host    string `json:"host"`
	Cluster string `json:"cluster"`
	KnockOn bool   `json:"knock_on,omitempty"`
}

func reportSpan(s seal.Span) spanReport {
	r := spanReport{
		From: window.Time(s.From), To: window.Time(s.To), State: s.State,
		Holes: []holeReport{}, Absent: append([]string{}, s.Absent...), WaitingFor: append([]seal.Wait{}, s.Waits...),
	}
	for _, h := range s.Holes {
		r.Holes = append(r.Holes, holeReport{Host: h.Process.Host, Cluster: h.Process.Cluster, KnockOn: h.KnockOn, Hole: window.Hole{
			Process: h.Process.Name, ID: h.Process.ID, First: h.First, Last: h.Last,
			From: window.Time(h.From), To: window.Time(h.To), Cause: h.Cause,
		}})
	}
	return r
}

func (h holeReport) String() string {
	switch {
	case h.Process == "":
		return fmt.Sprintf("host %s lost whatever it recorded from %s to %s: %s", h.Host, showTime(h.From.UnixMicro()), showTime(h.To.UnixMicro()), h.Cause)
	case h.KnockOn:
		return fmt.Sprintf("%s cannot replay events %d to %d: %s", h.Process, h.First, h.Last, h.Cause)
	case h.First == h.Last:
		return fmt.Sprintf("%s lost events from %d on: %s", h.Process, h.First, h.Cause)
	}
	return h.Hole.String()
}

// reasons says in words why a span is not sealed, with at most so many of each sort.
func (r spanReport) reasons(most int) []string {
	var lines []string
	add := func(n int, line func(int) string) {
		for i := range min(n, most) {
			lines = append(lines, line(i))
		}
		if n > most {
			lines[len(lines)-1] += fmt.Sprintf(" (and %d more)", n-most)
		}
	}
	add(len(r.Holes), func(i int) string { return r.Holes[i].String() })
	add(len(r.WaitingFor), func(i int) string { return "waiting for " + r.WaitingFor[i].String() })
	add(len(r.Absent), func(i int) string { return "host " + r.Absent[i] + " was fenced, and is absent" })
	return lines
}

// showTime writes a time to the microsecond, so that it can be pasted into --from or --to.
func showTime(t int64) string { return window.Time(t).Format("2006-01-02T15:04:05.000000Z07:00") }

func showLength(micros int64) time.Duration {
	return (time.Duration(micros) * time.Microsecond).Round(time.Millisecond)
}
