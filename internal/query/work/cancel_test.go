package work

import (
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

// cancels has one goroutine set a context.AfterFunc, and another end its context, which starts a third.
func (s *script) cancels(setter, ender, started uint64) {
	s.notes = append(s.notes,
		abi.Note{Kind: abi.NoteArm, Goroutine: setter, Object: jobs, Site: loop | abi.OfContext},
		abi.Note{Kind: abi.NoteFire, Goroutine: ender, Object: jobs, Site: abi.OfContext})
	s.note(abi.NoteStart, ender, 0, started)
}

func TestAnAfterFuncMayBeForTheRequestThatEndedItsContext(t *testing.T) {
	a := play(t, func(s *script) {
		s.cancels(1, 2, child)
		s.calls(child, likely(1), Cause{2, Cancelled})
		s.pass(child, worker, another, loop)
		s.note(abi.NoteExit, child, 0, 0)
		s.calls(worker, likely(1), Cause{2, Cancelled})
		s.cancels(3, 3, other)
		s.calls(other, likely(3))
	})
	if len(a.Unfinished[2]) == 0 {
		t.Errorf("only %v is unfinished", a.Unfinished)
	}
}

func TestAnAfterFuncThatSetsItselfAgainWorksForEachCanceller(t *testing.T) {
	for _, first := range []uint64{1, worker} {
		play(t, func(s *script) {
			s.cancels(first, 1, 21)
			s.calls(21, likely(1))
			for r := uint64(2); r <= 3; r++ {
				s.cancels(19+r, r, 20+r)
				s.calls(20+r, likely(Request(r)), Cause{Request(r - 1), Cancelled})
			}
		})
	}
}
