package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/export"
	"reprise.dev/reprise/internal/inspect"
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
		Long: `Export replays a window, and writes what its processes said. The file appears only if the replay is exact.

  otlp       spans, as OTLP JSON; RPCs keep the services' own trace ids
  perfetto   a timeline for ui.perfetto.dev, with an arrow for each message
  parquet    a row for each event

A viewer cannot hold a whole fleet's window, so narrow it with --about, --process, --from and --to.
Bodies hold whatever the services sent. See docs/export.md for what --mask can and cannot hide.`,
		Args: cobra.ExactArgs(1),
		RunE: withInspector(func(cmd *cobra.Command, in *inspect.Inspector, _ []string) error {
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
			o.Progress, o.Unsearched = a.replayProgress(), new(inspect.Unsearched)
			events, err := export.Write(ctx, draft, in, o)
			if errors.As(err, &o.Overrun) {
				fmt.Fprintf(a.stderr, "Exporting again, since %v. The later output of %d of the processes' descriptors is withheld.\n", err, len(o.Overrun))
				o.Progress, o.Unsearched = a.replayProgress(), new(inspect.Unsearched)
				if _, err = draft.Seek(0, io.SeekStart); err == nil {
					err = draft.Truncate(0)
				}
				if err == nil {
					events, err = export.Write(ctx, draft, in, o)
				}
			}
			if err = errors.Join(err, draft.Close()); err == nil {
				err = os.Rename(draft.Name(), file)
			}
			if err != nil {
				return err
			}
			if o.About != "" {
				printUnsearched(a.stderr, o.Unsearched.List())
			}
			if a.json {
				return a.printJSON(map[string]any{"file": file, "format": o.Format, "events": events})
			}
			fmt.Fprintf(a.stdout, "%s: %d events, as %s\n", file, events, o.Format)
			return nil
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
	// This keeps the named values out of the file. It is off because only the user knows the names, and it
	// withholds any body that it cannot parse. Use it for a file that others will read. There is no gain in speed
	// or size to measure. See journal/export.md.
	flags.StringSliceVar(&o.Mask, "mask", nil, "hide the values of the fields, headers and parameters with these `names`")
	// This also keeps out the values that a mask can miss. It is off because the file then shows no contents. Use
	// it when no secret may leave. The space saved was not measured. See
	// journal/bugs/N-mask-misses-a-value-apart-from-its-name.md.
	flags.BoolVar(&o.NoBodies, "no-bodies", false, "leave out every body and all output")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("format"), cmd.MarkFlagRequired("output")))
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("format", cobra.FixedCompletions(export.Formats(), cobra.ShellCompDirectiveNoFileComp)))
	return cmd
}
