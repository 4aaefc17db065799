package trace

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/window"
)

func TestAStoryTakesOnlyAStreamThatWasOpenedForIt(t *testing.T) {
	e := []format.EventID{{Seq: 1}, {Seq: 2}, {Seq: 3}}
	for name, c := range map[string]struct {
		root    Span
		holding []format.EventID
		shared  bool
	}{
		"one item holds the text":    {Span{Events: e}, e[1:2], true},
		"the stream's request does":  {Span{Events: e}, e[:1], false},
		"a call's reply does":        {Span{Events: e[:2]}, e[1:2], false},
		"that call has a timer, too": {Span{Events: e, Marks: []Mark{{ID: e[1], Kind: "timer"}}}, e[2:], false},
	} {
		if got := isSharedStream(&c.root, c.holding); got != c.shared {
			t.Errorf("%s: shared is %v", name, got)
		}
	}
}

func TestASearchTooLargeToShareIsSharedAsFarAsItFits(t *testing.T) {
	for room, want := range map[uint64][]uint64{100: {50, 30, 10, 5}, 90: {50, 30, 10}, 58: {50, 5}, 45: {30, 10, 5}, 4: nil} {
		var all []*window.Segment
		for _, events := range []uint64{10, 50, 5, 30} {
			s := new(window.Segment)
			s.First, s.Last = 7, 7+events
			all = append(all, s)
		}
		var got []uint64
		for _, s := range longest(all, room) {
			got = append(got, s.Last-s.First)
		}
		if !slices.Equal(got, want) {
			t.Errorf("with room for %d events, segments of %v were kept, and not %v", room, got, want)
		}
	}
}
