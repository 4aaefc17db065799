package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/query/export"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/report"
)

// maxReported is the most events holding the text that a person could read through.
const maxReported = 5000

type reportFlags struct {
	rerunFlags
	shown  export.Options
	file   outputFile
	prints []string
}

func reportCommand(a *app) *cobra.Command {
	var f reportFlags
	cmd := &cobra.Command{
		Use:   "report WINDOW --about TEXT -o FILE",
		Short: "Write one story, with its cause, as an HTML file for a post-mortem",
		Long: `Report writes the history of TEXT as one HTML file that needs nothing else: a diagram, each request
at true scale, and every event. With --symptom it first runs "reprise explain", and adds the cause
and the command that repeats its proof.

Like an export, the file holds nothing that a service wrote, but for methods and status codes. Ask for
more with --show, --print or --raw.`,
		Example: `  reprise report incident --about SHP-1042 --symptom 'DOUBLE BOOKING' --show msg,order,url.path -o incident.html`,
		Args:    cobra.ExactArgs(1),
		RunE: a.withInspector(func(cmd *cobra.Command, in *inspect.Inspector, _ []string) error {
			return untilInterrupted(cmd, func(ctx context.Context) error { return a.writeReport(ctx, in, &f) })
		}),
	}
	flags := cmd.Flags()
	flags.StringVar(&f.about, "about", "", "the `text` whose story to tell, such as an order's id")
	flags.StringVar(&f.symptom, "symptom", "", "add the cause of the lines of output and the messages that match this `regexp`")
	flags.StringArrayVar(&f.prints, "print", nil, "add the value of a Go expression at an event, given as `EVENT=EXPRESSION`; may be repeated")
	scratchFlag(cmd, &f.scratch)
	disclosureFlags(cmd, &f.shown)
	f.file.addFlags(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("about"))
	return cmd
}

func (a *app) writeReport(ctx context.Context, in *inspect.Inspector, f *reportFlags) error {
	if f.about == "" {
		return misuse("--about is empty")
	}
	r := &report.Report{Symptom: f.symptom, Raw: f.shown.Raw}
	err := f.file.write(func(w io.Writer) (err error) {
		if r.Values, err = evaluate(ctx, in, f.prints); err != nil {
			return err
		}
		if err := a.addStory(ctx, r, in, f); err != nil {
			return err
		}
		if err := a.addCauses(ctx, r, in, f); err != nil {
			return err
		}
		return r.Write(w)
	})
	if err != nil {
		return err
	}
	if a.json {
		return a.printJSON(map[string]any{"file": f.file.path, "events": len(r.History.Events)})
	}
	_, err = fmt.Fprintf(a.stdout, "%s: %d events\n", f.file.path, len(r.History.Events))
	return err
}

func (a *app) addStory(ctx context.Context, r *report.Report, in *inspect.Inspector, f *reportFlags) error {
	q := inspect.Search{Text: f.about, Most: maxReported, Progress: a.replayProgress()}
	tracing := a.tracing().Sharing(&q)
	h, err := in.History(ctx, q)
	switch {
	case err != nil:
		return err
	case len(h.Events) == 0 && lacksOf(h).Partial():
		return notFoundInPart(h)
	case len(h.Events) == 0:
		printUnsearched(a.stderr, h.Unsearched)
		return fmt.Errorf("no message or output in %s holds %q, so there is nothing to report", in.Dir(), f.about)
	}
	traced, err := tracing.Story(ctx, h)
	if err != nil {
		return err
	}
	if h.Events, err = in.WithMarks(h.Events); err != nil {
		return err
	}
	excerpts, unmatched, err := export.Excerpts(ctx, in, h.Events, f.shown)
	r.History, r.Traces, r.Excerpts = h, traced.Traces, excerpts
	a.printUnmatched(unmatched)
	return err
}

func (a *app) addCauses(ctx context.Context, r *report.Report, in *inspect.Inspector, f *reportFlags) (err error) {
	if f.symptom == "" {
		a.label(in.Manifest)
		return nil
	}
	if r.Explanation, err = a.searchForCauses(ctx, in, &f.rerunFlags); err != nil {
		return err
	}
	for _, c := range r.Explanation.Causes {
		r.Proofs = append(r.Proofs, proofCommand(in.Dir(), c.RerunFlags, r.Explanation.About, &f.rerunFlags))
	}
	return nil
}

// evaluate returns the value of each EVENT=EXPRESSION.
func evaluate(ctx context.Context, in *inspect.Inspector, prints []string) (values []report.Value, err error) {
	stepper, err := in.NewStepper()
	if err != nil {
		return nil, err
	}
	defer stepper.Close()
	for _, text := range prints {
		event, expression, found := strings.Cut(text, "=")
		if !found {
			return nil, misuse("--print %s names no event: give EVENT=EXPRESSION", text)
		}
		id, err := parseEventID(event)
		if err != nil {
			return nil, err
		}
		state, err := stepper.Go(ctx, id)
		if err != nil {
			return nil, err
		}
		process, err := stepper.Core()
		if err != nil {
			return nil, err
		}
		value, err := process.Evaluate(expression, 0)
		if err != nil {
			return nil, err
		}
		v := report.Value{Event: id, Expression: expression, Text: value.Value, Doubt: state.Doubt}
		if value.Bystander {
			v.Doubt += " This is from another goroutine than the event's, which may be serving another request."
		}
		values = append(values, v)
	}
	return values, nil
}
