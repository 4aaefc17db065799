package work

import (
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
)

// This file lists the work that is still under way where the notes end: in a goroutine, a channel or a timer. A trace names
// that as missing, so that a request whose work outlasts the window does not seem to have finished.

// A Pending is some work that is not seen to end.
type Pending struct {
	State State
	// Function is the address of what its timer calls, or of what its goroutine was started with. It is 0 if that is not known.
	Function uint32
}

// A State is where some work was last seen.
type State uint8

// The states.
const (
	Running    State = iota // a goroutine has it
	Queued                  // it waits for a goroutine to take it
	Armed                   // a timer will begin it
	Registered              // the end of a context will begin it
	Lost                    // it was in one of those states when notes were dropped
	Unknown                 // it is a goroutine's or a timer's, and a binary of 0.6 does not say if that is idle or stopped
)

// A wait is how a goroutine is waiting for input. It is zero for one that is running, asleep or blocked in any other way.
type wait struct {
	on   abi.Waiting
	site abi.Site
}

// eachPending lists all the work that is under way.
func (f *follower) eachPending(yield func(claim, Pending)) {
	for _, g := range f.goroutines {
		if g.intake.hoards {
			yield(doubtful(g.intake.held, Batched), Pending{State: Queued})
		}
		// Any token ends the claim of a goroutine that never exits, though it may be only a connection pool's.
		if f.notesWaits && g.job == nil && (g.intake.awaits || !f.isIdle(g)) {
			yield(g.starter, Pending{Running, g.function})
		}
		switch {
		case g.backlog.count > 0:
			yield(g.backlog.held, Pending{State: Queued})
		case !f.notesWaits:
			if !g.handler {
				yield(g.claim, Pending{State: Unknown})
			}
		case !f.isIdle(g):
			yield(g.claim, Pending{Running, g.function})
		}
	}
	for _, c := range f.filled {
		isUntried := f.usage.channels[c.id] == nil && c.madeFor == 0 && f.notesWaits // its workers may have been busy all along
		for _, v := range c.slots {
			if !v.isToken && (c.worker != 0 && f.goroutines[c.worker] != nil || isUntried && !v.fromWorker) {
				yield(v.claim, Pending{State: Queued})
			}
		}
	}
	for _, t := range f.armed {
		switch {
		case t.function == 0:
			yield(t.claim, Pending{State: Unknown})
		case t.ofContext:
			yield(t.claim, Pending{Registered, t.function})
		default:
			yield(t.claim, Pending{Armed, t.function})
		}
	}
}

// isIdle reports whether a goroutine that was given some work has finished that, and waits for more.
// One that waits for the reply to a call counts too, since the call shows that it has none.
func (f *follower) isIdle(g *goroutine) bool {
	switch w := g.wait; {
	case w.on == abi.OnSocket:
		return true
	case w.on == 0, !g.handler && g.job == nil && (g.lasting || g.isLikely()): // one that a request started must end
		return false
	case w.on == abi.OnCond:
		return true
	case g.job == nil:
		return w.on != abi.OnTimer
	case w.site.PC() == g.job.site.PC(), f.sites[takerAt{taker{g.id, g.job.channel}, w.site.PC()}]:
		return g.acted || w.on == abi.OnChannels // or else it is collecting a batch
	default:
		return w.on != abi.OnTimer && w.site.Depth() <= g.job.site.Depth()
	}
}

// leave counts some work as unfinished.
func (f *follower) leave(c claim, p Pending) {
	for _, r := range slices.Concat(c.requests(), c.cancellation.requests()) {
		if !slices.Contains(f.Unfinished[r], p) {
			f.Unfinished[r] = append(f.Unfinished[r], p)
		}
	}
}
