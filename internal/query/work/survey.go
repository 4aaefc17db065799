package work

import (
	"iter"

	"reprise.dev/reprise/internal/shim/abi"
)

// This file is the first pass over the notes. It gathers what only hindsight shows, such as which goroutines end and which
// channels hold pooled things, so that the second pass can judge each value as it is taken.

// A position is the number of a note, from 1.
type position int

// A channelID tells apart the channels that have had one address. One that is older than the notes was made at 0.
type channelID struct {
	address uint64
	made    position
}

// A taker is a goroutine that takes from a channel.
type taker struct {
	goroutine uint64
	channel   channelID
}

type takerAt struct {
	taker
	pc uint32
}

// usage is what only hindsight shows of a process's goroutines and channels. It counts only the values that could be jobs.
type usage struct {
	exits    map[uint64]position
	answers  map[Request]position
	awaited  map[Request]bool
	channels map[channelID]*channelUsage
	takes    map[taker]int
	sites    map[takerAt]bool
	loans    map[position]bool // the takes whose goroutine next puts a value back

	recordReads map[uint64]int          // by goroutine, how many events handed it records from a queue
	queueReads  map[uint64]int          // likewise, by queue
	lastEvents  map[uint64]position     // of the goroutines that have a NoteInherit
	workers     map[uint64]*alternation // the goroutines that take from a channel that another made
}

// An alternation is how a worker's takes and sends alternate.
type alternation struct {
	takesAhead bool // it has taken twice in a row
	drains     bool // it has sent twice in a row on one channel
	calls      bool

	took   bool
	sentOn channelID // since it last took
}

func (r *alternation) take() {
	r.takesAhead, r.took, r.sentOn = r.takesAhead || r.took, true, channelID{}
}

func (r *alternation) send(c channelID) {
	if r != nil {
		r.drains, r.took, r.sentOn = r.drains || r.sentOn == c, false, c
	}
}

type channelUsage struct {
	takes, loans int
	handlersTake bool
}

// isResource reports whether a channel holds things to work with, such as connections, and not work to do.
func (c *channelUsage) isResource() bool { return c.handlersTake || 5*c.loans >= 4*c.takes }

func survey(notes iter.Seq[abi.Note], event func(uint64) Event) *usage {
	u := &usage{
		exits: map[uint64]position{}, answers: map[Request]position{}, awaited: map[Request]bool{}, channels: map[channelID]*channelUsage{},
		takes: map[taker]int{}, sites: map[takerAt]bool{}, loans: map[position]bool{}, workers: map[uint64]*alternation{},
		lastEvents:  map[uint64]position{},
		recordReads: map[uint64]int{}, queueReads: map[uint64]int{},
	}
	type making struct {
		at position
		by uint64
	}
	made, handlers, held := map[uint64]making{}, map[uint64]bool{}, map[taker]position{}
	var now position
	put := func(t taker) {
		u.workers[t.goroutine].send(t.channel)
		if took, ok := held[t]; ok {
			delete(held, t)
			u.loans[took] = true
			u.channels[t.channel].loans++
		}
	}
	for n := range notes {
		now++
		t := taker{n.Goroutine, channelID{n.Object, made[n.Object].at}}
		switch n.Kind {
		case abi.NoteEvent:
			e := event(n.Object)
			if e.Handles {
				handlers[n.Goroutine], u.awaited[e.Request] = true, e.Awaited
			} else if e.Answers {
				u.answers[e.Request] = now
			} else if len(e.records()) > 0 {
				u.recordReads[n.Goroutine]++
				u.queueReads[e.Queue]++
			} else if worker := u.workers[n.Goroutine]; worker != nil && e.Calls {
				worker.calls = true
			}
		case abi.NoteInherit:
			u.lastEvents[n.Goroutine] = now
		case abi.NoteExit:
			u.exits[n.Goroutine] = now
		case abi.NoteMake:
			made[n.Object] = making{now, n.Goroutine}
		case abi.NotePut:
			put(t)
		case abi.NoteHandoff:
			put(taker{n.Other, t.channel})
		}
		if n.Kind != abi.NoteTake && n.Kind != abi.NoteHandoff || n.Site&abi.Valueless != 0 {
			continue
		}
		if u.channels[t.channel] == nil {
			u.channels[t.channel] = new(channelUsage)
		}
		c := u.channels[t.channel]
		c.takes++
		c.handlersTake = c.handlersTake || handlers[n.Goroutine]
		u.takes[t]++
		held[t] = now
		if made[n.Object].by != n.Goroutine {
			u.sites[takerAt{t, n.Site.PC()}] = true
			if u.workers[n.Goroutine] == nil {
				u.workers[n.Goroutine] = new(alternation)
			}
			u.workers[n.Goroutine].take()
		}
	}
	return u
}

// isOver reports whether a request has been answered by some position. One that is owed no answer is over at once.
func (u *usage) isOver(r Request, at position) bool {
	answer, answered := u.answers[r]
	return !u.awaited[r] || answered && answer < at
}
