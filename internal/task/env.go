package task

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/window"
)

// A Fleet is where a task gets recorded data. It is a *catalog.Catalog, which the replaying side may not name.
type Fleet interface {
	SourceOf(ctx context.Context, m *window.Manifest, fetched func(chunks, of int, bytes int64)) (window.Source, error)
	Frames() window.FrameSource
	Close()
}

// A Job is all that a task has from the command that it runs for. It is safe for concurrent use.
type Job interface {
	// Owner is the same for all commands that can read the same data, and only for those. They share what is kept.
	Owner() string
	// Fleet returns one that the caller must close.
	Fleet(Priority) (Fleet, error)
	Shared(context.Context, format.Hash) ([]byte, error)
	Results
}

// Results are where tasks store theirs. See Env.Store.
type Results interface {
	Recall(ctx context.Context, id format.Hash) ([]byte, bool)
	Store(ctx context.Context, id format.Hash, result []byte)
}

// An Env is what a task may use while it runs. It is safe for concurrent use, and is of no use once the task has returned.
type Env struct {
	// Output and Notes lead to those of the Task. The output must be the same each time that the task runs.
	Output, Notes io.Writer
	Priority      Priority
	Cores         int // how many the task may keep busy

	site     *Site
	job      Job
	dealer   *Dealer
	progress func(float64)
	pass     *pass
	fleet    func() (Fleet, error)

	onward     *Dealer // see Fleetwide
	seen       map[string]State
	onwardOnce sync.Once

	fetching, waiting time.Duration
	moves             atomic.Uint64 // counts its reports of progress
	dealing           atomic.Int64  // counts the runs of its Fleetwide dealer
	sourcing          sync.Mutex

	mu     sync.Mutex
	ending []func(failed error)
}

func (e *Env) atEnd(f func(failed error)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.ending = append(e.ending, f)
}

// Fleet returns the task's own, which is closed for it. On a worker, it decrypts with keys that the command lends.
func (e *Env) Fleet() (Fleet, error) { return e.fleet() }

// OpenFleet returns another, which the caller must close.
func (e *Env) OpenFleet() (Fleet, error) { return e.job.Fleet(e.Priority) }

func (e *Env) ownFleet() (Fleet, error) {
	f, err := e.OpenFleet()
	if err == nil {
		e.atEnd(func(error) { f.Close() })
	}
	return f, err
}

// Dir makes a new folder, which is removed when the task ends.
func (e *Env) Dir() (string, error) {
	dir, err := e.site.newDir()
	if err == nil {
		e.atEnd(func(error) { _ = os.RemoveAll(dir) }) // what stays goes with the site's folder
	}
	return dir, err
}

// Progress says how much of the task is done. One that says nothing for a minute, on a worker that computes nothing, is also run elsewhere.
func (e *Env) Progress(done, of uint64) { e.progress(float64(done) / float64(max(of, 1))) }

// Fetching lends the task's cores to others while it does something that mostly waits. It must not be called concurrently.
func (e *Env) Fetching(ctx context.Context, fetch func() error) error {
	began := time.Now()
	e.pass.releaseCores()
	err := fetch()
	fetched := time.Now()
	if err == nil {
		err = e.pass.takeCores(ctx)
	}
	e.fetching, e.waiting = e.fetching+fetched.Sub(began), e.waiting+time.Since(fetched)
	return err
}

// Dealer returns one that runs tasks in the same process as this one. It must not be closed.
func (e *Env) Dealer() *Dealer { return e.dealer }

// Recall returns what any task of this release has stored under an id, if it is still there and is undamaged.
func (e *Env) Recall(ctx context.Context, id format.Hash) ([]byte, bool) {
	return e.job.Recall(ctx, id)
}

// Store keeps a result for later commands, encrypted, on the recorders of the worker's cluster. The id must be a hash of all that
// the result depends on. It may be lost at any time, and nothing is stored by a task that runs in its command's process.
func (e *Env) Store(ctx context.Context, id format.Hash, result []byte) { e.job.Store(ctx, id, result) }

// A Clustered is a Job that can store results on any cluster's recorders.
type Clustered interface {
	ResultsIn(cluster string) Results
}

func (e *Env) resultsIn(cluster string) Results {
	if job, ok := e.job.(Clustered); ok {
		return job.ResultsIn(cluster)
	}
	return e.job
}

// StoreIn is Store for a result that the tasks of some cluster will want, wherever this one runs.
func (e *Env) StoreIn(ctx context.Context, cluster string, id format.Hash, result []byte) {
	e.resultsIn(cluster).Store(ctx, id, result)
}

// RecallIn is Recall for a result that StoreIn was given.
func (e *Env) RecallIn(ctx context.Context, cluster string, id format.Hash) ([]byte, bool) {
	return e.resultsIn(cluster).Recall(ctx, id)
}

// Shared returns the bytes that Dealer.Share was given. They must not be changed.
func (e *Env) Shared(ctx context.Context, h format.Hash) ([]byte, error) {
	if b, ok := e.dealer.shared.Load(h); ok {
		return b.([]byte), nil
	}
	return Keep(ctx, e, "shared "+h.String(), func(string) ([]byte, int64, error) {
		b, err := e.job.Shared(ctx, h)
		if err == nil && format.Sum(b) != h {
			return nil, 0, fmt.Errorf("%w: the command sent other bytes than %v", ErrUnfit, h)
		}
		return b, int64(len(b)), err
	})
}

// Parsed returns what a function makes of some shared bytes. The tasks at one worker share the result, which must be safe for that.
func Parsed[T any](ctx context.Context, e *Env, h format.Hash, parse func([]byte) (T, error)) (T, error) {
	return Keep(ctx, e, fmt.Sprintf("%T %v", *new(T), h), func(string) (parsed T, _ int64, err error) {
		const growth = 10
		b, err := e.Shared(ctx, h)
		if err == nil {
			parsed, err = parse(b)
		}
		return parsed, growth * int64(len(b)), err
	})
}

// Window returns the window that Dealer.ShareWindow was given. On a worker that is a kept copy, whose cache is kept with it.
func (e *Env) Window(ctx context.Context, ref WindowRef) (*window.Window, error) {
	if w, ok := e.dealer.shared.Load(ref); ok {
		return w.(*window.Window), nil
	}
	h := format.Hash(ref)
	return Keep(ctx, e, windowKey(h), func(dir string) (*window.Window, int64, error) {
		archive, err := e.job.Shared(ctx, h)
		if err != nil {
			return nil, 0, err
		}
		if err := window.Unarchive(archive, dir); err != nil {
			return nil, 0, err
		}
		w, err := window.Open(dir)
		if err == nil && w.Hash != h {
			return nil, 0, fmt.Errorf("%w: the command's window has changed", ErrUnfit)
		}
		return w, 0, err
	})
}

func windowKey(h format.Hash) string { return "window " + h.String() }

// KeepWindow has Window return a window that this task has written in a Dir, with its cache, to later tasks that are sent its like.
func (e *Env) KeepWindow(ctx context.Context, w *window.Window) error {
	_, err := Keep(ctx, e, windowKey(w.Hash), func(dir string) (*window.Window, int64, error) {
		if err := cmp.Or(os.Remove(dir), os.Rename(w.Dir(), dir)); err != nil {
			return nil, 0, err
		}
		moved, err := window.Open(dir)
		return moved, 0, err
	})
	return err
}
