package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/query/check"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
)

// Twenty minutes of a large fleet have some GB of summaries, and a plan of hundreds of MB. So the check or the replay of a whole
// opened window is LED by one worker, which plans it and deals its tasks to the others. This machine lends keys, and gets the answer.
//
// Invariant: a leader runs the code that this process would. If it fails, another leads, and last this process: see onworker.go.

// fleetwide is dealer, for tasks that should not all run in this process even if that is a worker.
func (a *app) fleetwide(w *window.Window) (*task.Dealer, error) {
	if a.env != nil {
		return a.env.Fleetwide(), nil
	}
	return a.dealer(w)
}

// workersOf returns the dealer of an opened window's tasks, or nil if the fleet has no workers.
func (a *app) workersOf(ctx context.Context, opened *window.Window) (*task.Dealer, error) {
	dealer, err := a.fleetwide(opened)
	if err != nil || !dealer.HasWorkers(ctx) && a.env == nil {
		return nil, err
	}
	return dealer, nil
}

// openAny is open for a window of which only a part may have been pulled.
func (a *app) openAny(dir string) (*window.Window, error) {
	if a.given != nil {
		return a.given, nil
	}
	return window.OpenAny(dir)
}

// isCheckedInTasks is false for a window with frames, which tasks take it not to have.
func isCheckedInTasks(w *window.Window) bool {
	return w.Opened != nil && !w.InPart() && !w.Opened.Reads
}

var leadCheck *task.Kind[commandLine, []byte]

func init() { // runCommand refers to every command
	leadCheck = task.Define("check.lead", func(ctx context.Context, env *task.Env, line commandLine) ([]byte, error) {
		line.ToFile = true
		return runCommand(ctx, env, line)
	})
}

// checkOnWorker has a worker lead the command, and reports whether one did.
func (a *app) checkOnWorker(ctx context.Context, dir string) (bool, error) {
	w, err := a.openAny(dir)
	if err != nil || a.env != nil || !isCheckedInTasks(w) {
		return false, err
	}
	dealer, _ := a.workersOf(ctx, w) // check meets any error again, and may do without the fleet
	if dealer == nil {
		return false, nil
	}
	stdout, err := runOnWorker(ctx, a, leadCheck, dealer, task.Task[commandLine]{
		Args: commandLine{Args: a.args, Window: dealer.ShareWindow(w)}, Affinity: affinityOf(w), Leads: true, NotHere: noRoomToPlan(w),
	})
	if err == nil {
		_, err = a.stdout.Write(stdout)
	}
	return true, err
}

// checkInTasks leads the check of an opened window. It returns nil if the fleet has no workers.
func (a *app) checkInTasks(ctx context.Context, opened *window.Window, thorough bool, progress func(done, events uint64)) (*check.Report, error) {
	dealer, err := a.workersOf(ctx, opened)
	if dealer == nil {
		return nil, err
	}
	if !thorough && len(opened.Only) == 0 && processSeconds(opened) >= threshold.Of.MostOrdered {
		return a.checkAsRecorded(ctx, dealer, opened, progress)
	}
	plan, err := a.pulledPlan(ctx, opened)
	if err != nil {
		return nil, err
	}
	return check.Deal(ctx, dealer, plan, progress)
}

// checkAsRecorded checks a window without ordering it.
func (a *app) checkAsRecorded(ctx context.Context, dealer *task.Dealer, opened *window.Window, progress func(done, events uint64)) (*check.Report, error) {
	c, err := a.catalogOf(opened)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	plan, err := a.planAsRecorded(ctx, dealer, c, opened, func() *window.Manifest {
		return replay.JoinedPlan(ctx, dealer, seal.Stretch{From: opened.From, To: opened.To}, c.Epochs(opened.From, opened.To))
	})
	if err != nil {
		return nil, err
	}
	return check.DealAsRecorded(ctx, dealer, plan, progress)
}

type replayArgs struct {
	Window task.WindowRef
	Part   window.Share
	Logs   bool // they are the task's output
}

var leadReplay = task.Define("replay.lead", func(ctx context.Context, env *task.Env, args replayArgs) ([]byte, error) {
	a, o := &app{stdout: io.Discard, stderr: env.Notes, env: env}, replay.Options{Part: args.Part}
	opened, err := env.Window(ctx, args.Window)
	if err == nil && args.Logs {
		o.SendLogs = env.Output
		o.Logs, err = env.Dir()
	}
	if err != nil {
		return nil, err
	}
	verdict, err := a.replayInTasks(ctx, opened, o)
	if err != nil {
		return nil, failureOf(err)
	}
	verdict.FoundByDealer = verdict.FoundByDealer && env.IsOnWorker()
	return json.Marshal(verdict)
})

