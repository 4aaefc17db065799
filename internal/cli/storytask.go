package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/scope"
	"reprise.dev/reprise/internal/query/verdict"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/scratch"
	"reprise.dev/reprise/internal/steps"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// The reruns of a history's stub run on the worker that has its window, which keeps what it has prepared for the next delay and
// the next engineer. Invariant: the worker runs this same code on the same inputs, and all that it keeps can be made again. So
// the answer is the same on a worker that has the story, on one that has lost it, and here, where it is made if a worker cannot.

// A storyOrder is the arguments of such a task.
type storyOrder struct {
	Window task.WindowRef
	Stores *scratch.Parcel // or nil
	Pieces task.Offer[format.Hash, []byte]

	// These are the command's flags. The paths are only printed, and explain has no OutputPath.
	WindowPath, OutputPath, ScratchPath string
	Symptom, About, Traffic, Expect     string
	Delays, Drops, Fails                []string
	Follow, Budget                      time.Duration
	JSON                                bool
}

// A storyAnswer is its result. The task's output is the archive of a rerun's window.
type storyAnswer struct {
	Printed []byte
	Verdict verdict.Verdict
}

var storyTask = task.Define("cli.story", func(ctx context.Context, env *task.Env, order storyOrder) (storyAnswer, error) {
	storiesRunning.Add(1)
	defer storiesRunning.Add(-1)
	answer, err := answerStory(ctx, env, order)
	if tooLarge, ok := errors.AsType[*scope.TooLarge](err); ok && !tooLarge.OfStory {
		err = fmt.Errorf("%w; --traffic story gives the verdict of the story alone", err)
	}
	if err != nil && ctx.Err() == nil { // the cause may be the worker's own, such as a server that it lacks, so another tries
		return answer, failureOf(err)
	}
	return answer, err
})

// onStoryWorker runs rerun or explain on a worker, if its window is a stub and it opens no file but that of --scratch.
func (a *app) onStoryWorker(f *rerunFlags, run runFunc) runFunc {
	return func(cmd *cobra.Command, args []string) error {
		w, err := a.open(args[0])
		if err != nil {
			return err
		}
		var answer *storyAnswer
		if _, misused := f.predicate(); misused == nil && f.symptom != "" && f.budget >= 0 && f.canBeScoped() && w.IsStub() && !sameFolder(w.Dir(), f.dir) {
			err = untilInterrupted(cmd, func(ctx context.Context) (err error) {
				answer, err = a.askWorker(ctx, w, f)
				return err
			})
		}
		if err != nil {
			return err
		} else if answer == nil {
			return run(cmd, args)
		}
		return f.checkExpected(answer.Verdict)
	}
}

// askWorker has a worker answer the command, and prints that. It returns nil if the command is to run here.
func (a *app) askWorker(ctx context.Context, stub *window.Window, f *rerunFlags) (*storyAnswer, error) {
	d, err := a.dealer(stub)
	if err != nil || !d.HasWorkers(ctx) {
		return nil, err
	}
	if f.dir != "" {
		if err := cmp.Or(window.Expendable(f.dir), window.Replaceable(f.dir)); err != nil {
			return nil, err
		}
	}
	l, err := a.newRerunSession(nil, f)
	if err != nil {
		return nil, err
	}
	defer l.close()
	order := storyOrder{
		Window: d.ShareWindow(stub), WindowPath: stub.Dir(), OutputPath: f.dir, ScratchPath: f.scratch, JSON: a.json,
		Symptom: f.symptom, About: f.about, Traffic: f.traffic, Expect: f.expect, Delays: f.delays, Drops: f.drops, Fails: f.fails, Follow: f.follow, Budget: f.budget,
	}
	if l.like.Scratch != nil {
		var notes string
		if stub.MakeCache() == nil {
			notes = stub.Cache("backups")
		}
		sender := scratch.NewSender(notes)
		order.Pieces = task.NewOffer(d, sender.Piece)
		if order.Stores, err = l.like.Scratch.Pack(ctx, stub.To, sender); err != nil {
			fmt.Fprintf(a.stderr, "The reruns are made here, and not on a worker, since %s.\n", printable(err.Error()))
			return nil, nil
		}
	}
	archive, err := os.Create(filepath.Join(l.dir, "archive"))
	if err != nil {
		return nil, err
	}
	defer archive.Close()
	answer, err := runOnWorker(ctx, l.app, storyTask, d, task.Task[storyOrder]{
		Args: order, Cores: task.AllCores, Affinity: affinityOf(stub), Output: archive, Spool: l.dir,
	})
	if err != nil {
		return nil, err
	}
	if f.dir != "" {
		if err := window.Receive(archive, filepath.Join(l.dir, "received"), f.dir); err != nil {
			return nil, err
		}
	}
	_, err = l.stdout.Write(answer.Printed)
	return &answer, err
}

