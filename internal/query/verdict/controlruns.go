package verdict

import (
	"context"
	"fmt"
	"math"
	"os"
	"runtime"
	"sync"
	"time"

	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/replay/sandbox"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/simkernel"
	"reprise.dev/reprise/internal/window"
)

// controlRuns makes the controls of one change, as many at once as the machine has room for. A run is a function of
// its change, so one that was begun on a forecast is the one that is then asked for, or is dropped unread.
type controlRuns struct {
	rerunner *Rerunner
	of       rerun.Change
	ctx      context.Context
	cancel   context.CancelFunc
	running  sync.WaitGroup
	runs     map[string]*controlRun
	begun    []*controlRun
	atOnce   int
}

type controlRun struct {
	done   chan struct{}
	report *rerun.Report
	seen   *run
	err    error
}

// coresPerRun is about how many a run keeps busy.
const coresPerRun = 4

func (r *Rerunner) newControlRuns(ctx context.Context, of rerun.Change) *controlRuns {
	c := &controlRuns{rerunner: r, of: of, runs: map[string]*controlRun{}}
	c.ctx, c.cancel = context.WithCancel(ctx)
	return c
}

// RunsAtOnce is how many runs of the window this machine has the cores and the memory for.
func (r *Rerunner) RunsAtOnce() int {
	const overhead = 4 // a run takes about so many times its processes' memory
	var segments []*window.Segment
	for _, p := range r.Window.Processes {
		segments = append(segments, p.Segments[0])
	}
	need, err := replay.Afford(r.Window.Window, segments, 0, math.MaxUint64)
	if err != nil {
		return 1
	}
	cores := coresPerRun
	if r.Scoped { // its processes take turns with its one thread
		cores = 1
	}
	return max(1, min(runtime.GOMAXPROCS(0)/cores, int(sandbox.FreeMemory()/max(overhead*need, 1))))
}

// startLikely begins the controls that nearly every scoped verdict asks for, as many as need not wait for a core.
func (c *controlRuns) startLikely() {
	e := &experiment{change: c.of, report: &rerun.Report{Outcome: new(simkernel.Outcome)}}
	likely := []rerun.Change{e.placebo()}
	for _, sign := range []time.Duration{-1, 1} {
		if change, differs := e.nudged(sign); differs {
			likely = append(likely, change)
		}
	}
	if len(c.rerunner.Scratch.Proxies()) > 0 {
		likely = append(likely, c.of)
		likely[len(likely)-1].Alternative = true
	}
	for _, change := range likely[:min(len(likely), c.rerunner.RunsAtOnce()-1)] {
		c.start(change)
	}
}

// keyOf is the same for two controls that make the same run.
func (c *controlRuns) keyOf(change rerun.Change) string {
	if c.rerunner.Scoped { // every process leaves its log at the change
		change.Label, change.Departures = "", nil
	}
	change.Scope, change.HeldBack, change.Story = nil, nil, ""
	return fmt.Sprint(change)
}

// start begins a control, unless it has been begun. It waits its turn in the background.
func (c *controlRuns) start(change rerun.Change) {
	if c.runs[c.keyOf(change)] != nil {
		return
	}
	if c.atOnce == 0 {
		c.atOnce = c.rerunner.RunsAtOnce()
	}
	run := &controlRun{done: make(chan struct{})}
	var follows *controlRun
	if n := len(c.begun); n >= c.atOnce {
		follows = c.begun[n-c.atOnce]
	}
	c.runs[c.keyOf(change)], c.begun = run, append(c.begun, run)
	name := fmt.Sprint("control ", len(c.begun))
	change.Scope, change.HeldBack, change.Story, change.Unheld = c.of.Scope, c.of.HeldBack, c.of.Story, c.of.Unheld
	c.running.Go(func() {
		defer close(run.done)
		if follows != nil {
			<-follows.done
		}
		if run.err = c.ctx.Err(); run.err == nil {
			run.report, run.seen, run.err = c.make(name, change)
		}
	})
}

// make runs a control. Its window is deleted once the context has ended.
func (c *controlRuns) make(name string, change rerun.Change) (*rerun.Report, *run, error) {
	r := c.rerunner
	dir, err := r.folderBesideOutput(".control-")
	if err != nil {
		return nil, nil, err
	}
	defer c.running.Go(func() {
		<-c.ctx.Done()
		_ = os.RemoveAll(dir) // the answer has been given
	})
	made, err := r.try(c.ctx, name, change, dir, rerun.OfRerun)
	if err != nil {
		return nil, nil, err
	}
	defer made.release()
	seen, err := r.observeRerun(c.ctx, made, change)
	return made.report, seen, err
}

// await returns what came of a control that has been begun.
func (c *controlRuns) await(change rerun.Change) (*rerun.Report, *run, error) {
	run := c.runs[c.keyOf(change)]
	<-run.done
	return run.report, run.seen, run.err
}

// close ends the controls that are still running, and deletes the windows of all.
func (c *controlRuns) close() {
	c.cancel()
	c.running.Wait()
}
