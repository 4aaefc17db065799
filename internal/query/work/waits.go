package work

import (
	"slices"

	"reprise.dev/reprise/internal/shim/abi"
)

// A Wait is a time in which a request waited for a goroutine that was not working for it. That may have made
// a call on the request's behalf, as the leader of a singleflight does.
type Wait struct {
	After, Until uint64  // the last events before it began, and before it ended
	For          Request // whom that goroutine was working for, or 0
	LastCall     uint64  // the first event of that goroutine's latest call, or 0
	Joined       bool    // it was for a sync.WaitGroup, and so for no pooled connection
	Locked       bool    // it was for a mutex
}

// An actor is a goroutine as it was when it sent a value, or ended another's wait.
type actor struct {
	claim
	lastCall uint64
}

func (g *goroutine) actor() actor { return actor{g.claim, g.lastCall} }

// afterCall reports whether a value's sender had made a call, and so may be leaving its connection for others.
func (v value) afterCall() bool { return v.sender.lastCall != 0 && v.sender.Doubt != Outlives }

// A holder had a mutex while a goroutine waited for it.
type holder struct {
	actor
	until uint64 // the last event before it unlocked
}

// release follows a NoteRelease. Whoever waits for a mutex also waits for those that keep its holder from this or any other.
func (f *follower) release(g, waiter *goroutine, n abi.Note) {
	const mostHolders = 16
	waiter.wait = wait{}
	if n.Site&abi.OfLock == 0 {
		f.waited(waiter, g.actor(), Wait{After: waiter.seen, Joined: n.Object == 0})
		return
	}
	holders := slices.DeleteFunc(slices.Clone(g.holders), func(h holder) bool { return h.until < waiter.seen })
	holders = append(holders[:min(len(holders), mostHolders)], holder{g.actor(), f.lastEvent})
	for _, h := range holders {
		f.waited(waiter, h.actor, Wait{After: waiter.seen, Locked: true})
	}
	waiter.holders = slices.Concat(holders, waiter.holders[:min(len(waiter.holders), mostHolders)])
}

// waited notes that a goroutine's wait has been ended.
func (f *follower) waited(g *goroutine, by actor, w Wait) {
	if g.Request == 0 || g.Doubt != Likely || slices.Contains(by.requests(), g.Request) {
		return
	}
	w.Until, w.LastCall = max(w.After, f.lastEvent), by.lastCall
	if by.Doubt == Likely {
		w.For = by.Request
	}
	if w.For != 0 || w.LastCall != 0 || w.Joined {
		f.Waits[g.Request] = append(f.Waits[g.Request], w)
	}
}
