package task

import "fmt"

// An Onward is a Job whose tasks can deal tasks of their own to the fleet's workers.
type Onward interface {
	// Onward returns a Dealer that the caller must close, or nil if tasks may not be dealt any further.
	// Seen is as in the task's Call.
	Onward(seen map[string]State, say func(string)) *Dealer
}

// IsOnWorker reports whether the task runs on a worker, and not in its command's process.
func (e *Env) IsOnWorker() bool {
	_, isLocal := e.job.(localJob)
	return !isLocal
}

// Fleetwide returns a Dealer of the workers that the task's command has. It must not be closed. Its tasks borrow their keys
// from that command, share what is kept with its other tasks, and run in this process if no worker can have them.
// Ask for it early, since it takes some round trips to connect. Tasks are dealt onward twice at most, and then get their Dealer.
func (e *Env) Fleetwide() *Dealer {
	e.onwardOnce.Do(func() {
		e.onward = e.dealer
		switch job := e.job.(type) {
		case localJob:
			e.onward = job.dealer
		case Onward:
			if d := job.Onward(e.seen, func(text string) { fmt.Fprintln(e.Notes, text) }); d != nil {
				e.onward, d.runs, d.moves, d.isOnward = d, &e.dealing, &e.moves, true
				e.atEnd(func(error) { d.Close() })
			}
		}
	})
	return e.onward
}
