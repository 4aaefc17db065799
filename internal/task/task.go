// Package task runs pure functions of sealed data, on a fleet's workers or in this process.
//
// Twenty minutes of a large fleet are too much for one machine to fetch or replay, so the work goes to the data. A command
// makes a list of tasks and a Dealer runs it. The list is held only by the command, so there is no queue to protect.
//
// Invariant: a task's result depends only on its arguments, which name sealed data by hash. So it may run twice, at once,
// or anywhere, and a worker that dies, hangs or fails costs only time. Arguments and results are encoded with gob in
// this process too, so both ways run the same code and give the same answer.
package task

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"
)

// A Priority says who is waiting for a task. A worker admits the tasks of each priority separately.
type Priority int

// The priorities.
const (
	Interactive  Priority = iota // a person waits seconds for it
	Background                   // it is one of many, as in a whole replay
	Prerequisite                 // many background tasks wait for it, so it must not queue behind others of those
	priorities
)

// AllCores is the Cores of a task that uses as many as it finds.
const AllCores = -1

// A Task is one call of a Kind, and says where that should run.
type Task[A any] struct {
	Args A
	// Name identifies the task to a person, in the list of the slowest.
	Name string
	// Cluster has the task's data. Its workers get the task, if it has any. An empty one means any worker.
	Cluster string
	// Weight is the task's expected work, in any unit that its list shares. The heaviest are dealt first.
	Weight uint64
	// Cores is how many the task keeps busy, or AllCores. Zero means one.
	Cores    int
	Priority Priority
	// Affinity sends the tasks that share it to one worker, from any command, for as long as that worker answers. See Keep.
	Affinity string
	// Near is a weaker Affinity, for tasks that read the same chunks. It gives way when a worker would otherwise be idle. See Env.Source.
	Near string
	// Leads says that the task deals much work of its own, which a second attempt would double. Its worker may be silent for longer, and
	// a second attempt is cancelled if the first turns out to be alive.
	Leads bool
	// Avoid names a worker that must not run the task, as when its answer is to be confirmed.
	Avoid string
	// NotHere, if set, says why this process has no room for the task. A worker's failure is then the last word.
	NotHere error

	// Output gets each byte that the task writes to Env.Output once, however often it runs. Notes gets each line of Env.Notes.
	Output, Notes io.Writer
	// Spool, if set, is a folder in which each attempt's output waits until one has succeeded. Attempts may then differ in it.
	Spool string
}

// A Kind is a function that can run as a task. Gob must be able to encode A and R.
type Kind[A, R any] struct{ name string }

// An encodedFunc is a Kind's function, between its encoded argument and result.
type encodedFunc func(ctx context.Context, env *Env, args []byte) ([]byte, error)

// kinds is written only while packages are initialised.
var kinds = map[string]encodedFunc{}

// Define returns a new Kind. Assign it to a package's variable, so that a worker has it too.
func Define[A, R any](name string, run func(context.Context, *Env, A) (R, error)) *Kind[A, R] {
	if kinds[name] != nil {
		panic("two kinds of task are named " + name)
	}
	kinds[name] = func(ctx context.Context, env *Env, encoded []byte) ([]byte, error) {
		args, err := Decode[A](encoded)
		if err != nil {
			return nil, fmt.Errorf("the arguments of task %s: %w", name, err)
		}
		result, err := run(ctx, env, args)
		if err != nil {
			return nil, err
		}
		return Encode(result)
	}
	return &Kind[A, R]{name}
}

// Hooks hear of a list's progress. They are called one at a time, by Run from its caller's goroutine, and may be nil.
type Hooks[R any] struct {
	// Done is given the result of each task once, in any order, with its place in the list and the name of
	// the worker that ran it. An error ends the run.
	Done func(i int, result R, worker string) error
	// Progress is told how much of the list's weight is done.
	Progress func(done, total uint64)
}

// Run runs a list of tasks, and returns once all are done, one has failed for good, or ctx ends.
func (k *Kind[A, R]) Run(ctx context.Context, d *Dealer, tasks []Task[A], hooks Hooks[R]) error {
	items, err := k.items(tasks, 0)
	if err != nil {
		return err
	}
	r := k.newRun(d, hooks)
	r.add(items)
	return r.finish(ctx)
}

// RunAsListed is Run for a list that is still being made, by a function that adds a part at a time. It returns once that has too.
// The function must return when its context ends, and must not add concurrently.
func (k *Kind[A, R]) RunAsListed(ctx context.Context, d *Dealer, list func(ctx context.Context, add func([]Task[A]) error) error, hooks Hooks[R]) error {
	r, more, listed := k.newRun(d, hooks), make(chan []*item), 0
	r.more = more
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error { return r.finish(ctx) })
	both.Go(func() error {
		defer close(more)
		return list(ctx, func(tasks []Task[A]) error {
			items, err := k.items(tasks, listed)
			if err != nil {
				return err
			}
			select {
			case more <- items:
				listed += len(items)
				return nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		})
	})
	return both.Wait()
}

// items encodes some tasks, given the place of the first in its list.
func (k *Kind[A, R]) items(tasks []Task[A], first int) ([]*item, error) {
	items := make([]*item, len(tasks))
	for i, t := range tasks {
		args, err := Encode(t.Args)
		if err != nil {
			return nil, fmt.Errorf("the arguments of task %s: %w", k.name, err)
		}
		items[i] = &item{
			Call:  Call{Kind: k.name, Args: args, Cores: t.Cores, Priority: t.Priority},
			index: first + i, name: t.Name, cluster: t.Cluster, weight: max(t.Weight, 1), affinity: t.Affinity, near: t.Near, leads: t.Leads,
			notHere: t.NotHere,
			streams: newStreams(t.Output, t.Notes, t.Spool),
		}
		if t.Avoid != "" {
			items[i].excluded = []string{t.Avoid}
		}
	}
	return items, nil
}

func (k *Kind[A, R]) newRun(d *Dealer, hooks Hooks[R]) *run {
	return newRun(d, hooks.Progress, func(i int, encoded []byte, worker string) error {
		result, err := Decode[R](encoded)
		if err != nil {
			return fmt.Errorf("the result of task %s: %w", k.name, err)
		}
		if hooks.Done == nil {
			return nil
		}
		return hooks.Done(i, result, worker)
	})
}

// One runs a single task.
func (k *Kind[A, R]) One(ctx context.Context, d *Dealer, t Task[A]) (result R, err error) {
	err = k.Run(ctx, d, []Task[A]{t}, Hooks[R]{Done: func(_ int, r R, _ string) error {
		result = r
		return nil
	}})
	return result, err
}

// A box lets gob encode a nil pointer, which it refuses at the top level.
type box[T any] struct{ Value T }

// Encode returns a value as arguments and results are sent. It suits Env.Store too.
func Encode[T any](v T) ([]byte, error) {
	var b bytes.Buffer
	err := gob.NewEncoder(&b).Encode(&box[T]{v})
	return b.Bytes(), err
}

// Decode reads what Encode wrote.
func Decode[T any](b []byte) (T, error) {
	var boxed box[T]
	err := gob.NewDecoder(bytes.NewReader(b)).Decode(&boxed)
	return boxed.Value, err
}
