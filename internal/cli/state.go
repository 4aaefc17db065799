package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/query/core"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

func stateCommand(a *app) *cobra.Command {
	var (
		expressions []string
		goroutine   int64
	)
	cmd := &cobra.Command{
		Use:   "state WINDOW EVENT",
		Short: "Show a process as it was at an event",
		Long: `State replays a process, and stops it as it reaches an event: all that came before has happened,
and the event itself has not. It shows the digest of the process's memory, and its goroutines with
their stacks. A binary stripped by -ldflags=-s or -w has only the digest.

With cached reads, as after "reprise history" or "reprise pull --reads", only that process is replayed.
Otherwise the first look at an epoch replays all of it, and later ones need only the one process.

--print takes a Go expression, as Delve does: main.orders["a"].Total, or len(s.queue). Local variables
are taken from the innermost frame that has them, in the running goroutine if possible.`,
		Args: cobra.ExactArgs(2),
		RunE: a.onWorkerIfOpened(a.atEvent(func(cmd *cobra.Command, in *inspect.Inspector, stepper *inspect.Stepper, state *inspect.State) error {
			var report struct {
				*inspect.State
				Goroutines  []core.Goroutine `json:"goroutines"`
				*core.Value                  // the first of Values
				Values      []core.Value     `json:"values,omitempty"`
			}
			report.State = state
			process, err := stepper.Core()
			if err == nil {
				report.Goroutines, err = process.Goroutines()
			}
			if errors.Is(err, core.ErrStripped) && expressions == nil {
				fmt.Fprintln(a.stderr, "Only the digest can be shown:", err)
			} else if err != nil {
				return err
			}
			for _, expression := range expressions {
				value, err := process.Evaluate(expression, goroutine)
				if err != nil {
					return task.Mistake(err)
				}
				report.Values = append(report.Values, value)
				report.Value = &report.Values[0]
			}
			a.label(in.Manifest)
			if a.json {
				return a.printJSON(report)
			}
			a.printState(report.State)
			for _, value := range report.Values {
				a.printValue(value, state.AsLive)
			}
			if expressions == nil && report.Goroutines != nil {
				a.printGoroutines(report.Goroutines)
			}
			return nil
		})),
	}
	cmd.Flags().StringArrayVar(&expressions, "print", nil, "show the value of this Go `expression`; may be repeated")
	cmd.Flags().Int64Var(&goroutine, "goroutine", 0, "take the expression's local variables from the goroutine with this `id`")
	return cmd
}

// A keptStepper serves one command at a time.
type keptStepper struct {
	*inspect.Stepper
	turn chan struct{}
}

// stepperOf returns a Stepper of a window, whose processes are those of another, until release is called. A worker keeps its processes, and Delve, for the next command.
func (a *app) stepperOf(ctx context.Context, w, played *window.Window) (_ *inspect.Stepper, release func(), _ error) {
	if a.env == nil {
		stepper, err := inspect.New(w).NewStepperOn(played)
		return stepper, func() { stepper.Close() }, err
	}
	const usualMemory = 1 << 30
	kept, err := task.Keep(ctx, a.env, fmt.Sprintf("stepper %q %q", w.Dir(), played.Dir()), func(string) (keptStepper, int64, error) {
		stepper, err := inspect.New(w).NewStepperOn(played)
		return keptStepper{stepper, make(chan struct{}, 1)}, usualMemory, err
	})
	if err != nil {
		return nil, nil, err
	}
	select {
	case kept.turn <- struct{}{}:
		return kept.Stepper, func() { <-kept.turn }, nil
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
}

// atEvent runs a command on a process that is stopped at the event that follows the window's name.
func (a *app) atEvent(run func(*cobra.Command, *inspect.Inspector, *inspect.Stepper, *inspect.State) error) func(*cobra.Command, []string) error {
	return a.withLogs(func(cmd *cobra.Command, in *inspect.Inspector, args []string) error {
		id, err := parseEventID(args[0])
		if err != nil {
			return err
		}
		playing := a.playing
		if cmd.Name() == "debug" {
			playing = a.following
		}
		w, played, err := playing(cmd.Context(), in.Window, id)
		if err != nil {
			return err
		}
		stepper, release, err := a.stepperOf(cmd.Context(), w, played)
		if err != nil {
			return err
		}
		defer release()
		if cmd.Name() == "state" { // debug has a Delve of its own
			stepper.Expect(id)
		}
		state, err := stepper.Go(cmd.Context(), id)
		if err != nil {
			return err
		}
		return run(cmd, inspect.New(w), stepper, state)
	})
}

func (a *app) printState(s *inspect.State) {
	printMessage(a.stdout, s.Event, "")
	if s.NoState != "" {
		fmt.Fprintln(a.stdout, "    no state:", s.NoState)
		return
	}
	fmt.Fprintln(a.stdout, "    state", s.Digest)
	if s.Doubt != "" {
		fmt.Fprintln(a.stdout, "   ", s.Doubt)
	}
}

func (a *app) printValue(v core.Value, asLive inspect.Certainty) {
	mark := ""
	if asLive == inspect.Unproved {
		mark = " (unproved)"
	}
	fmt.Fprintf(a.stdout, "%s = %s%s\n", v.Expression, printableLines(v.Value), mark)
	if v.Function != "" {
		fmt.Fprintf(a.stdout, "    in %s, goroutine %d\n", printable(v.Function), v.Goroutine)
	}
	if v.Bystander {
		fmt.Fprintln(a.stdout, "    That is not the goroutine of this event, and may be serving another request.")
	}
}

// printGoroutines writes stacks much as a panic does, without the runtime's idle ones.
func (a *app) printGoroutines(all []core.Goroutine) {
	shown := slices.DeleteFunc(slices.Clone(all), func(g core.Goroutine) bool { return g.Runtime && g.State != "running" })
	for _, g := range shown {
		fmt.Fprintf(a.stdout, "\ngoroutine %d [%s]:\n", g.ID, printable(g.State))
		for _, f := range g.Stack {
			fmt.Fprintf(a.stdout, "%s\n\t%s:%d\n", printable(f.Function), printable(f.File), f.Line)
		}
	}
	fmt.Fprintf(a.stdout, "\n%d goroutines, and %d of the runtime's own.\n", len(shown), len(all)-len(shown))
}
