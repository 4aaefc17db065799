package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// A command that only reads a window can be run whole on one worker. The worker is sent the command line and the window's plan,
// fetches what the command needs, and keeps that for the next. It runs this same code, so the answer is the same.

// delegable lists the commands that a worker runs. None may open a file that its arguments name, but through open and outputFile.
var delegable = []string{"events", "why", "races", "export", "find", "trace", "state", "history", "check"}

// A commandLine is the arguments of such a task.
type commandLine struct {
	Args   []string
	Window task.WindowRef
	// ToFile says that the task's output is the command's outputFile. Its standard output is then in the result.
	ToFile bool
}

var commandTask *task.Kind[commandLine, []byte]

func init() { // runCommand refers to every command, and those to commandTask
	commandTask = task.Define("cli.command", runCommand)
}

func runCommand(ctx context.Context, env *task.Env, line commandLine) (_ []byte, err error) {
	var stdout bytes.Buffer
	a := &app{stdout: env.Output, stderr: env.Notes, env: env, args: line.Args}
	if line.ToFile {
		a.stdout = &stdout
	}
	if a.given, err = env.Window(ctx, line.Window); err != nil {
		return nil, err
	}
	root := a.root()
	if cmd, _, err := root.Find(line.Args); err != nil || !slices.Contains(delegable, cmd.Name()) {
		return nil, fmt.Errorf("a worker runs only the commands %v", delegable)
	}
	root.SetArgs(line.Args)
	if err := root.ExecuteContext(ctx); err != nil {
		return nil, failureOf(err)
	}
	return stdout.Bytes(), nil
}

// open opens the window that a command names. On a worker, that is the one which came with the task.
func (a *app) open(dir string) (*window.Window, error) {
	if a.given != nil {
		return a.given, nil
	}
	return window.Open(dir)
}

type runFunc = func(*cobra.Command, []string) error

// onWorker runs a command on a worker, if the fleet has its window's data and has workers. The window is its first argument.
func (a *app) onWorker(run runFunc) runFunc { return a.onWorkerTo(nil, run) }

// onWorkerIfOpened is onWorker for a command that may need no more than a history's window holds.
func (a *app) onWorkerIfOpened(run runFunc) runFunc {
	return func(cmd *cobra.Command, args []string) error {
		if w, err := a.open(args[0]); err == nil && (w.Opened != nil || w.IsStub()) {
			return a.onWorker(run)(cmd, args)
		}
		return run(cmd, args)
	}
}

// onWorkerTo is onWorker for a command that writes a file.
func (a *app) onWorkerTo(file *outputFile, run runFunc) runFunc {
	return func(cmd *cobra.Command, args []string) error {
		if a.env != nil {
			if file != nil {
				file.elsewhere = a.env.Output
			}
			return run(cmd, args)
		}
		w, err := a.open(args[0])
		if err != nil {
			return err
		}
		if delegated, err := a.delegate(cmd.Context(), w, file); delegated || err != nil {
			return err
		}
		return run(cmd, args)
	}
}

// delegate runs the whole command on a worker, if there is one for its window, and reports whether it did.
func (a *app) delegate(ctx context.Context, w *window.Window, file *outputFile) (bool, error) {
	if a.env != nil {
		return false, nil
	}
	d, err := a.dealer(w)
	if err != nil || !d.HasWorkers(ctx) {
		return false, err
	}
	named, printed := w.Root(), &noticing{Writer: a.stdout}
	if w, err = planOf(ctx, named); err != nil {
		return false, err
	}
	t := task.Task[commandLine]{
		Args:     commandLine{Args: a.args, Window: d.ShareWindow(w), ToFile: file != nil},
		Affinity: affinityOf(w), NotHere: noRoomToFetch(named),
	}
	if a.narrow && isLarge(named) {
		t.Leads, t.NotHere = true, noRoomToPlan(named)
	}
	var stdout []byte
	run := func(output io.Writer) (err error) {
		t.Output = output
		stdout, err = runOnWorker(ctx, a, commandTask, d, t)
		return err
	}
	if file == nil {
		err = run(printed)
	} else {
		var stop func()
		ctx, stop = untilHangUp(ctx)
		defer stop()
		t.Spool = filepath.Dir(file.path) // its events are in no fixed order
		err = file.write(run)
	}
	if _, failed := errors.AsType[*commandError](err); failed && !printed.any && hasWhole(named) {
		return false, nil
	}
	if err == nil {
		_, err = a.stdout.Write(stdout)
	}
	return true, err
}

// hasWhole reports whether all of a window has been fetched into its cache. It then answers even if the fleet no longer has that time.
func hasWhole(w *window.Window) bool {
	_, err := w.Extended("whole")
	return err == nil
}

// A noticing is a writer that knows whether it has been written to.
type noticing struct {
	io.Writer
	any bool
}

func (w *noticing) Write(b []byte) (int, error) {
	w.any = true
	return w.Writer.Write(b)
}

// planOf returns a window with w's plan, and none of its segments.
func planOf(ctx context.Context, w *window.Window) (*window.Window, error) {
	if len(w.Processes) == 0 {
		return w, nil
	}
	return w.Extension(ctx, "plan", func(m *window.Manifest) (window.Source, error) {
		m.Choose(window.Choice{Segments: func(*window.Segment) bool { return false }})
		return window.NoSource, nil
	})
}
