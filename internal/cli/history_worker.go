package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"reprise.dev/reprise/internal/query/scope"
	"reprise.dev/reprise/internal/replay/images"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
)

// A cold history is led by one worker, with the same code as here, and that deals its replays to the others. It keeps the lazy window
// and some images. The engineer gets the answer and a stub, which leads later commands to that worker. See journal/history-on-workers.md.

// A historyCall is the arguments of that task.
type historyCall struct {
	Question historyQuestion
	JSON     bool
	Affinity string
}

// A historyResult is not streamed, since another attempt may search up to a later time.
type historyResult struct {
	Stdout  []byte
	Refusal *commandError // nothing was found, and something could not be searched
	Plan    []byte        // of the stub
}

var historyTask *task.Kind[historyCall, historyResult]

func init() { historyTask = task.Define("cli.history", runHistory) }

// awaitWorkers is how long a history waits for a worker. It does not wait for one to be started, which takes longer than doing without.
const awaitWorkers = 2 * time.Second

// delegateHistory tells a cold history on a worker, if one is ready, and reports whether it did.
func (a *app) delegateHistory(ctx context.Context, c *catalog.Catalog, q historyQuestion, dir string) (bool, error) {
	d, err := a.dealer(nil)
	if err := cmp.Or(err, window.Replaceable(dir)); err != nil || a.local {
		return false, err
	}
	looking, stop := context.WithCancel(ctx)
	defer stop()
	var ahead sync.WaitGroup
	ahead.Go(func() { c.LookAhead(looking) }) // so a fleet with no workers loses no time
	waiting, cancel := context.WithTimeout(ctx, awaitWorkers)
	defer cancel()
	hasWorkers := d.HasWorkers(waiting)
	if hasWorkers {
		stop()
	}
	if ahead.Wait(); !hasWorkers {
		return false, nil
	}

	call := historyCall{q, a.json, rand.Text()}
	told, err := runOnWorker(ctx, a, historyTask, d, task.Task[historyCall]{Args: call, Affinity: call.Affinity})
	if err != nil {
		return true, err
	}
	stub, err := c.WriteStub(ctx, dir, told.Plan)
	if err == nil {
		err = a.rememberConfig(stub)
	}
	if err == nil {
		_, err = a.stdout.Write(told.Stdout)
	}
	if err == nil && told.Refusal != nil {
		err = asExit(told.Refusal)
	}
	return true, err
}

func runHistory(ctx context.Context, env *task.Env, call historyCall) (told historyResult, err error) {
	var stdout bytes.Buffer
	a := &app{stdout: &stdout, stderr: env.Notes, env: env, json: call.JSON}
	env.Fleetwide() // it connects while the hosts search
	scratch, err := env.Dir()
	if err != nil {
		return told, err
	}
	c, err := a.catalogOf(nil)
	if err != nil {
		return told, err
	}
	defer c.Close()
	dir := filepath.Join(scratch, "lazy")
	var lazy *window.Window
	if err := a.coldHistory(ctx, c, call.Question, dir, &lazy); errors.Is(err, errNotFoundInPart) {
		told.Refusal = failureOf(err)
	} else if err != nil {
		return told, failureOf(err)
	}
	if told.Plan, err = lazy.StubPlan(window.Story{Affinity: call.Affinity, Note: scope.NoteOf(lazy)}, threshold.Of.MostPartsOfStub); err != nil {
		return told, err
	}
	told.Stdout = stdout.Bytes()
	return told, keepAsStub(ctx, env, lazy, told.Plan, filepath.Join(scratch, "stub"))
}

// keepAsStub writes a stub in a folder, and keeps it with the lazy window as its extension.
func keepAsStub(ctx context.Context, env *task.Env, lazy *window.Window, encoded []byte, dir string) error {
	plan, err := window.ParsePlan(encoded)
	if err != nil {
		return err
	}
	stub, err := window.WriteStub(ctx, dir, plan)
	if err != nil {
		return err
	}
	images.Of(lazy).MoveTo(images.Of(stub))
	name := window.StoryExtension
	if lazy.Imageless {
		name = window.StoryLogs
	}
	if err := cmp.Or(stub.MakeCache(), os.Rename(lazy.Dir(), stub.Cache(name))); err != nil {
		return err
	}
	return env.KeepWindow(ctx, stub)
}

// told returns the lazy window that a stub stands for.
func (a *app) told(ctx context.Context, stub *window.Window) (*window.Window, error) {
	if lazy, err := stub.Extended(window.StoryExtension); err == nil { // so it serves --offline too
		return lazy, nil
	}
	if a.offline {
		return nil, fmt.Errorf("a worker told the history in %s, and its processes have not been fetched; leave out --offline, or tell it again with --local", stub.Dir())
	}
	lender := stub
	if logs, err := stub.Extended(window.StoryLogs); err == nil {
		lender = logs
	}
	return a.extend(ctx, lender, window.StoryExtension, func(m *window.Manifest, c *catalog.Catalog) {
		choice := a.toReplay(stub, m, c, stub.Story.Has)
		choice.KeepPlan = true
		m.Choose(choice)
	})
}

// orderedLogs is ordered, but on a worker it gives a stub's window without the images of its processes, unless it has those.
func (a *app) orderedLogs(ctx context.Context, w *window.Window) (*window.Window, error) {
	if !w.IsStub() || a.env == nil || a.offline {
		return a.ordered(ctx, w)
	}
	if lazy, err := w.Extended(window.StoryExtension); err == nil {
		return lazy, nil
	}
	return a.extendImageless(ctx, w, window.StoryLogs, w.Story.Has)
}
