package work

import (
	"fmt"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// A script is the notes of a process. Goroutines 1 to 9 handle the requests with those numbers.
type script struct {
	*testing.T
	notes  []abi.Note
	events []Event
	want   map[uint64]string
}

const (
	worker, child, other   = 10, 11, 12
	scheduler              = abi.Scheduler
	jobs, results, another = 100, 101, 102

	loop     abi.Site = 1 | 64<<abi.DepthShift
	beside   abi.Site = 2 | 64<<abi.DepthShift
	deeperIn abi.Site = 3 | 512<<abi.DepthShift
)

func play(t *testing.T, steps func(s *script)) *Attribution {
	s := &script{T: t, events: []Event{{}}, want: map[uint64]string{}}
	for r := range uint64(3) {
		s.event(r+1, Event{Handles: true, Awaited: true, Request: Request(r + 1)})
	}
	steps(s)
	a := Follow(slices.Values(s.notes), func(seq uint64) Event { return s.events[seq] })
	for seq, want := range s.want {
		if causes, _ := a.Causes(seq); fmt.Sprint(causes) != want {
			t.Errorf("event %d has the causes %v; want %s", seq, causes, want)
		}
	}
	return a
}

func (s *script) note(kind abi.NoteKind, goroutine, object, other uint64) {
	s.notes = append(s.notes, abi.Note{Kind: kind, Goroutine: goroutine, Object: object, Other: other})
}

func (s *script) event(goroutine uint64, e Event) uint64 {
	s.note(abi.NoteEvent, goroutine, uint64(len(s.events)), 0)
	s.events = append(s.events, e)
	return uint64(len(s.events) - 1)
}

func (s *script) pass(from, to, channel uint64, site abi.Site) {
	s.notes = append(s.notes, abi.Note{Kind: abi.NoteHandoff, Goroutine: to, Object: channel, Other: from, Site: site})
}

func (s *script) calls(goroutine uint64, want ...Cause) {
	s.want[s.event(goroutine, Event{Calls: true})] = fmt.Sprint(want)
}

func (s *script) answers(r uint64) { s.event(r, Event{Answers: true, Request: Request(r)}) }

func likely(r Request) Cause { return Cause{Request: r} }

func TestAWorkerKeepsItsJobWhileItTakesOtherValues(t *testing.T) {
	play(t, func(s *script) {
		s.pass(1, worker, jobs, loop)
		s.calls(worker, likely(1))
		s.pass(2, worker, another, deeperIn)
		s.pass(2, worker, results, beside|abi.Valueless)
		s.pass(scheduler, worker, results+5, beside|abi.Valueless)
		s.calls(worker, likely(1))
		s.pass(scheduler, worker, results+6, loop|abi.Valueless)
		s.calls(worker)
	})
}

func TestASilentJobIsNoBatch(t *testing.T) {
	play(t, func(s *script) {
		s.pass(1, worker, jobs, loop)
		s.pass(2, worker, jobs, loop)
		s.calls(worker, likely(2))
		s.pass(1, worker, jobs, loop|abi.Impatient)
		s.pass(3, worker, jobs, loop|abi.Impatient)
		s.calls(worker, Cause{1, Batched}, likely(3))
	})
}

func TestSeveralCallsForABatchAreUncertain(t *testing.T) {
	play(t, func(s *script) {
		s.pass(1, worker, jobs, loop)
		s.pass(2, worker, jobs, deeperIn|abi.Impatient)
		s.calls(worker, Cause{1, Batched}, Cause{2, Batched})
		s.calls(worker, Cause{1, Batched}, Cause{2, Batched})
	})
}

func TestARelayWithABacklogMakesItsJobsUncertain(t *testing.T) {
	play(t, func(s *script) {
		s.pass(1, other, jobs, loop)
		s.pass(2, other, jobs, loop)
		for range 2 {
			s.pass(other, worker, another, beside)
			s.calls(worker, Cause{1, Batched}, Cause{2, Batched})
		}
		s.pass(3, other, jobs, loop)
		s.pass(other, worker, another, beside)
		s.calls(worker, likely(3))
	})
}

func TestAChildKeepsItsJobWhenAWorkerOffersItself(t *testing.T) {
	play(t, func(s *script) {
		s.pass(1, worker, jobs, loop)
		s.calls(worker, likely(1))
		s.note(abi.NoteStart, 2, 0, child)
		s.answers(2)
		s.pass(worker, child, another, beside)
		s.pass(child, worker, jobs, loop)
		s.note(abi.NoteExit, child, 0, 0)
		s.calls(worker, likely(2))
	})
}

func TestAChildThatDrainsAQueueTakesOthersJobs(t *testing.T) {
	play(t, func(s *script) {
		s.note(abi.NotePut, 2, jobs, 0)
		s.note(abi.NotePut, 1, jobs, 1)
		s.note(abi.NoteStart, 1, 0, child)
		s.note(abi.NoteTake, child, jobs, 0)
		s.calls(child, likely(2))
		s.note(abi.NoteTake, child, jobs, 1)
		s.calls(child, likely(1))
		s.note(abi.NoteExit, child, 0, 0)
	})
}

func TestAGoroutineThatNeverEndsIsNotItsParentsForEver(t *testing.T) {
	play(t, func(s *script) {
		s.note(abi.NoteStart, 1, 0, child)
		s.calls(child, likely(1))
		s.note(abi.NoteWake, scheduler, 0, child)
		s.calls(child, Cause{1, Outlives})
		s.answers(1)
		s.note(abi.NoteWake, 2, 0, child)
		s.calls(child, Cause{2, Woken})
	})
}

func TestLostNotesEndEveryClaim(t *testing.T) {
	play(t, func(s *script) {
		s.pass(1, worker, jobs, loop)
		s.note(abi.NoteLost, 0, 0, 0)
		s.calls(worker)
		s.calls(1)
	})
}

func TestAWorkerThatStartsOnDemandTakesOneMoreJob(t *testing.T) {
	play(t, func(s *script) {
		s.note(abi.NoteStart, 1, 0, child)
		s.calls(child, likely(1))
		s.answers(1)
		s.pass(2, child, jobs, loop|abi.Impatient)
		s.calls(child, likely(2))
		s.note(abi.NoteExit, child, 0, 0)

		s.note(abi.NoteStart, 3, 0, worker)
		s.calls(worker, likely(3))
		s.answers(3)
		s.pass(other, worker, jobs, loop|abi.Impatient) // a job of background work
		s.calls(worker, Cause{3, Outlives})
		s.note(abi.NoteExit, worker, 0, 0)
	})
}

func TestATickersLoopDoesNotWorkForTheLastJobThatItDrained(t *testing.T) {
	play(t, func(s *script) {
		tick := func() {
			s.note(abi.NoteFire, scheduler, 7, 1)
			s.pass(scheduler, worker, another, beside|abi.Valueless)
		}
		tick()
		s.pass(1, worker, jobs, loop)
		s.note(abi.NoteStart, worker, 0, child)
		s.calls(child, likely(1))
		s.note(abi.NoteExit, child, 0, 0)
		s.calls(worker, Cause{1, Polled})
		tick()
		s.calls(worker)
	})
}

func TestBackgroundWorkBorrowsAConnectionThatARequestLeft(t *testing.T) {
	play(t, func(s *script) {
		s.pass(1, worker, another, loop|abi.Impatient)
		s.calls(worker)
		s.note(abi.NotePut, worker, another, 0)
		s.pass(2, other, another, loop|abi.Impatient) // it fails, and is not given back
		s.calls(other)
	})
}

func TestAWorkerMakesItsOwnInbox(t *testing.T) {
	play(t, func(s *script) {
		s.note(abi.NoteMake, worker, jobs, 0)
		s.pass(1, worker, jobs, loop)
		s.calls(worker, likely(1))

		s.note(abi.NoteMake, other, results, 0)
		s.calls(2, likely(2))
		s.pass(2, child, another, loop)
		s.pass(child, other, results, loop) // this may be the connection that the request has just used
		s.calls(other, Cause{2, Handed})
	})
}

func TestOneReadBringsSeveralRecords(t *testing.T) {
	play(t, func(s *script) {
		s.event(worker, Event{Consumes: true, Records: []Request{20, 21}})
		s.calls(worker, Cause{20, Batched}, Cause{21, Batched})
		s.pass(worker, other, jobs, loop)
		s.calls(other, Cause{20, Batched}, Cause{21, Batched})
	})
}

func TestTryingAQueueIsAStepOfOtherWork(t *testing.T) {
	play(t, func(s *script) {
		s.event(worker, Event{Consumes: true, Request: 20})
		s.event(worker, Event{Consumes: true, Tries: true, Request: 21, Queue: another})
		s.calls(worker, likely(20))
		for _, record := range []Request{22, 23} {
			s.event(other, Event{Consumes: true, Tries: true, Request: record})
			s.calls(other, likely(record))
		}
	})
}

func TestARequestWaitsForAnothersGoroutine(t *testing.T) {
	a := play(t, func(s *script) {
		s.note(abi.NoteMake, 3, results, 0)
		s.note(abi.NoteStart, 1, 0, child)
		s.calls(child, likely(1))
		s.note(abi.NoteRelease, child, 0, 1)
		s.note(abi.NoteRelease, child, 0, 2)
		s.pass(child, 3, results, loop)
	})
	want := map[Request][]Wait{2: {{After: 2, Until: 4, For: 1, LastCall: 4, Joined: true}}, 3: {{After: 3, Until: 4, For: 1, LastCall: 4}}}
	if fmt.Sprint(a.Waits) != fmt.Sprint(want) {
		t.Errorf("the waits are %+v; want %+v", a.Waits, want)
	}
}

func TestAStreamsHandlerActsOnOthersValues(t *testing.T) {
	play(t, func(s *script) {
		for _, sender := range []uint64{2, 3, 2} {
			s.pass(sender, 1, jobs, loop)
			s.calls(1, likely(1), Cause{Request(sender), Handed})
		}
	})
}

func TestOnlyAHandlersOwnCallsAreProved(t *testing.T) {
	routes := map[uint64]Route{}
	a := play(t, func(s *script) {
		call := func(goroutine uint64, want Route) { routes[s.event(goroutine, Event{Calls: true})] = want }
		call(1, ByHandler)
		s.note(abi.NoteStart, 1, 0, child)
		call(child, ByGoroutine)
		call(child, ByGoroutine) // for a job that request 2 put in a list under a mutex
		s.note(abi.NoteExit, child, 0, 0)
		s.pass(1, worker, jobs, loop)
		call(worker, ByChannel)
	})
	for event, want := range routes {
		if got := a.Route(event, 1); got != want {
			t.Errorf("event %d has route %d; want %d", event, got, want)
		}
	}
}
