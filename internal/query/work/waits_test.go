package work

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func (s *script) unlocks(holder, mutex, waiter uint64) {
	s.notes = append(s.notes, abi.Note{Kind: abi.NoteRelease, Goroutine: holder, Object: mutex, Other: waiter, Site: abi.OfLock})
}

func TestAWaitPassesThroughSeveralMutexes(t *testing.T) {
	a := play(t, func(s *script) {
		s.calls(1, likely(1))
		s.unlocks(1, jobs, 2)
		s.unlocks(worker, results, 2)
		s.unlocks(2, another, 3)
		s.event(4, Event{Handles: true, Awaited: true, Request: 4})
		s.unlocks(3, another, 4)
	})
	for r, want := range map[Request]bool{3: true, 4: false} {
		if slices.ContainsFunc(a.Waits[r], func(w Wait) bool { return w.For == 1 }) != want {
			t.Errorf("request %d has the waits %+v; want one for request 1: %t", r, a.Waits[r], want)
		}
	}
}
