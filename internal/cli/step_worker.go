package cli

import (
	"bytes"
	"context"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// On workers, each command of a step session is a task. All that a session has is its event, so any worker can carry it on.
// The one that had the last command still has the process there.

// A stepCall is the arguments of such a task.
type stepCall struct {
	Window            task.WindowRef
	At                string // the session's event, if it has begun
	Command, Argument string
	AllKinds, JSON    bool
}

type stepResult struct {
	At     string
	Stdout []byte
}

var stepTask *task.Kind[stepCall, stepResult]

func init() { stepTask = task.Define("cli.step", runStep) }

// walkerOf begins a session, on a worker if the window's processes are not here. It lasts until end is called.
func (a *app) walkerOf(ctx context.Context, given *window.Window, allKinds bool) (_ walker, end func(), _ error) {
	d, err := a.dealer(given)
	if err != nil {
		return nil, nil, err
	}
	if given.Opened == nil && !given.IsStub() || !d.HasWorkers(ctx) {
		w, err := a.newWalk(ctx, given, allKinds)
		if err != nil {
			return nil, nil, err
		}
		return w.do, w.close, nil
	}
	call := stepCall{Window: d.ShareWindow(given), AllKinds: allKinds, JSON: a.json}
	return func(ctx context.Context, command, argument string) error {
		call.Command, call.Argument = command, argument
		done, err := runOnWorker(ctx, a, stepTask, d, task.Task[stepCall]{Args: call, Affinity: affinityOf(given), Leads: isLarge(given), NotHere: noRoomToPlan(given)})
		if err != nil {
			return err
		}
		call.At = done.At
		_, err = a.stdout.Write(done.Stdout)
		return err
	}, func() {}, nil
}

func runStep(ctx context.Context, env *task.Env, call stepCall) (stepResult, error) {
	given, err := env.Window(ctx, call.Window)
	if err != nil {
		return stepResult{}, err
	}
	var stdout bytes.Buffer
	a := &app{stdout: &stdout, stderr: env.Notes, env: env, given: given, json: call.JSON}
	w, err := a.newWalk(ctx, given, call.AllKinds)
	if err != nil {
		return stepResult{}, failureOf(err)
	}
	defer w.close()
	if at, unset := format.ParseEventID(call.At); unset == nil {
		err = w.move(ctx, at, false)
		stdout.Reset()
	}
	if err == nil {
		err = w.do(ctx, call.Command, call.Argument)
	}
	if err != nil {
		return stepResult{}, failureOf(err)
	}
	return stepResult{w.at.ID.String(), stdout.Bytes()}, nil
}
