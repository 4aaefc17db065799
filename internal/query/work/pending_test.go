package work

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestWorkIsUnfinishedUnlessItIsSeenToEnd(t *testing.T) {
	const timer, function = 200, 7
	waits := func(on abi.Waiting, site abi.Site) abi.Note {
		return abi.Note{Kind: abi.NoteWait, Goroutine: worker, Object: uint64(on), Site: site}
	}
	var (
		starts = abi.Note{Kind: abi.NoteStart, Goroutine: 1, Other: child, Site: function}
		exits  = abi.Note{Kind: abi.NoteExit, Goroutine: child}
		arms   = abi.Note{Kind: abi.NoteArm, Goroutine: 1, Object: timer, Site: function}
		stops  = abi.Note{Kind: abi.NoteStop, Goroutine: 2, Object: timer}
		fires  = abi.Note{Kind: abi.NoteFire, Goroutine: scheduler, Object: timer}
		puts   = abi.Note{Kind: abi.NotePut, Goroutine: 1, Object: jobs}
		takes  = abi.Note{Kind: abi.NoteTake, Goroutine: worker, Object: jobs, Site: loop}
		acts   = abi.Note{Kind: abi.NoteClose, Goroutine: worker, Object: results}
	)
	for name, c := range map[string]struct {
		notes []abi.Note
		want  []Pending
	}{
		"a goroutine lives":         {[]abi.Note{starts}, []Pending{{Running, function}}},
		"it has ended":              {[]abi.Note{starts, exits}, nil},
		"its notes were dropped":    {[]abi.Note{starts, {Kind: abi.NoteLost}}, []Pending{{Lost, function}}},
		"a timer is set":            {[]abi.Note{arms}, []Pending{{Armed, function}}},
		"it was stopped":            {[]abi.Note{arms, stops}, nil},
		"it has fired":              {[]abi.Note{arms, fires}, nil},
		"a job is in a channel":     {[]abi.Note{puts}, []Pending{{State: Queued}}},
		"a worker has it":           {[]abi.Note{puts, takes, acts}, []Pending{{State: Running}}},
		"that backs off":            {[]abi.Note{puts, takes, acts, waits(abi.OnTimer, beside)}, []Pending{{State: Running}}},
		"or waits for a connection": {[]abi.Note{puts, takes, waits(abi.OnChannels, deeperIn)}, []Pending{{State: Running}}},
		"or collects a batch":       {[]abi.Note{puts, takes, waits(abi.OnTicker, loop)}, []Pending{{State: Running}}},
		"or waits for the next job": {[]abi.Note{puts, takes, acts, waits(abi.OnTicker, loop)}, nil},
	} {
		a := play(t, func(s *script) {
			s.notes = append(s.notes, c.notes...)
			s.answers(1)
			s.note(abi.NoteWait, 1, uint64(abi.OnSocket), 0)
		})
		got := slices.DeleteFunc(a.Unfinished[1], func(p Pending) bool { return p == Pending{State: Lost} }) // the handler's own
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: %v is unfinished; want %v", name, got, c.want)
		}
	}
}

func TestAFunctionThatAwaitsACancellationIsItsRequests(t *testing.T) {
	a := play(t, func(s *script) {
		for r := range uint64(2) {
			s.notes = append(s.notes, abi.Note{Kind: abi.NoteArm, Goroutine: 1 + 2*r, Object: jobs + r, Site: loop | abi.OfContext})
		}
		s.answers(1)
		for address, want := range map[uint64][]Cause{jobs: {likely(1), {2, Cancelled}}, another: {{2, Woken}}} { // the second predates the notes
			s.notes = append(s.notes, abi.Note{Kind: abi.NoteFire, Goroutine: 2, Object: address, Site: abi.OfContext})
			s.note(abi.NoteStart, 2, 0, address)
			s.calls(address, want...)
			s.note(abi.NoteExit, address, 0, 0)
		}
		s.note(abi.NoteStart, 2, 0, child)
		s.calls(child, likely(2))
	})
	if !slices.Contains(a.Unfinished[3], Pending{Registered, loop.PC()}) {
		t.Errorf("%v is unfinished", a.Unfinished)
	}
}

// A pass over every channel at each loss would take hours.
func TestABusyProcessMayLoseNotesOften(t *testing.T) {
	const many = 300_000
	a := play(t, func(s *script) {
		for i := range uint64(many) {
			s.note(abi.NoteMake, 1, another+1+i, 0)
		}
		for range many {
			s.note(abi.NoteLost, 0, 0, 0)
		}
	})
	if len(a.Losses) != many {
		t.Errorf("it has %d losses", len(a.Losses))
	}
}
