package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/query/incident"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/scope"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/rerun"
)

func keepCommand(a *app) *cobra.Command {
	var f rerunFlags
	var output outputFile
	cmd := &cobra.Command{
		Use:   "keep WINDOW --symptom REGEXP --about TEXT [--scratch FILE] -o FILE",
		Short: "Save one incident as a regression test, in one small file",
		Long: `Keep writes the story's requests, the time that each of its messages took, and the rows and keys
that it touched. The file has no memory and no binary, and begins with a list of the data that it holds.
It is written only if the recorded builds show the symptom when they start afresh from it.
A story that uses PostgreSQL or Redis needs --scratch. "reprise test" runs the file on other builds.`,
		Args: cobra.ExactArgs(1),
		RunE: a.withWindow(a.pulled, func(cmd *cobra.Command, in *inspect.Inspector, _ []string) error {
			return untilInterrupted(cmd, func(ctx context.Context) error { return a.keep(ctx, in, &f, &output) })
		}),
	}
	cmd.Flags().StringVar(&f.symptom, "symptom", "", "the lines of output and the messages that show the bug match this `regexp`")
	cmd.Flags().StringVar(&f.about, "about", "", "the story's requests hold this `text`, such as an order's id")
	scratchFlag(cmd, &f.scratch)
	output.addFlags(cmd)
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("symptom"), cmd.MarkFlagRequired("about")))
	return cmd
}

func (a *app) keep(ctx context.Context, in *inspect.Inspector, f *rerunFlags, output *outputFile) error {
	if f.symptom == "" || f.about == "" {
		return misuse("--symptom and --about must not be empty")
	}
	p, err := f.predicate()
	if err != nil {
		return err
	}
	ctx, free := replay.WithCache(ctx)
	defer free()
	l, err := a.newRerunSession(in, f)
	if err != nil {
		return err
	}
	defer l.close()
	var kept *incident.Incident
	var file []byte
	err = output.write(func(w io.Writer) error {
		r, err := l.storyRerunner(ctx, p)
		if err != nil {
			return err
		}
		say := a.progress()
		if kept, err = incident.Keep(ctx, r, p, l.dir, func(step string) { say("%s", step) }); err != nil {
			return err
		}
		kept.NoteBystanders(r.Window.Processes)
		for _, s := range l.scopes {
			kept.NoteBystanders(s.Plan.Processes)
		}
		if file, err = kept.Encode(); err == nil {
			_, err = w.Write(file)
		}
		return err
	})
	if err != nil {
		return err
	}
	if a.json {
		return a.printJSON(struct {
			Bytes    int      `json:"bytes"`
			Services []string `json:"services"`
			Holds    []string `json:"holds"`
		}{len(file), kept.Services(), kept.Holds})
	}
	fmt.Fprintf(a.stdout, "%s has %d kB, and shows the symptom on the recorded builds. It holds:\n", output.path, (len(file)+999)/1000)
	for _, line := range kept.Holds {
		fmt.Fprintln(a.stdout, " ", printable(line))
	}
	fmt.Fprintf(a.stdout, "Run it with: reprise test %s --binary %s=PATH\n", output.path, printable(strings.Join(kept.Services(), "=PATH --binary ")))
	return nil
}

// storyRerunner returns that of the whole window, or of a story's own processes if the window is a history's of a large fleet.
func (l *rerunSession) storyRerunner(ctx context.Context, p verdict.Predicate) (*verdict.Rerunner, error) {
	const manyProcesses = 100
	if scope.Noted(l.given.Window, p.About) == nil {
		return l.wholeRerunner(ctx)
	}
	s, err := l.scopeOf(ctx, p)
	if err != nil {
		return nil, err
	}
	if s == nil || len(s.Plan.Processes) < manyProcesses || !s.Follow(rerun.Change{At: s.Extent.From}, 0) {
		return l.wholeRerunner(ctx)
	}
	return s.Rerunner(ctx)
}

func testCommand(a *app) *cobra.Command {
	var builds []string
	cmd := &cobra.Command{
		Use:   "test FILE --binary SERVICE=PATH...",
		Short: "Run a kept incident on other builds, with no fleet and no config",
		Long: `Test starts the story's processes on binaries from "reprise build", under the simulated kernel, and makes
the kept requests. It exits 0 if the symptom is gone, 1 if it is there, and 6 if it cannot tell.

A service with no --binary runs on that of a service which was the same executable in the recording.
Otherwise its recorded replies stand in for it, if it only answered HTTP. If it did more, the exit code is 6.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return untilInterrupted(cmd, func(ctx context.Context) error { return a.test(ctx, args[0], builds) })
		},
	}
	cmd.Flags().StringArrayVar(&builds, "binary", nil, "run a service on a build, as `SERVICE=PATH`")
	cobra.CheckErr(cmd.MarkFlagRequired("binary"))
	return cmd
}

// test reports any failure but bad usage as inconclusive, since exit code 1 says that the symptom is there.
func (a *app) test(ctx context.Context, path string, flags []string) error {
	result, err := testIncident(ctx, path, flags)
	if _, isMisuse := errors.AsType[*exit](err); isMisuse {
		return err
	} else if err != nil {
		result = &incident.Result{Verdict: verdict.Inconclusive, Reason: err.Error()}
	}
	headline := map[verdict.Verdict]string{verdict.Cured: "GONE", verdict.Persists: "STILL THERE", verdict.Inconclusive: "CANNOT TELL"}[result.Verdict]
	if !a.json {
		fmt.Fprintf(a.stdout, "%s. %s\n", headline, printable(strings.Join(append([]string{result.Reason}, result.Notes...), " ")))
	}
	switch {
	case result.Verdict == verdict.Persists:
		return &exit{exitError, errors.New("the symptom is there"), result}
	case result.Verdict == verdict.Inconclusive:
		return &exit{exitUndecided, errors.New("it cannot be told whether the symptom is gone"), result}
	case a.json:
		return a.printJSON(result)
	}
	return nil
}

func testIncident(ctx context.Context, path string, flags []string) (*incident.Result, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, misuse("%w", err)
	}
	kept, err := incident.Decode(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	builds := map[string][]byte{}
	for _, flag := range flags {
		b, err := parseBuild(flag)
		switch {
		case err != nil:
			return nil, err
		case builds[b.Service] != nil:
			return nil, misuse("%s is given two builds", b.Service)
		case !slices.Contains(slices.Concat(kept.Services(), kept.Bystanders), b.Service):
			return nil, misuse("the incident has no service %s; it has %s", b.Service, strings.Join(kept.Services(), ", "))
		}
		if builds[b.Service], err = os.ReadFile(b.Path); err != nil {
			return nil, misuse("--binary %s: %w", flag, err)
		}
	}
	return kept.Test(ctx, builds)
}
