package work

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// pops has a goroutine ask a queue for a record, and get it unless that is 0.
func (s *script) pops(goroutine uint64, record Request, queue uint64, tries bool) {
	s.event(goroutine, Event{Calls: true, Consumes: true, Tries: tries})
	s.event(goroutine, Event{Consumes: record != 0, Request: record, Queue: queue, Tries: tries})
	s.notes = append(s.notes, abi.Note{Kind: abi.NotePut, Goroutine: goroutine, Object: results, Site: abi.Valueless}) // its pool's token
}

func (s *script) awaits(goroutine uint64, record Request) { s.pops(goroutine, record, jobs, false) }

func TestCollectedRecordsAreUncertain(t *testing.T) {
	both := []Cause{{20, Batched}, {21, Batched}}
	for name, act := range map[string]func(s *script){
		"calls": func(s *script) {
			s.calls(worker, both...)
			s.calls(worker, both...)
		},
		"a child": func(s *script) {
			s.note(abi.NoteStart, worker, 0, child)
			s.calls(child, both...)
		},
		"a channel": func(s *script) {
			s.pass(worker, other, jobs, loop)
			s.calls(other, both...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := play(t, func(s *script) {
				s.awaits(worker, 20)
				s.awaits(worker, 21)
				act(s)
				s.awaits(worker, 22)
				s.calls(worker, likely(22))
				s.awaits(worker, 23)
				s.awaits(worker, 0)
			})
			if !slices.Contains(a.Unfinished[23], Pending{State: Queued}) || len(a.Unfinished[22]) > 0 {
				t.Errorf("%v is unfinished; want record 23, and not 22", a.Unfinished)
			}
		})
	}
}

func TestAWorkerDrainsItsQueue(t *testing.T) {
	for _, triesFirst := range []bool{false, true} {
		play(t, func(s *script) {
			s.pops(worker, 20, jobs, triesFirst)
			s.pops(worker, 21, jobs, true)
			s.pops(worker, 0, jobs, true)
			s.calls(worker, Cause{20, Batched}, Cause{21, Batched})
		})
	}
}

func TestWaitingForARecordIsAStepOfOtherWork(t *testing.T) {
	play(t, func(s *script) {
		s.note(abi.NoteStart, 1, 0, child)
		s.answers(1)
		s.awaits(child, 20)
		s.calls(child, likely(1))
		s.note(abi.NoteExit, child, 0, 0)
		for r := uint64(2); r <= 3; r++ {
			s.pass(r, worker, jobs, loop)
			s.answers(r)
			s.awaits(worker, Request(20+r))
			s.calls(worker, likely(Request(r)))
		}
		s.awaits(worker, 30)
		s.calls(worker, likely(3))
	})
}

func TestARequestsGoroutineMayBecomeAConsumer(t *testing.T) {
	play(t, func(s *script) {
		s.note(abi.NoteStart, 1, 0, child)
		s.note(abi.NoteStart, 1, 0, worker) // which never ends
		s.answers(1)
		for record := Request(20); record < 22; record++ {
			s.awaits(child, record)
			s.calls(child, Cause{1, Batched}, Cause{record, Batched})
			s.awaits(worker, record+10)
			s.calls(worker, likely(record+10))
		}
		s.note(abi.NoteExit, child, 0, 0)
		s.awaits(1, 40)
		s.calls(1, likely(1)) // its own handler made it
	})
}

func TestAPoolsTokenDoesNotEndARequestsWork(t *testing.T) {
	for name, then := range map[string]func(s *script){
		"it sleeps":          func(*script) {},
		"it awaits a record": func(s *script) { s.awaits(child, 0); s.note(abi.NoteWait, child, uint64(abi.OnSocket), 0) },
		"it gets one":        func(s *script) { s.awaits(child, 20); s.calls(child, Cause{1, Batched}, Cause{20, Batched}) },
	} {
		a := play(t, func(s *script) {
			s.notes = append(s.notes, abi.Note{Kind: abi.NoteStart, Goroutine: 1, Other: child, Site: loop})
			s.answers(1)
			s.note(abi.NoteWait, 1, uint64(abi.OnSocket), 0)
			s.pass(other, child, results, beside|abi.Valueless)
			then(s)
		})
		if len(a.Unfinished[1]) == 0 && name != "it gets one" {
			t.Errorf("%s, and nothing is unfinished", name)
		}
	}
}

// The notes of a worker that takes a seat for each job equal those of one that serves two lists in turn.
func TestARecordOfASecondListMayBeForTheJobInHand(t *testing.T) {
	for _, tries := range []bool{false, true} {
		play(t, func(s *script) {
			s.pops(worker, 20, jobs, tries)
			s.calls(worker, likely(20))
			s.pops(worker, 21, another, tries)
			s.calls(worker, Cause{20, Batched}, Cause{21, Batched})
		})
	}
}

func TestAListForOneJobsReplyEndsWithThatJob(t *testing.T) {
	play(t, func(s *script) {
		s.awaits(worker, 20)
		s.calls(worker, likely(20))
		s.pops(worker, 21, another, false)
		s.calls(worker, Cause{20, Batched}, Cause{21, Batched})
		s.awaits(worker, 22)
		s.calls(worker, likely(22))
	})
}

func TestAReplyThatIsPolledForEndsWithItsJob(t *testing.T) {
	play(t, func(s *script) {
		s.awaits(worker, 20)
		s.calls(worker, likely(20))
		s.pops(worker, 0, another, false)
		s.pops(worker, 21, another, false)
		s.calls(worker, Cause{20, Batched}, Cause{21, Batched})
		for job := Request(22); job <= 23; job++ {
			s.awaits(worker, job)
			s.calls(worker, likely(job))
		}
	})
}

func TestAListThatWasIdleStillHasTheJobInHand(t *testing.T) {
	play(t, func(s *script) {
		s.pops(worker, 0, jobs, false)
		s.awaits(worker, 20)
		s.calls(worker, likely(20))
		for seat := Request(21); seat <= 23; seat++ {
			s.pops(worker, seat, another, false)
			s.calls(worker, Cause{20, Batched}, Cause{seat, Batched})
		}
	})
}

func TestAWorkersOnlyJobTakesTwiceFromASecondList(t *testing.T) {
	play(t, func(s *script) {
		s.awaits(worker, 20)
		s.calls(worker, likely(20))
		for seat := Request(21); seat <= 22; seat++ {
			s.pops(worker, seat, another, false)
			s.calls(worker, Cause{20, Batched}, Cause{seat, Batched})
		}
	})
}
