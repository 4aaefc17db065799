package verdict

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/rerun"
	"reprise.dev/reprise/internal/rerun/scratch"
	"reprise.dev/reprise/internal/steps"
	"reprise.dev/reprise/internal/window"
)

// This file makes the runs of a verdict. Each is heard as it goes, and only the one that is kept is replayed too, as proof
// that its window has what was heard. Invariant: no result depends on how many runs are made at once, or on what is kept between them.

// A Rerunner tries changes on one window. Only Probe is safe for concurrent use.
type Rerunner struct {
	Window *inspect.Inspector
	// Output is the folder for the derived window. The controls' windows are made beside it, and deleted.
	Output string
	// For is how long to follow a change; by default, to the window's end.
	For time.Duration
	// Scratch, if set, gives every run its own copies of some stores.
	Scratch *scratch.Set
	// Progress, if set, is told how far one of the runs has come, in µs.
	Progress func(run string, done, total int64)
	// Memo, if set, spares later runs what the first has replayed. Its folder should be beside Output.
	Memo *rerun.Memo
	// Transcripts is a folder for replay.Keep, or "".
	Transcripts string
	// Scoped says that the window is a rerun.Selection, and that only the requests of the story and of the events in Admit are admitted.
	Scoped bool
	Admit  []format.EventID
	// Lacked describes a process that a scope lacks. Scoped needs it.
	Lacked func(format.ProcessID) Lacked
	// These are as in rerun.Options.
	Others    []*scratch.Client
	Ended     []format.ProcessID
	Shortened bool

	recorded  *run // as last seen
	predicate Predicate
	probing   bool
	release   func() // frees what the recording's replay has regenerated
}

// Run reruns the window with a change, and judges the result.
func (r *Rerunner) Run(ctx context.Context, change rerun.Change, p Predicate) (*Outcome, error) {
	if err := r.observeRecording(ctx, change.At, p); err != nil {
		return nil, err
	}
	o, err := r.judge(ctx, change, true)
	if err == nil {
		o, err = r.judgeBeforeGap(ctx, change, o)
	}
	if err != nil || o.Observed == Persists || o.Observed == Caused || o.Report == nil || !slices.Contains(o.Premises, scratch.RaceCondition) {
		return o, err
	}
	// A write was held back to keep a race, which may as well have undone one. So the symptom must be gone without that too.
	if change.Unheld = true; o.Verdict != Inconclusive {
		if plain, err := r.Probe(ctx, change, r.For); err != nil || plain.Observed == o.Observed {
			return o, err
		}
	}
	return r.judge(ctx, change, true)
}

// Observe finds a predicate's symptom and story in the recording.
func (r *Rerunner) Observe(ctx context.Context, p Predicate) error {
	return r.observeRecording(ctx, r.Window.From, p)
}

// Keep has the recording replayed only once, whoever asks, until Release or for as long as the context's cache lasts.
func (r *Rerunner) Keep(ctx context.Context) {
	if r.release == nil {
		r.release = replay.Keep(ctx, r.Window.Window, r.Transcripts)
	}
}

// Release frees the memory that Keep takes. The runs that are under way go on, but may replay more.
func (r *Rerunner) Release() {
	if r.release != nil {
		r.release()
	}
}

// Lend returns a Rerunner with all that r has learnt of its window, and with the settings that another has for one command.
// Any number may be in use at once. Only r can be released.
func (r *Rerunner) Lend(like *Rerunner) *Rerunner {
	lent := *r
	lent.Output, lent.For, lent.Progress, lent.release = like.Output, like.For, like.Progress, func() {}
	if r.Scoped {
		lent.Admit = like.Admit
	}
	return &lent
}

