package worker

import (
	"context"
	"errors"
	"sync"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/task"
)

// A task may deal tasks of its own to other workers, so that their results need not pass through the engineer's machine.
// Its worker then opens an ONWARD job at each of them, and names its command's job by a ticket that only that command's workers know.
//
// Invariant: an onward job has only what the command's own job at the same worker has, and ends with it. So a worker's
// certificate opens nothing by itself, and a ticket is of no use once its command has ended.

// A ticket is a random name for all the jobs of one command.
type ticket string

// commands lists the jobs that clients have at this worker.
type commands struct {
	mu   sync.Mutex
	jobs map[ticket]*job
}

// add lists a job until it ends. A command that connects again replaces its earlier job.
func (all *commands) add(j *job) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.jobs == nil {
		all.jobs = map[ticket]*job{}
	}
	all.jobs[j.hello.Ticket] = j
	context.AfterFunc(j.ctx, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		if all.jobs[j.hello.Ticket] == j {
			delete(all.jobs, j.hello.Ticket)
		}
	})
}

var errNoCommand = errors.New("a worker may open a job only for a command that has one here")

// await returns the job of a ticket. Its command may still be connecting.
func (all *commands) await(ctx context.Context, t ticket) (*job, error) {
	const poll = 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, silentAfter)
	defer cancel()
	for t != "" {
		all.mu.Lock()
		j := all.jobs[t]
		all.mu.Unlock()
		if j != nil && j.ctx.Err() == nil {
			return j, nil
		}
		if !client.Sleep(ctx, poll) {
			break
		}
	}
	return nil, errNoCommand
}

// maxDepth is how often a task may be dealt onward: a whole window's deals its slices, and each of those its hosts.
const maxDepth = 2

// depth counts the tasks between the job and its command.
func (j *job) depth() int {
	if !j.isOnward {
		return 0
	}
	return min(max(j.hello.Depth, 1), maxDepth)
}

// Onward implements task.Onward.
func (j *job) Onward(seen map[string]task.State, say func(string)) *task.Dealer {
	if j.depth() == maxDepth {
		return nil
	}
	a := Asker{Release: j.worker.Release, Purpose: j.hello.Purpose, onwardOf: j.hello.Ticket, depth: j.depth() + 1, seen: seen}
	a.Say = func(text string) {
		j.worker.Log.Info(text)
		say(text)
	}
	return task.NewDealer(task.Options{
		Fleet: j.Fleet, Say: a.Say, Memory: j.worker.memory.Load,
		Above:   func(h format.Hash) ([]byte, error) { return j.Shared(j.ctx, h) },
		Connect: func(d *task.Dealer) task.Pool { return newPool(a, j.worker.fleet, [32]byte{}, d) },
	})
}
