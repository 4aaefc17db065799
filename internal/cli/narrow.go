package cli

import (
	"context"
	"io"
	"time"

	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
)

// A large window cannot be fetched whole, even by a worker. A narrow question reads little of it, and so is
// run on a window.Remote, which fetches what is read.
//
// Invariant: nothing is printed once a fetch has failed. A reader may have taken that for a log with nothing in it.

// isLarge reports whether an opened window is that large, and can be read through a Remote.
func isLarge(w *window.Window) bool {
	return w.Opened != nil && !w.InPart() && !w.Opened.Reads && processSeconds(w) >= threshold.Of.LargeWindow
}

// processSeconds is the most that an opened window may have.
func processSeconds(w *window.Window) int64 {
	const second = 1_000_000
	processes := int64(len(w.Missing)) // each has a gap that says it has not been fetched
	return processes * ((w.To - w.From) / second)
}

// lacksLargePlan reports whether a history's window is of a plan of that size.
func lacksLargePlan(w *window.Window) bool {
	if !w.IsLazy() || w.Root().Opened != nil {
		return false
	}
	plan, err := w.SharedPlan()
	if err != nil { // fetching more will say why
		return false
	}
	var lived time.Duration
	for _, p := range plan.Processes {
		for _, s := range p.Segments {
			lived += time.Duration(s.To-s.From) * time.Microsecond
		}
	}
	return lived >= time.Duration(threshold.Of.LargeWindow)*time.Second
}

// readRemotely gives a command on a worker its window, from a plan that has been ordered and cut.
func (a *app) readRemotely(ctx context.Context, plan *window.Manifest) error {
	skeleton, err := plan.Skeleton(a.env.Dealer().Share)
	if err != nil {
		return err
	}
	if a.remote, err = a.env.Remote(ctx, skeleton, a.env.Progress); err == nil {
		a.given, a.stdout, a.stderr = a.remote.Window, whileSound{a.stdout, a.remote}, whileSound{a.stderr, a.remote}
	}
	return err
}

// willRead says that the command reads every process's log of some time, which is quicker to fetch at once.
func (a *app) willRead(from, to int64) error {
	if a.remote == nil {
		return nil
	}
	return a.remote.PrefetchLogs(from, to)
}

type whileSound struct {
	out    io.Writer
	remote *window.Remote
}

func (w whileSound) Write(b []byte) (int, error) {
	if err := w.remote.Err(); err != nil {
		return 0, err
	}
	return w.out.Write(b)
}
