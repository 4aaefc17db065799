package cli

import (
	"cmp"
	"context"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"reprise.dev/reprise/internal/query/fleetsearch"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/store/catalog"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/internal/threshold"
	"reprise.dev/reprise/internal/window"
)

// A large window cannot be fetched whole, even by a worker. So a question about it is run on a window.Remote, which fetches what is
// read, and a search has its replays dealt to the other workers. room.go refuses a question that would still read too much.
//
// Invariant: nothing is printed once a fetch has failed. A reader may have taken that for a log with nothing in it.

// isLarge reports whether an opened window is that large, and can be read through a Remote.
func isLarge(w *window.Window) bool {
	return w.Opened != nil && !w.InPart() && !w.Opened.Reads && processSeconds(w) >= threshold.Of.LargeWindow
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

// largeOf returns the opened window to read remotely in the place of all of w, or nil if w is to be fetched whole.
// That of a history's window is one of the same time.
func (a *app) largeOf(ctx context.Context, w *window.Window) (opened *window.Window, err error) {
	if a.offline || hasWhole(w) {
		return nil, nil
	}
	if opened = w.Root(); w.IsAbridged() || lacksLargePlan(w) {
		opened, err = w.ExtendWith(ctx, "opened", func(dir string) error {
			c, err := a.catalogOf(w)
			if err != nil {
				return err
			}
			defer c.Close()
			c.Dealer = func() (*task.Dealer, error) { return a.fleetwide(w) }
			_, _, err = c.Pull(ctx, a.telling(catalog.Request{Span: func(int64) (int64, int64) { return w.From, w.To }, Partial: true, Opens: true, Dir: dir}))
			return err
		})
	}
	if err != nil || !isLarge(opened) || a.env == nil && noRoomToFetch(opened) == nil { // this machine keeps it for the next question
		return nil, cannotFetch(w, err)
	}
	return opened, nil
}

// inPart runs a command on a worker, if there is one. It gives the command a Remote of a large window, and what fetch makes of any other.
// Reads says how much of the window the command will read.
func (a *app) inPart(file *outputFile, fetch fetchFunc, reads func() reading, run windowCommand) runFunc {
	here := func(cmd *cobra.Command, args []string) error {
		ctx := cmd.Context()
		w, err := a.open(args[0])
		if err != nil {
			return err
		}
		opened, err := a.largeOf(ctx, w)
		if err != nil {
			return err
		} else if opened == nil {
			return a.withWindow(fetch, run)(cmd, args)
		}
		r := reads()
		dealer, err := a.fleetwide(opened)
		if err != nil {
			return err
		}
		isDealt := r.searches && dealer.HasWorkers(ctx)
		if !isDealt {
			if err := a.noRoomToRead(opened, r); err != nil {
				return err
			}
		}
		remote, plan, end, err := a.remoteOf(ctx, opened)
		if err != nil {
			return err
		}
		defer end()
		if isDealt {
			a.apart = inspect.Search{Apart: fleetsearch.Apart(dealer, plan), Most: mostFound(opened, r)}
		}
		a.given = remote.Window
		return a.withWindow(fetch, run)(cmd, args)
	}
	return func(cmd *cobra.Command, args []string) error {
		a.narrow = true
		return a.onWorkerTo(file, here)(cmd, args)
	}
}

// runRemotely runs a command on the window of a Remote.
func (a *app) runRemotely(cmd *cobra.Command, remote *window.Window, args []string, run windowCommand) error {
	stdout, stderr, in := a.stdout, a.stderr, inspect.New(remote)
	defer func() { a.stdout, a.stderr = stdout, stderr }()
	a.stdout, a.stderr = whileSound{stdout, remote}, whileSound{stderr, remote}
	err := run(cmd, in, args)
	if err == nil && in.MarksAll() {
		_, err = io.WriteString(a.stderr, "Every event's place is marked as uncertain, since proving it would take every process's log of all that time. Ask about a shorter time for that.\n")
	}
	return cmp.Or(remote.FetchError(), err)
}

// searchApart has a search's replays dealt, if the command's are.
func (a *app) searchApart(q *inspect.Search) { q.Apart, q.Most = a.apart.Apart, a.apart.Most }

// remoteOf orders an opened window, and returns its Remote and its plan. Those last until end is called.
func (a *app) remoteOf(ctx context.Context, opened *window.Window) (_ *window.Remote, _ *window.Manifest, end func(), _ error) {
	ordered, err := a.ordered(ctx, opened)
	if err != nil {
		return nil, nil, nil, err
	}
	return a.remoteOfOrdered(ctx, ordered)
}

// remoteOfOrdered is remoteOf, given the opened window's extension that has its ordered plan.
func (a *app) remoteOfOrdered(ctx context.Context, ordered *window.Window) (_ *window.Remote, plan *window.Manifest, end func(), err error) {
	if plan, err = ordered.SharedPlan(); err != nil {
		return nil, nil, nil, err
	}
	c, err := a.catalogOf(ordered)
	if err != nil {
		return nil, nil, nil, err
	}
	dir, err := a.scratchFor(ordered)
	if err != nil {
		c.Close()
		return nil, nil, nil, err
	}
	end = func() {
		c.Close()
		_ = os.RemoveAll(dir) // what stays goes with the window's cache
	}
	var sourcing sync.Mutex // a catalog is for one goroutine, though its sources are not
	fetched := a.telling(catalog.Request{}).Fetched
	origin := window.Origin{Frames: c.Frames(), Rebuild: a.rebuildOf(ordered, plan), SourceOf: func(ctx context.Context, m *window.Manifest) (window.Source, error) {
		if a.env != nil { // the next question is likely to read the same
			return a.env.Source(m, func(chunks, of int) { a.env.Progress(uint64(chunks), uint64(of)) }), nil
		}
		sourcing.Lock()
		defer sourcing.Unlock()
		return c.SourceOf(ctx, m, fetched)
	}}
	remote, err := window.OpenRemote(ctx, dir, plan, ordered.Hash, origin)
	if err != nil {
		end()
	}
	return remote, plan, end, err
}

// scratchFor makes a folder on the disk that has a window's cache.
func (a *app) scratchFor(w *window.Window) (string, error) {
	if a.env != nil {
		return a.env.Dir()
	}
	if err := w.MakeCache(); err != nil {
		return "", err
	}
	return os.MkdirTemp(filepath.Dir(w.Cache("read")), "read-")
}

// everyLog returns a window with every log of a lazy one's time, which is a Remote if those are too many to fetch. Its failure to fetch
// is known only once it has been read: done must be called then, and returns that.
func (a *app) everyLog(ctx context.Context, lazy *window.Window) (_ *window.Window, done func() error, _ error) {
	if a.offline || !lazy.IsLazy() || !isLarge(lazy.Root()) {
		logs, err := a.allLogs(ctx, lazy)
		return logs, func() error { return nil }, err
	}
	remote, _, end, err := a.remoteOfOrdered(ctx, lazy)
	if err != nil {
		return nil, nil, err
	}
	return remote.Window, func() error {
		defer end()
		return cannotFetch(lazy, remote.Err())
	}, nil
}

type whileSound struct {
	out    io.Writer
	remote *window.Window
}

func (w whileSound) Write(b []byte) (int, error) {
	if err := w.remote.FetchError(); err != nil {
		return 0, err
	}
	return w.out.Write(b)
}