// judgeOpened has the fleet's workers replay an opened window. It returns nil if there are none.
func (a *app) judgeOpened(ctx context.Context, opened *window.Window, o replay.Options) (*replay.Verdict, error) {
	dealer, err := a.workersOf(ctx, opened)
	if dealer == nil {
		return nil, err
	}
	t := task.Task[replayArgs]{
		Args: replayArgs{dealer.ShareWindow(opened), o.Part, o.Logs != ""}, Affinity: affinityOf(opened), Leads: true, NotHere: noRoomToPlan(opened), Spool: o.Logs,
	}
	var receiving errgroup.Group
	sent, output := io.Pipe()
	if t.Args.Logs {
		if err := os.MkdirAll(o.Logs, 0o755); err != nil {
			return nil, err
		}
		t.Output = output
		receiving.Go(func() error {
			err := replay.ReceiveLogs(o.Logs, sent)
			_ = sent.CloseWithError(err) // it never fails
			return err
		})
	}
	answer, err := runOnWorker(ctx, a, leadReplay, dealer, t)
	_ = output.Close() // likewise
	if received := receiving.Wait(); err != nil || received != nil {
		return nil, errors.Join(err, received)
	}
	verdict := new(replay.Verdict)
	if err := json.Unmarshal(answer, verdict); err != nil || !verdict.FoundByDealer {
		return verdict, err
	}
	return a.confirm(ctx, opened, o, verdict)
}

// confirm leads a replay again, here, whose divergence only the worker that led it has had. This machine is then the second.
// What was exact is stored, and is not replayed again.
func (a *app) confirm(ctx context.Context, opened *window.Window, o replay.Options, first *replay.Verdict) (*replay.Verdict, error) {
	first.FoundByDealer = false
	err := noRoomToPlan(opened)
	var second *replay.Verdict
	if err == nil {
		fmt.Fprintln(a.stderr, "No second worker could repeat the divergence, so this machine does.")
		second, err = a.replayInTasks(ctx, opened, o)
	}
	if err == nil && second != nil {
		second.FoundByDealer = false
		second.AddUnrepeated(first)
		return second, nil
	}
	if ctx.Err() != nil || o.Logs != "" && noRoomToPlan(opened) == nil { // the output may have been begun afresh
		return nil, errors.Join(first.Diverged, err)
	}
	fmt.Fprintf(a.stderr, "Only one worker has had this divergence, and it may be faulty. This machine could not repeat it: %v\n", printableLines(fmt.Sprint(err)))
	return first, nil
}

// replayInTasks leads the replay of an opened window.
func (a *app) replayInTasks(ctx context.Context, opened *window.Window, o replay.Options) (*replay.Verdict, error) {
	dealer, err := a.workersOf(ctx, opened)
	if dealer == nil {
		return nil, errors.Join(err, ctx.Err())
	}
	isWhole := o.Part.Of == 0 && len(opened.Only) == 0
	o.Verified, o.AsRecorded = new(replay.Tally), isWhole && isLarge(opened)
	o.Progress = a.dealtProgress(o.Verified)
	if o.AsRecorded || isWhole && opened.IsLong() {
		c, err := a.catalogOf(opened)
		if err != nil {
			return nil, err
		}
		defer c.Close()
		if o.Ahead, err = replay.StartAhead(ctx, dealer, seal.Stretch{From: opened.From, To: opened.To}, c.Epochs(opened.From, opened.To), o); err != nil {
			return nil, err
		}
		defer o.Ahead.Stop()
		if o.AsRecorded {
			return a.replayAsRecorded(ctx, dealer, c, opened, o)
		}
	}
	plan, err := a.pulledPlan(ctx, opened)
	if err != nil {
		return nil, err
	}
	a.label(plan)
	return replay.Deal(ctx, dealer, plan, o)
}

// replayAsRecorded replays a large window without ordering it.
func (a *app) replayAsRecorded(ctx context.Context, dealer *task.Dealer, c *catalog.Catalog, opened *window.Window, o replay.Options) (*replay.Verdict, error) {
	plan, err := a.planAsRecorded(ctx, dealer, c, opened, func() *window.Manifest { return o.Ahead.Plan(ctx, dealer) })
	if err != nil {
		return nil, err
	}
	a.label(plan)
	return replay.Deal(ctx, dealer, plan, o)
}

// planAsRecorded returns a large window's plan, cut and not ordered. It is joined from its epochs', so no machine reads all its summaries.
func (a *app) planAsRecorded(ctx context.Context, dealer *task.Dealer, c *catalog.Catalog, opened *window.Window, join func() *window.Manifest) (_ *window.Manifest, err error) {
	defer a.whileQuiet(ctx, "planning the window")()
	plan := join()
	if plan == nil || plan.Whole() != nil || !plan.Fulfils(opened.Manifest) {
		fmt.Fprintln(a.stderr, "The epochs' plans do not make up the window, so it is planned from all its summaries.")
		if plan, err = c.PlanOpened(ctx, opened.Manifest, a.telling(catalog.Request{})); err != nil {
			return nil, unfetched(ctx, opened, refused(err))
		}
	}
	if err := plan.CutAsRecorded(ctx, catalog.Cutter(dealer)); err != nil {
		return nil, unfetched(ctx, opened, err)
	}
	return plan, nil
}

// dealtProgress is replayProgress, and also says what is known to be exact, in case the command is stopped.
func (a *app) dealtProgress(verified *replay.Tally) func(done, total uint64) {
	keepHeapSmall()
	say := a.progress()
	return func(done, total uint64) {
		segments, events := verified.Count()
		say("replaying: %d%% of %d events; exact so far: %s, with %d events", 100*done/max(total, 1), total, showCount(segments, "segment", "segments"), events)
	}
}
