package cli

import (
	"context"
	"encoding/json"
	"errors"
	"strings"

	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// A command runs on a worker as one task, and fails there by returning an error. The cause may be that worker's disk, memory or links.
//
// Invariant: such a failure costs only time. The dealer tries another worker, and then runs the same task in this process, if that has the room.
// Only a task.Mistake ends sooner, so that a mistyped event does not have the window fetched here.

// runOnWorker runs the task that answers a command.
func runOnWorker[A, R any](ctx context.Context, a *app, kind *task.Kind[A, R], d *task.Dealer, t task.Task[A]) (R, error) {
	t.Name, t.Cluster, t.Notes = a.command, a.dealers.home, a.stderr
	result, err := kind.One(ctx, d, t)
	return result, asExit(err)
}

func init() { task.Carry[*commandError]() }

// A commandError is how a command failed on a worker.
type commandError struct {
	Code   int
	Text   string
	Report json.RawMessage `json:",omitempty"`
	cause  error
}

func (e *commandError) Error() string { return e.Text }
func (e *commandError) Unwrap() error { return e.cause }

// failureOf returns a command's error as it crosses from a worker.
func failureOf(err error) *commandError {
	e := exitFor(err)
	failed := &commandError{Code: e.code, Text: err.Error(), cause: err}
	if r, ok := errors.AsType[*window.Resumable](err); ok { // a task's folder is not the user's to carry on from
		failed.Text = strings.Replace(failed.Text, r.Error(), r.Err.Error(), 1)
	}
	if e.report != nil {
		failed.Report, _ = json.Marshal(e.report) // the code and the text still tell
	}
	_, absent := errors.AsType[*window.NoEvent](err)
	if absent || e.code == exitUsage || errors.Is(err, replay.ErrNoMemory) {
		failed.cause = task.Mistake(err)
	}
	return failed
}

// asExit turns the error of a command that failed on a worker into that of this one. It returns any other error as it is.
func asExit(err error) error {
	failed, ok := errors.AsType[*commandError](err)
	if !ok {
		return err
	}
	e := &exit{code: failed.Code, err: failed}
	if failed.Report != nil {
		e.report = failed.Report
	}
	return e
}

// affinityOf leads the commands on a window to one worker.
func affinityOf(w *window.Window) string {
	if story := w.Root().Story; story != nil {
		return story.Affinity
	}
	return w.Hash.String()
}