func answerStory(ctx context.Context, env *task.Env, order storyOrder) (answer storyAnswer, err error) {
	f := &rerunFlags{
		dir: order.OutputPath, scratch: order.ScratchPath, symptom: order.Symptom, about: order.About, traffic: order.Traffic, expect: order.Expect,
		delays: order.Delays, drops: order.Drops, fails: order.Fails, follow: order.Follow, budget: order.Budget,
	}
	p, err := f.predicate()
	if err != nil {
		return answer, err
	}
	var printed bytes.Buffer
	var steps atomic.Uint64
	l := &rerunSession{app: &app{stdout: &printed, stderr: env.Notes, env: env, json: order.JSON}}
	l.advanced = func() { n := steps.Add(1); env.Progress(n, n+1000) } // how many there will be is not known
	if l.dir, err = env.Dir(); err != nil {
		return answer, err
	}
	l.like = verdict.Rerunner{Output: filepath.Join(l.dir, "rerun"), For: f.follow, Memo: &rerun.Memo{Dir: l.dir}}
	if ctx, err = l.takeFromWorker(ctx, order); err != nil {
		return answer, err
	}
	defer l.close()
	if f.dir == "" {
		x, err := l.searchWithinBudget(ctx, p, f)
		if err == nil {
			err = l.giveCauses(x, order.WindowPath, f)
		}
		return storyAnswer{Printed: printed.Bytes()}, err
	}
	o, err := l.judge(ctx, f, p)
	if err == nil {
		err = errors.Join(l.printVerdict(o, order.WindowPath, f), window.ArchiveTo(env.Output, l.like.Output))
	}
	if err != nil {
		return answer, err
	}
	return storyAnswer{Printed: printed.Bytes(), Verdict: o.Verdict}, nil
}

// A keptCache is the replay.WithCache of all the commands of one window.
type keptCache struct {
	holder context.Context
	dir    string // is unique to it
	free   func()
}

func (c keptCache) Close() { c.free() }

// takeFromWorker gives a session its window, its stores and its shelf, and returns a context with the window's cache.
// Each thing is named by the folders of those that it was made from, so it is never used once they have been evicted.
func (l *rerunSession) takeFromWorker(ctx context.Context, order storyOrder) (context.Context, error) {
	defer steps.Begin(l.tellingSteps(ctx), "taking the story and any backups to a worker").End()
	var stores string
	if parcel := order.Stores; parcel != nil {
		ctx = scratch.WithSource(ctx, func(ctx context.Context, h format.Hash) ([]byte, error) {
			l.advanced()
			return order.Pieces.Ask(ctx, l.env, h)
		})
		dir, err := task.Keep(ctx, l.env, "backups "+parcel.BackupsName(), func(dir string) (string, int64, error) { return dir, 0, parcel.Unpack(ctx, dir) })
		if err == nil {
			l.like.Scratch, err = parcel.Open(dir)
		}
		if err != nil {
			return nil, err
		}
		stores = dir + " " + parcel.Name()
	}
	stub, err := l.env.Window(ctx, order.Window)
	if err != nil {
		return nil, err
	}
	w, err := task.Keep(ctx, l.env, "logs "+stub.Dir(), func(string) (*window.Window, int64, error) { // and so its plan, once that is read
		const planPerGap = 32 << 10 // bytes; it has a gap for each process that it lacks
		w, err := l.orderedLogs(ctx, stub)
		if err != nil {
			return nil, 0, err
		}
		return w, planPerGap * int64(len(w.Missing)), nil
	})
	if err != nil {
		return nil, err
	}
	const usualBinaries = 128 << 20
	cache, err := task.Keep(ctx, l.env, "replays "+w.Dir(), func(dir string) (keptCache, int64, error) {
		holder, free := replay.WithCache(context.Background())
		return keptCache{holder, dir, free}, usualBinaries, nil
	})
	if err != nil {
		return nil, err
	}
	l.given = inspect.New(w)
	l.shelf = func(ctx context.Context, name string, prepare func(string) (*scope.Prepared, int64, error)) (*scope.Prepared, error) {
		return task.Keep(ctx, l.env, fmt.Sprintf("story %q", []string{cache.dir, stores, order.Symptom, order.About, name}), prepare)
	}
	return replay.WithCacheOf(ctx, cache.holder), nil
}
