package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/query/export"
	"reprise.dev/reprise/internal/query/inspect"
)

func exportCommand(a *app) *cobra.Command {
	var (
		o     export.Options
		file  outputFile
		times *timeRange
	)
	formats := strings.Join(export.Formats(), ", ")
	reads := func() reading {
		return reading{lists: true, replays: true, traces: o.Format == "otlp", processes: o.Processes, times: times}
	}
	cmd := &cobra.Command{
		Use:   "export WINDOW --format FORMAT -o FILE",
		Short: "Write a window's messages and output for Jaeger, Perfetto or a query engine",
		Long: `Export replays a window, and writes its events. The file appears only if the replay is exact.

  otlp       spans, as OTLP JSON; RPCs keep the services' own trace ids
  perfetto   a timeline for ui.perfetto.dev, with an arrow for each message
  parquet    a row for each event

A viewer cannot hold a whole fleet's window, so narrow it with --about, --process, --from and --to.
The file holds nothing that a service wrote, but for methods, status codes and trace ids. Ask for more
with --show, or for everything with --raw.`,
		Args: cobra.ExactArgs(1),
		PreRunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("mask") {
				return misuse("--mask is gone: an export now leaves out all that the services wrote. Remove it, and name the fields to keep with --show FIELD")
			}
			return nil
		},
		RunE: a.inPart(&file, a.whole, reads, func(cmd *cobra.Command, in *inspect.Inspector, _ []string) error {
			if !slices.Contains(export.Formats(), o.Format) {
				return misuse("%q is not a format: the formats are %s", o.Format, formats)
			}
			var err error
			if o.From, o.To, err = times.within(in.Manifest); err != nil {
				return err
			}
			ctx, stop := untilHangUp(cmd.Context())
			defer stop()
			var report export.Report
			err = file.write(func(w io.Writer) (err error) {
				if err := in.Verify(ctx); err != nil {
					return err
				}
				a.label(in.Manifest)
				o.Progress = a.replayProgress()
				report, err = export.Write(ctx, w, in, o)
				return cmp.Or(in.FetchError(), err)
			})
			if err != nil {
				return err
			}
			return a.printExported(file.path, o.Format, report)
		}),
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Format, "format", "", "one of "+formats)
	file.addFlags(cmd)
	flags.StringVar(&o.About, "about", "", "only what holds this `text`, or is in the trace with this id")
	processFlag(cmd, &o.Processes)
	times = a.timeFlags(cmd)
	disclosureFlags(cmd, &o)
	flags.StringSlice("mask", nil, "refused, with the upgrade step")
	flags.Bool("no-bodies", false, "the default")
	cobra.CheckErr(errors.Join(flags.MarkHidden("mask"), flags.MarkHidden("no-bodies")))
	cmd.MarkFlagsMutuallyExclusive("no-bodies", "raw")
	cobra.CheckErr(cmd.MarkFlagRequired("format"))
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("format", cobra.FixedCompletions(export.Formats(), cobra.ShellCompDirectiveNoFileComp)))
	return cmd
}

// disclosureFlags declares --show and --raw.
func disclosureFlags(cmd *cobra.Command, o *export.Options) {
	flags := cmd.Flags()
	// These two put the services' data in the file. They are off because that data may hold secrets. Use --show
	// for a file that others will read, and --raw for one that stays with the window. See journal/export.md.
	flags.StringSliceVar(&o.Show, "show", nil, "copy the values of the fields, headers and parameters with these `names`; url.path is a request's path")
	flags.BoolVar(&o.Raw, "raw", false, "copy every path, header, body and line of output, secrets included")
}

func (a *app) printUnmatched(names []string) {
	for _, name := range names {
		fmt.Fprintf(a.stderr, "--show %q matched nothing: no exported message that could be parsed has a string, number or boolean of that name.\n", name)
	}
}

func (a *app) printExported(file, format string, report export.Report) error {
	printUnsearched(a.stderr, report.Unsearched)
	a.printUnmatched(report.Unmatched)
	if report.Requests > 1 {
		fmt.Fprintf(a.stderr, "The file has %d OTLP requests, one on each line. Send each to the collector by itself.\n", report.Requests)
	}
	if a.json {
		return a.printJSON(struct {
			File   string `json:"file"`
			Format string `json:"format"`
			export.Report
		}{file, format, report})
	}
	fmt.Fprintf(a.stdout, "%s: %d events, as %s\n", file, report.Events, format)
	return nil
}
