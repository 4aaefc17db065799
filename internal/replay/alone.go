package replay

import (
	"context"

	"golang.org/x/sync/errgroup"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/tracee"
	tasks "reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/window"
)

// An Excerpt is a few segments that a task has fetched in order to observe them. It is of no use once the task has returned.
type Excerpt struct {
	*window.Window
	// Uncached lists the segments that lack some frame, and have nothing in its place.
	Uncached []window.SegmentID

	loan
}

// A loan is what a replay has from the worker that it shares with other tasks.
type loan struct {
	binaries map[format.ProcessID]*tracee.Binary
	cores    int
	restorer *restorer
}

// FetchExcerpt fetches an excerpt of a plan that has not been cut. It changes the plan.
func FetchExcerpt(ctx context.Context, env *tasks.Env, plan *window.Manifest, source window.Source, frames window.FrameSource) (*Excerpt, error) {
	return fetchExcerpt(ctx, env, plan, false, source, frames)
}

func fetchExcerpt(ctx context.Context, env *tasks.Env, plan *window.Manifest, isCut bool, source window.Source, frames window.FrameSource) (*Excerpt, error) {
	write := window.WriteUncutExcerpt
	if isCut {
		write = window.WriteExcerpt
	}
	dir, err := env.Dir()
	if err != nil {
		return nil, err
	}
	var executables []window.Process
	for _, p := range plan.Processes {
		if len(p.Executable) > 0 {
			executables = append(executables, *p)
		}
	}
	restorer := recallFor(ctx, env, plan, isCut)
	x, loader := new(Excerpt), &batchTask{env: env}
	fetching, stopped := errgroup.WithContext(ctx)
	fetching.Go(func() error { return loader.loadBinaries(stopped, executables, source) })
	fetching.Go(func() (err error) {
		x.Window, x.Uncached, err = write(stopped, dir, plan, source, frames)
		return err
	})
	err = fetching.Wait()
	x.loan = loan{loader.binaries, env.Cores, restorer}
	return x, err
}

// Observe is the function Observe. It keeps every image that ImagesAt asks for.
func (x *Excerpt) Observe(ctx context.Context, o Options) error {
	o.loan, o.imagesAlways, o.Epochs = &x.loan, true, max(1, x.cores/max(len(x.Processes), 1)) // one epoch of many processes has work for every core
	if err := Observe(ctx, x.Window, o); err != nil {
		return err
	}
	return x.restorer.store(ctx)
}