// Probe is Run with no controls, so its verdict is never confirmed. It follows the change for a time, and keeps no window.
// It needs an earlier Run, Observe or Story for the predicate. Several probes may run at once.
func (r *Rerunner) Probe(ctx context.Context, change rerun.Change, follow time.Duration) (*Outcome, error) {
	dir, err := r.folderBesideOutput(".probe-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	probe := *r
	probe.Output, probe.For, probe.Progress, probe.probing = dir, follow, nil, true
	return probe.judge(ctx, change, false)
}

func (r *Rerunner) folderBesideOutput(prefix string) (string, error) {
	return os.MkdirTemp(filepath.Dir(filepath.Clean(r.Output)), prefix)
}

func (r *Rerunner) judge(ctx context.Context, change rerun.Change, controlled bool) (*Outcome, error) {
	change.Story = r.predicate.key()
	admitted, err := r.admit(&change)
	if err != nil {
		return nil, err
	}
	controls := r.newControlRuns(ctx, change)
	defer controls.close()
	excerpts := rerun.OfRerun
	if r.Scoped { // its run-up is short, so one whole replay serves both the search and the timeline
		excerpts = rerun.OfNeither
	} else if controlled {
		excerpts = rerun.OfBoth
	}
	if r.Scoped && controlled {
		controls.startLikely()
	}
	made, err := r.try(ctx, "rerunning", change, r.Output, excerpts)
	if err != nil {
		return nil, err
	}
	defer made.release()
	proving, stop := context.WithCancel(ctx)
	var proof errgroup.Group
	defer func() {
		stop()
		_ = proof.Wait() // if it matters, it has been returned
	}()
	if controlled && made.isHeard {
		proof.Go(func() error { return replay.Prove(proving, made.window) })
	}
	if controlled {
		defer steps.Begin(ctx, "judging the rerun, and awaiting its controls").End()
	}
	e := &experiment{Predicate: r.predicate, change: change, report: made.report, recorded: r.recorded, admitted: admitted, others: r.Others, lacked: r.Lacked}
	if e.changed, err = r.observeRerun(ctx, made, change); err != nil {
		return nil, err
	}
	o, err := e.decide(controls, controlled)
	if err != nil || o.Needs.Any() { // the scope will grow
		return o, err
	}
	return o, proof.Wait()
}

func (r *Rerunner) observeRecording(ctx context.Context, change int64, p Predicate) (err error) {
	from := min(r.Window.From, change)
	if r.recorded != nil && r.predicate.About == p.About && r.predicate.Symptom.String() == p.Symptom.String() && r.recorded.from == from {
		return nil
	}
	r.Keep(ctx)
	var scanning sync.WaitGroup
	scanning.Go(r.Window.ScanBinaries)
	defer scanning.Wait()
	if r.recorded, err = observe(ctx, r.Window, p, from, nil); err != nil {
		return err
	}
	r.predicate = p
	if _, err := r.recorded.readTimeline(); err != nil {
		return err
	}
	if p.About != "" && len(r.recorded.story) == 0 {
		r.recorded = nil
		return fmt.Errorf("no message or line of output in the window holds %q", p.About)
	}
	return nil
}

// An attempt is a rerun that has been made.
type attempt struct {
	report  *rerun.Report
	window  *window.Window
	isHeard bool   // so it can be observed with no replay
	release func() // frees what was heard, or what a replay has regenerated
}

// try makes one rerun.
func (r *Rerunner) try(ctx context.Context, name string, change rerun.Change, dir string, excerpts rerun.Excerpts) (a attempt, err error) {
	options := rerun.Options{For: r.For, Scratch: r.Scratch, Others: r.Others, Ended: r.Ended, Shortened: r.Shortened, Memo: r.Memo, Excerpts: excerpts, Solitary: r.probing, Listen: true}
	if r.Progress != nil {
		options.Progress = func(done, total int64) { r.Progress(name, done, total) }
	}
	if a.report, err = rerun.Run(ctx, r.Window.Window, change, dir, options); err != nil {
		return a, err
	}
	if a.window, err = window.Open(dir); err != nil {
		return a, err
	}
	if heard := a.report.Heard; heard != nil {
		a.report.Heard = nil
		a.release, a.isHeard = heard.Keep(ctx, a.window), true
	} else if a.release = func() {}; excerpts == rerun.OfNeither {
		a.release = replay.Keep(ctx, a.window, "")
	}
	return a, nil
}

func (r *Rerunner) observeRerun(ctx context.Context, a attempt, change rerun.Change) (*run, error) {
	return observe(ctx, r.Window.Beside(a.window), r.predicate, change.At, r.recorded)
}
