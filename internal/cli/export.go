package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/query/export"
	"reprise.dev/reprise/internal/query/inspect"
)

func exportCommand(a *app) *cobra.Command {
	var (
		o     export.Options
		file  string
		force bool
		times rangeReader
	)
	formats := strings.Join(export.Formats(), ", ")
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
		RunE: a.withInspector(func(cmd *cobra.Command, in *inspect.Inspector, _ []string) error {
			if !slices.Contains(export.Formats(), o.Format) {
				return misuse("%q is not a format: the formats are %s", o.Format, formats)
			}
			if info, err := os.Lstat(file); err == nil && !info.Mode().IsRegular() { // the rename would put a file in a device's place
				return misuse("%s is a folder, a link or a device: name a file to write", file)
			} else if err == nil && info.Size() > 0 && !force {
				return misuse("%s exists: name another file, or replace it with --force", file)
			}
			var err error
			if o.From, o.To, err = times(in.Manifest); err != nil {
				return err
			}
			if err := in.Verify(cmd.Context()); err != nil {
				return err
			}
			ctx, stop := untilHangUp(cmd.Context())
			defer stop()
			a.label(in.Manifest)
			draft, err := os.CreateTemp(filepath.Dir(file), ".export-")
			if err != nil {
				return fmt.Errorf("cannot write %s: %w", file, errors.Unwrap(err))
			}
			defer os.Remove(draft.Name())
			o.Progress = a.replayProgress()
			report, err := export.Write(ctx, draft, in, o)
			if err = errors.Join(err, draft.Close()); err == nil {
				err = os.Rename(draft.Name(), file)
			}
			if err != nil {
				return err
			}
			return a.printExported(file, o.Format, report)
		}),
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Format, "format", "", "one of "+formats)
	flags.StringVarP(&file, "output", "o", "", "the `file` to write")
	flags.StringVar(&o.About, "about", "", "only what holds this `text`, or is in the trace with this id")
	processFlag(cmd, &o.Processes)
	times = a.timeFlags(cmd)
	// This is off so that no file is lost by mistake; use it to repeat an export. It has no gain to measure, and
	// no journal entry.
	flags.BoolVar(&force, "force", false, "replace the file if it exists")
	// These two put the services' data in the file. They are off because that data may hold secrets. Use --show
	// for a file that others will read, and --raw for one that stays with the window. See journal/export.md.
	flags.StringSliceVar(&o.Show, "show", nil, "copy the values of the fields, headers and parameters with these `names`; url.path is a request's path")
	flags.BoolVar(&o.Raw, "raw", false, "copy every path, header, body and line of output, secrets included")
	flags.StringSlice("mask", nil, "refused, with the upgrade step")
	flags.Bool("no-bodies", false, "the default")
	cobra.CheckErr(errors.Join(flags.MarkHidden("mask"), flags.MarkHidden("no-bodies")))
	cmd.MarkFlagsMutuallyExclusive("no-bodies", "raw")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("format"), cmd.MarkFlagRequired("output")))
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("format", cobra.FixedCompletions(export.Formats(), cobra.ShellCompDirectiveNoFileComp)))
	return cmd
}

func (a *app) printExported(file, format string, report export.Report) error {
	printUnsearched(a.stderr, report.Unsearched)
	for _, name := range report.Unmatched {
		fmt.Fprintf(a.stderr, "--show %q matched nothing: no exported message that could be parsed has a string, number or boolean of that name.\n", name)
	}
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
