//go:build knownissues

package work

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestKnownIssueAShortLivedDrainerWorksForItsParent(t *testing.T) {
	play(t, func(s *script) {
		s.note(abi.NoteStart, 1, 0, child)
		s.calls(child, surely(1))
		s.calls(child) // for a job that request 2 put in a list under a mutex
		s.note(abi.NoteExit, child, 0, 0)
	})
}

func TestKnownIssueAWorkersOnlyJobTakesTwiceFromASecondList(t *testing.T) {
	play(t, func(s *script) {
		s.awaits(worker, 20)
		s.calls(worker, surely(20))
		for seat := Request(21); seat <= 22; seat++ {
			s.pops(worker, seat, another, false)
			s.calls(worker, Cause{20, Batched}, Cause{seat, Batched})
		}
	})
}
